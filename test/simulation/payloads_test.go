package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/party/payloadsync"
	"github.com/vinterhall/vinterdb/internal/role/ordering"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	payloadDirectory = "/data/" + payload.DirectoryName
	// The rows of bids fill several segments.
	bidCount = 60
)

// createBids returns the height of the last row.
func (s *simulation) createBids() proof.Height {
	conn := s.Network.Dial("party1-replica1")
	_, err := conn.Exec("CREATE TABLE bids (id BIGINT PRIMARY KEY, terms VARCHAR(4000)) POLICY (SELECT (terms) BY ALL)")
	require.NoError(s.t, err)
	for id := range int64(bidCount) {
		_, err := conn.Exec("INSERT INTO bids VALUES (?, REPEAT(?, 500))", id, fmt.Sprintf("%04d", id))
		require.NoError(s.t, err)
	}
	return s.synchronizeNodes(s.listRunningPartyNodes()).height
}

func (s *simulation) readBids(name string) error {
	return s.runOnConnection(s.Network.GetNode(name), func(conn *sqlclient.Conn) error {
		count, err := conn.QueryInt("SELECT COUNT(*) FROM bids WHERE terms = REPEAT(LPAD(id, 4, '0'), 500)")
		if err == nil && count != bidCount {
			return fmt.Errorf("%s has %d correct rows", name, count)
		}
		return err
	})
}

// listFiles returns the paths in a directory of a node that end with suffix.
func (s *simulation) listFiles(name, directory, suffix string) (paths []string) {
	names, _ := s.GetDisk(name).List(directory) // A missing directory has no files.
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, directory+"/"+name)
		}
	}
	return paths
}

func (s *simulation) waitForMetric(name, metric string, isExpected func(float64) bool) {
	s.t.Helper()
	clustertest.WaitUntil(s.t, func() error {
		metrics, err := s.Network.GetNode(name).GetMetrics(s.t.Context())
		if err == nil && !isExpected(metrics[metric]) {
			return fmt.Errorf("%s has %s=%v", name, metric, metrics[metric])
		}
		return err
	})
}

func (s *simulation) restartNodes(names []string, whileStopped func(name string)) {
	require.NoError(s.t, s.TerminateNodes(syscall.SIGTERM, names...))
	for _, name := range names {
		whileStopped(name)
	}
	s.Network.StartAll()
}

func (s *simulation) removePayloads(name string) {
	require.NoError(s.t, durable.RemoveDirectory(s.GetDisk(name), payloadDirectory))
}

func (s *simulation) requireNoAlarms() {
	for _, member := range s.Network.ListAllNodes() {
		require.Empty(s.t, s.getStatus(member.Name).Alarms, member.Name)
	}
}

// Only the log has the payloads in the end, and each of its nodes has got them from the others.
func TestLogKeepsPayloadsThroughTheLossOfEachOfItsDisks(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.Network.KillNodes("party2-verifier", "party3-verifier")
		s.createBids()
		for _, logNode := range s.Network.ListNodes(proof.RoleLog) {
			s.Network.KillNodes(logNode.Name)
			s.Network.EraseDisk(logNode.Name)
			require.NoError(s.t, s.StartNode(logNode.Name))
			height := s.insertMarker(s.Network.GetNode("party1-replica1")).height
			s.Network.WaitForStatus(logNode.Name, func(status httpapi.Status) bool { return status.Ready && status.Height >= height })
		}
		s.restartNodes(cluster.ListNames(s.listRunningPartyNodes()), s.removePayloads)
		s.waitForQuorumHeight("party1-verifier", s.synchronizeNodes(s.listRunningPartyNodes()).height)
		require.NoError(s.t, s.readBids("party2-replica1"))
		s.requireNoAlarms()
	})
}

func TestPayloadsOutliveTheLogsCopiesUntilEveryPartyLosesThem(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.waitForQuorumHeight("party1-verifier", s.createBids())
		logNames, partyNames := cluster.ListNames(s.Network.ListNodes(proof.RoleLog)), cluster.ListNames(s.listRunningPartyNodes())
		time.Sleep(2 * time.Minute)
		// An idle network would take long to simulate for an hour.
		s.Network.KillNodes(partyNames...)
		for _, name := range logNames[1:] {
			s.Network.KillNodes(name)
		}
		time.Sleep(payloadsync.LogRetention - 3*time.Minute)
		require.NotEmpty(s.t, s.listFiles(logNames[0], payloadDirectory, ".segment"))
		time.Sleep(5 * time.Minute)
		require.Empty(s.t, s.listFiles(logNames[0], payloadDirectory, ".segment"))
		s.restartNodes(logNames[1:], s.removePayloads)

		s.restartNodes(cluster.ListNames(s.listPartyNodes("party2")), s.Network.EraseDisk)
		for _, member := range s.listPartyNodes("party2") {
			s.waitForMetric(member.Name, "vinterdb_payload_bytes_total", func(byteCount float64) bool { return byteCount > 2000*bidCount })
			s.waitForMetric(member.Name, "vinterdb_payloads_missing", func(count float64) bool { return count == 0 })
		}
		require.NoError(s.t, s.readBids("party2-replica1"))
		s.requireNoAlarms()

		s.restartNodes(partyNames, s.removePayloads)
		s.waitForQuorumHeight("party1-verifier", s.synchronizeNodes(s.listRunningPartyNodes()).height)
		s.waitForMetric("party2-replica1", "vinterdb_payloads_missing", func(count float64) bool { return count == 0 })
		clustertest.WaitUntil(s.t, func() error {
			if err := s.readBids("party2-replica1"); sqlclient.GetErrorNumber(err) != 1143 {
				return fmt.Errorf("expected error 1143, actual: %w", err)
			}
			return nil
		})
		require.Equal(s.t, alarmstore.KindCorruptLedger, s.getStatus("party1-verifier").Alarms[0].Kind)
	})
}

func TestDamagedPayloadsAreRepairedOnTheDiskAndInTheArchive(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const replica, verifier, archiveDirectory = "party1-replica1", "party1-verifier", "/bucket"
		s.restartNodes([]string{replica}, func(name string) { s.getMachine(name).config.Storage.ArchiveURL = "file://" + archiveDirectory })
		s.createBids()
		clustertest.WaitUntil(s.t, func() error {
			if paths := s.listFiles(verifier, payloadDirectory, ".summary"); len(paths) < 3 {
				return fmt.Errorf("the finished segments are %q", paths)
			}
			return nil
		})
		require.NoError(s.t, s.TerminateNodes(syscall.SIGTERM, replica))
		// The node would do this itself only on a low disk.
		s.editPayloads(replica, func(store *payload.Store) error { return store.MoveToArchive(s.t.Context(), 0, 0, nil) })

		disk, paths := s.GetDisk(verifier), s.listFiles(verifier, payloadDirectory, ".segment")
		expected := map[string][]byte{}
		for index, path := range []string{paths[0], paths[1], paths[len(paths)-1]} {
			content, err := durable.ReadFile(disk, path)
			require.NoError(s.t, err)
			expected[path] = slices.Clone(content)
			offset := []int{1000, 50, 1000}[index] // A content, a declaration, and a content in the open segment.
			file, err := disk.OpenReadWrite(path, "")
			require.NoError(s.t, err)
			_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
			require.NoError(s.t, errors.Join(err, file.Close()))
		}
		objects := slices.DeleteFunc(s.listFiles(replica, archiveDirectory, ".frames"), func(path string) bool { return !strings.Contains(path, "payloads-") })
		require.NoError(s.t, s.GetDisk(replica).Remove(objects[0]))
		s.Network.StartAll()

		require.NoError(s.t, s.readBids(replica))
		s.waitForMetric(replica, "vinterdb_payload_repairs_total", func(count float64) bool { return count == 1 })
		s.waitForMetric(verifier, "vinterdb_payload_repairs_total", func(count float64) bool { return count == 3 })
		for path, content := range expected {
			actual, err := durable.ReadFile(s.GetDisk(verifier), path)
			require.NoError(s.t, err)
			require.True(s.t, bytes.Equal(content, actual), path)
		}
		require.Equal(s.t, alarmstore.KindCorruptLedger, s.getStatus(verifier).Alarms[0].Kind)
		s.partition([]string{replica}, s.Network.ListOtherNames(replica))
		require.NoError(s.t, s.readBids(replica))
	})
}

func TestPayloadsThatADamagedStateHasDiscardedAreFetchedAgain(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const replica, verifier = "party1-replica1", "party1-verifier"
		s.createBids()
		s.restartNodes([]string{replica, verifier}, func(name string) {
			s.editPayloads(name, func(store *payload.Store) error {
				span, records, err := store.ReadSpan(s.t.Context(), store.Height())
				require.False(s.t, span.IsFinished())
				return errors.Join(err, store.WriteSlots([]payload.Payload{{Reference: records[0].Payloads[0].Reference, State: payload.StateDiscarded}}))
			})
		})
		require.NoError(s.t, s.readBids(replica))
		s.waitForMetric(verifier, "vinterdb_payload_repairs_total", func(count float64) bool { return count == 1 })
	})
}

// editPayloads opens the store of a stopped node.
func (s *simulation) editPayloads(name string, edit func(*payload.Store) error) {
	config := s.getMachine(name).getOperatorConfig()
	sealed, err := config.NewArchive(config.Machine.FS, nil)
	require.NoError(s.t, err)
	defer sealed.Close()
	source, err := ordering.OpenOfflineLedger(config, s.genesis)
	require.NoError(s.t, err)
	store, err := payload.Open(payload.Options{FS: config.Machine.FS, Directory: payloadDirectory, Ledger: source.Store, Archive: sealed})
	require.NoError(s.t, err)
	require.NoError(s.t, errors.Join(edit(store), store.Close(), source.Close()))
}
