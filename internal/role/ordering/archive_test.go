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
			network.commitUntilUploaded(t, party)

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

func TestLaggingNodeCatchesUpWithoutTheLeadersArchive(t *testing.T) {
	t.Parallel()
	directory, network := t.TempDir(), openNetwork(t, 3)
	network.editConfig = func(name string, config *nodeconfig.Config) {
		config.Storage.HistoryRetention = nodeconfig.Retention(time.Second)
		config.Storage.ArchiveURL = "file://" + filepath.Join(directory, name)
	}
	network.startNodes(vfs.Default, network.logNames...)
	network.waitUntilReady(network.logNames...)
	party := network.connectParty("party1-replica1")
	party.commit()
	require.NoError(t, network.stopNode("log3"))
	network.commitUntilUploaded(t, party)
	require.NoError(t, errors.Join(network.stopNode("log1"), network.stopNode("log2"))) // This empties their caches.
	network.startNodes(vfs.Default, "log1", "log2")
	height := party.commit()

	require.NoError(t, os.Rename(filepath.Join(directory, party.waitForLeader().Name), filepath.Join(directory, "unmounted")))
	network.startNodes(vfs.Default, "log3")
	network.waitForStatus("log3", func(status httpapi.Status) bool { return status.Ready && status.Height >= height })
}

// commitUntilUploaded returns once the first segments of log1 and log2 are only in their archives.
func (network *testNetwork) commitUntilUploaded(t *testing.T, party *testParty) {
	clustertest.WaitUntil(t, func() error {
		submission := party.signSubmission(1, 64<<10)
		err := party.client.Submit(submission.Sequence, submission.Encoded)
		party.commit()
		return errors.Join(err, network.checkFirstSegmentUploaded("log1"), network.checkFirstSegmentUploaded("log2"))
	})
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
