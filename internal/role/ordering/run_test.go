package ordering

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/proof"
)

func TestOrdersAndClosesInterval(t *testing.T) {
	t.Parallel()
	for _, logNodeCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(logNodeCount), func(t *testing.T) {
			network := startNetwork(t, logNodeCount)
			party := network.connectParty("party1-replica1")
			height := party.commit()
			clustertest.WaitUntil(t, func() error {
				if last := party.store.LastHeader(); !network.Genesis.Limits.EndsInterval(&last) {
					return fmt.Errorf("the interval is open at height=%d", last.Height)
				}
				return nil
			})
			for _, name := range network.logNames {
				network.waitForStatus(name, func(status httpapi.Status) bool { return status.Height > height })
			}
		})
	}
}

func TestRefusesInvalidSubmissions(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 1)
	party, other := network.connectParty("party1-replica1"), network.connectParty("party2-verifier")
	valid, limits := party.signSubmission(1, 10).Encoded, network.Genesis.Limits
	for expected, encoded := range map[string][]byte{
		"not a party node with the key": other.signSubmission(1, 10).Encoded,
		"malformed":                     valid[:len(valid)-1],
		"unsupported format version":    append([]byte{proof.FormatVersion + 1}, valid[1:]...),
		"max_submission_bytes":          party.signSubmission(1, limits.MaxSubmissionBytes).Encoded,
		"max_submission_transactions":   party.signSubmission(limits.MaxSubmissionTransactions+1, 0).Encoded,
	} {
		require.NoError(t, party.client.Submit(7, encoded))
		require.Eventually(t, func() bool { return len(party.rejections) > 0 }, clustertest.Timeout, time.Millisecond, expected)
		event := <-party.rejections
		require.EqualValues(t, 7, event.ID)
		require.ErrorIs(t, event.Err, logclient.ErrInvalid)
		require.ErrorContains(t, event.Err, expected)
	}
	header, err := other.store.ReadHeader(other.commit())
	require.NoError(t, err)
	require.EqualValues(t, 1, header.FirstPosition)
}

func TestRestartsWithOldAndEmptyDisks(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 3)
	party := network.connectParty("party1-replica1")
	dataDirectory, backup := network.getNode("log2").DataDirectory, t.TempDir()
	require.NoError(t, network.stopNode("log2"))
	require.NoError(t, os.CopyFS(backup, os.DirFS(dataDirectory)))
	for _, source := range []string{backup, backup, t.TempDir()} {
		require.NoError(t, os.RemoveAll(dataDirectory))
		require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(source)))
		network.startNodes(vfs.Default, "log2")
		height := party.commit()
		network.waitForStatus("log2", func(status httpapi.Status) bool { return status.Ready && status.Height >= height })
		require.NoError(t, network.stopNode("log2"))
	}
}

func TestMajorityWithMarksRestartsWithoutThirdNode(t *testing.T) {
	t.Parallel()
	if err := prepareMemoryBackedDirectory(getMarkDirectory(memoryBackedRoot)); err != nil {
		t.Skip(err)
	}
	network := startNetwork(t, 3)
	party := network.connectParty("party1-replica1")
	party.commit()
	for _, name := range network.logNames {
		_, identity := network.loadConfig(name)
		marks := openMarkStore(nil, memoryBackedRoot, identity.InitialMembership.NetworkID, identity.Self.ID, network.newLogger())
		clustertest.WaitUntil(t, func() error {
			if marks.load() == nil {
				return errors.New("no mark yet")
			}
			return nil
		})
		require.NoError(t, network.stopNode(name))
	}
	network.startNodes(vfs.Default, "log1", "log2")
	party.commit()
}

func TestRebootedMajorityWaitsForOperator(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 3)
	party := network.connectParty("party1-replica1")
	party.commit()
	config, _ := network.loadConfig("log1")
	require.ErrorContains(t, RequestResume(t.Context(), config, ResumeRequest{[]string{"log3"}, true}), "not waiting")
	for _, name := range network.logNames {
		require.NoError(t, network.stopNode(name))
		network.discardMark(name)
	}
	network.startNodes(vfs.Default, "log1", "log2")
	for _, name := range []string{"log1", "log2"} {
		network.waitForStatus(name, func(status httpapi.Status) bool { return strings.HasSuffix(status.Detail, "no answer from log3") })
	}
	require.ErrorContains(t, RequestResume(t.Context(), config, ResumeRequest{[]string{"log9"}, true}), "log9")
	require.ErrorContains(t, RequestResume(t.Context(), config, ResumeRequest{[]string{"log2", "log3"}, true}), "a majority is 2")
	for _, name := range []string{"log1", "log2"} {
		config, _ := network.loadConfig(name)
		require.NoError(t, RequestResume(t.Context(), config, ResumeRequest{[]string{"log3"}, true}))
	}
	party.commit()
}

func TestDiskErrorStopsOnlyThatNode(t *testing.T) {
	t.Parallel()
	for injected, isAffected := range map[error]func(errorfs.OpKind) bool{
		syscall.EIO:    func(kind errorfs.OpKind) bool { return kind == errorfs.OpFileSync || kind == errorfs.OpFileSyncData },
		syscall.ENOSPC: func(kind errorfs.OpKind) bool { return kind == errorfs.OpFileWrite || kind == errorfs.OpFileWriteAt },
	} {
		t.Run(injected.Error(), func(t *testing.T) {
			var isFailing, hasFailed atomic.Bool
			network := openNetwork(t, 3)
			network.startNodes(vfs.Default, "log2", "log3")
			network.startNodes(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing.Load() && isAffected(operation.Kind) {
					hasFailed.Store(true)
					return injected
				}
				return nil
			})), "log1")
			network.waitUntilReady(network.logNames...)
			party := network.connectParty("party1-replica1")
			isFailing.Store(true)
			party.commit()
			clustertest.WaitUntil(t, func() error {
				if _, err := network.getNode("log1").GetStatus(t.Context()); err == nil || !hasFailed.Load() {
					return errors.New("log1 is still running")
				}
				return nil
			})
			require.ErrorIs(t, network.stopNode("log1"), injected)
			height := party.commit()
			network.startNodes(vfs.Default, "log1")
			network.waitForStatus("log1", func(status httpapi.Status) bool { return status.Ready && status.Height >= height })
		})
	}
}

func TestCorruptHardStateStopsNode(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, 1)
	require.NoError(t, network.stopNode("log1"))
	config, _ := network.loadConfig("log1")
	require.NoError(t, os.Truncate(filepath.Join(config.DataDirectory, hardStateFileName), 20))
	err := node.RunWithConfig(t.Context(), config, network.newLogger(), proof.RoleLog, Run)
	require.ErrorIs(t, err, durable.ErrCorrupt)
	require.ErrorContains(t, err, hardStateFileName)
}
