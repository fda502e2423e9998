package ordering

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/storage/archive/archivetest"
)

func TestCommitsContinueWhileALaggingNodeWaitsForS3(t *testing.T) {
	t.Parallel()
	for testName, isDiskLost := range map[string]bool{"old disk": false, "empty disk": true} {
		t.Run(testName, func(t *testing.T) {
			t.Parallel()
			server, network := archivetest.StartS3Server(t), openNetwork(t, 3)
			network.editConfig = func(name string, config *nodeconfig.Config) {
				config.Storage.HistoryRetention = nodeconfig.Retention(time.Second)
				config.Storage.ArchiveURL = strings.Replace(server.URL, "?", "/"+name+"?", 1)
			}
			network.startNodes(vfs.Default, network.logNames...)
			network.waitUntilReady(network.logNames...)
			party := network.connectParty("party1-replica1")
			party.commit()
			require.NoError(t, network.stopNode("log3"))
			if isDiskLost {
				require.NoError(t, os.RemoveAll(network.getNode("log3").DataDirectory))
			}
			clustertest.WaitUntil(t, func() error {
				submission := party.signSubmission(1, 64<<10)
				err := party.client.Submit(submission.Sequence, submission.Encoded)
				party.commit()
				return errors.Join(err, network.checkFirstSegmentUploaded("log1"), network.checkFirstSegmentUploaded("log2"))
			})

			resumeRequests := server.SuspendRequests(t)
			for _, name := range []string{"log1", "log2"} { // This empties their caches.
				require.NoError(t, network.stopNode(name))
			}
			network.startNodes(vfs.Default, network.logNames...)
			for range 20 {
				party.commit()
			}
			height := party.commit()
			network.waitForStatus("log3", func(status httpapi.Status) bool { return status.Height < height/2 })
			resumeRequests()
			network.waitForStatus("log3", func(status httpapi.Status) bool { return status.Ready && status.Height >= height })
		})
	}
}

func (network *testNetwork) checkFirstSegmentUploaded(name string) error {
	directory := network.getNode(name).DataDirectory
	if _, err := os.Stat(filepath.Join(directory, "ledger", "0000000001.segment.sealed")); err != nil {
		return err
	}
	paths, err := filepath.Glob(filepath.Join(directory, "archive", "*.zst"))
	if len(paths) > 0 {
		return fmt.Errorf("%s has not uploaded %q", name, paths)
	}
	return err
}
