package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/dev/dishonest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
)

// executeAt runs statements once the replica node has all earlier commits.
func (s *simulation) executeAt(name string, statements ...string) {
	s.t.Helper()
	s.synchronizeNodes(s.listRunningPartyNodes())
	conn := s.Network.Dial(name)
	for _, statement := range statements {
		_, err := conn.Exec(statement)
		require.NoError(s.t, err, statement)
	}
}

// readCiphertexts returns the payloads of a party node in order. It first moves them to the node's archive, if it has one.
func (s *simulation) readCiphertexts(name string) (contents [][]byte) {
	require.NoError(s.t, s.TerminateNodes(syscall.SIGTERM, name))
	s.editPayloads(name, func(store *payload.Store) error {
		if s.getMachine(name).config.Storage.ArchiveURL != "" {
			require.NoError(s.t, store.MoveToArchive(s.t.Context(), 0, 0, nil))
		}
		for height, isLast := proof.Height(1), false; !isLast; {
			span, records, err := store.ReadSpan(s.t.Context(), height)
			require.NoError(s.t, err)
			for _, record := range records {
				for _, slot := range record.Payloads {
					contents = append(contents, slot.Content)
				}
			}
			height, isLast = span.LastHeight+1, span.IsLast()
		}
		return nil
	})
	s.startMachines(s.getMachine(name))
	return contents
}

func (s *simulation) readAllFiles(disk vfs.FS, path string) (content []byte) {
	if info, err := disk.Stat(path); err == nil && !info.IsDir() {
		content, err = durable.ReadFile(disk, path)
		require.NoError(s.t, err)
		return content
	}
	names, err := disk.List(path)
	require.NoError(s.t, err)
	for _, name := range names {
		content = append(content, s.readAllFiles(disk, disk.PathJoin(path, name))...)
	}
	return content
}

// hasPart reports whether files has the salt of ciphertext, or 16 bytes of any of its other blocks of 256.
func hasPart(files, ciphertext []byte) bool {
	return slices.ContainsFunc(slices.Collect(slices.Chunk(ciphertext, 256)), func(block []byte) bool { return len(block) >= 16 && bytes.Contains(files, block[:16]) })
}

// requireErased waits until the running party nodes report the erasures as complete. No disk may have a part of erased, even after a power loss.
func (s *simulation) requireErased(erased [][]byte, kept []byte) {
	s.t.Helper()
	height := s.synchronizeNodes(s.listRunningPartyNodes()).height
	s.waitForStatuses(s.listRunningPartyNodes(), func(status httpapi.Status) bool { return status.ErasureHeight >= height })
	for _, member := range s.listRunning(proof.RoleReplica, proof.RoleVerifier, proof.RoleLog) {
		checkDisk := func() error {
			disk := s.getMachine(member.Name).getDisk()
			files := slices.Concat(s.readAllFiles(disk.Clone().NewSynchronousView(), "/"), s.readAllFiles(disk.CloneAfterPowerLoss(s.random, 0).NewSynchronousView(), "/"))
			if index := slices.IndexFunc(erased, func(content []byte) bool { return hasPart(files, content) }); index >= 0 {
				return fmt.Errorf("%s has the erased payload index=%d", member.Name, index)
			} else if !hasPart(files, kept) && member.Role != proof.RoleLog {
				return fmt.Errorf("%s lacks a payload that is not erased", member.Name)
			}
			return nil
		}
		if member.Role == proof.RoleLog {
			clustertest.WaitUntil(s.t, checkDisk)
		} else {
			s.waitForMetric(member.Name, "vinterdb_payloads_missing", func(count float64) bool { return count == 0 })
			require.NoError(s.t, checkDisk())
		}
	}
}

func (s *simulation) requireReadableCount(name string, id, expected int64) {
	s.t.Helper()
	actual, err := s.Network.Dial(name).QueryInt("SELECT COUNT(*) FROM LEDGER_HISTORY('deliveries', ?) WHERE ledger_operation = 'insert' AND IS_READABLE(driver) AND driver <> ''", id)
	require.NoError(s.t, err)
	require.Equal(s.t, expected, actual, "id=%d at %s", id, name)
}

// createDeliveries inserts the rows 0 to bidCount-1, which fill several segments.
func (s *simulation) createDeliveries(rule string) {
	statements := []string{"CREATE TABLE deliveries (id BIGINT PRIMARY KEY, kind INT, driver VARCHAR(4000)) POLICY (INSERT BY OWNER, UPDATE BY OWNER, SELECT (driver) " + rule + ")"}
	for id := range bidCount {
		statements = append(statements, fmt.Sprintf("INSERT INTO deliveries VALUES (%d, 0, REPEAT('name', 500))", id))
	}
	s.executeAt("party1-replica1", statements...)
	s.waitForQuorumHeight("party1-verifier", s.synchronizeNodes(s.listRunningPartyNodes()).height)
}

func formatErasure(id int) string {
	return fmt.Sprint("ERASE HISTORY (driver) FROM deliveries WHERE id = ", id)
}

func TestErasedPayloadsLeaveEveryDiskAndNeverReturn(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const replica, last = "party1-replica1", bidCount - 1
		s.restartNodes(cluster.ListNames(s.listPartyNodes("party1")), func(name string) {
			storage := &s.getMachine(name).config.Storage
			storage.ArchiveURL, storage.HistoryRetention = "file:///bucket", nodeconfig.Retention(time.Second)
		})
		s.createDeliveries("BY ALL ERASE BY ('party1')")
		time.Sleep(10 * time.Second) // The segments are finished, and the rows pruned.
		contents := s.readCiphertexts(replica)
		require.Len(s.t, contents, bidCount)
		require.True(s.t, hasPart(s.readAllFiles(s.GetDisk(replica), "/bucket"), contents[0]))

		// One party misses the requests, of which two concern a row that is current.
		absent := cluster.ListNames(s.listPartyNodes("party3"))
		s.Network.KillNodes(absent...)
		s.executeAt(replica, "UPDATE deliveries SET driver = NULL WHERE id = 0", "ALTER TABLE deliveries MODIFY kind VARCHAR(10)",
			fmt.Sprint("DELETE FROM deliveries WHERE id IN (2, ", last, ")"), formatErasure(0), formatErasure(1), formatErasure(last), formatErasure(1))
		erased := [][]byte{contents[0], contents[last]}
		s.requireErased(erased, contents[1])
		s.Network.StartAll()
		s.requireErased(erased, contents[2])

		s.executeAt(replica, "DROP TABLE deliveries")
		time.Sleep(10 * time.Second)
		s.executeAt(replica, formatErasure(30))
		erased = append(erased, contents[30])
		s.restartNodes(slices.Concat(absent, []string{replica, s.Network.ListNodes(proof.RoleLog)[0].Name}), s.Network.EraseDisk)
		s.waitForMetric(replica, "vinterdb_payload_bytes_total", func(byteCount float64) bool { return byteCount > 2000*bidCount })
		time.Sleep(time.Minute) // Every node scrubs its payloads.
		s.requireErased(erased, contents[1])
		for _, name := range []string{replica, "party2-replica1", "party3-replica1"} {
			for id, expected := range map[int64]int64{0: 0, 1: 1, 2: 1, 30: 0, last: 0} {
				s.requireReadableCount(name, id, expected)
			}
		}
		s.requireNoAlarms()
	})
}

func TestNoPayloadIsDeletedBeforeAQuorumHasCountersigned(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const replica = "party1-replica1"
		s.createDeliveries("BY ALL ERASE BY ('party1')")
		contents := s.readCiphertexts(replica)
		s.Network.KillNodes("party2-verifier", "party3-verifier")
		s.executeAt(replica, "DELETE FROM deliveries", formatErasure(0))
		requestHeight := s.getStatus(replica).Height
		time.Sleep(time.Minute)
		s.requireReadableCount(replica, 0, 0)
		require.Less(s.t, s.getStatus(replica).ErasureHeight, requestHeight)
		require.True(s.t, hasPart(s.readAllFiles(s.GetDisk(replica), payloadDirectory), contents[0]))
		s.Network.StartAll()
		s.requireErased(contents[:1], contents[1])
	})
}

func TestVerifiersThatHaveAllLostTheirDisksSignWithoutAnErasedPayload(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.createDeliveries("BY ALL ERASE BY ('party1')")
		contents := s.readCiphertexts("party1-replica1")
		s.executeAt("party1-replica1", "DELETE FROM deliveries", formatErasure(0))
		s.requireErased(contents[:1], contents[1])
		s.restartNodes(cluster.ListNames(s.Network.ListNodes(proof.RoleVerifier)), s.Network.EraseDisk)
		s.waitForQuorumHeight("party1-verifier", s.synchronizeNodes(s.listRunningPartyNodes()).height)
		time.Sleep(time.Minute) // Every node scrubs its payloads.
		s.requireErased(contents[:1], contents[1])
		s.requireNoAlarms()
	})
}

func TestFalseReportsAndTombstonesDeleteNothing(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const replica, liar = "party1-replica1", "party3-verifier"
		s.createDeliveries("BY ALL")
		contents := s.readCiphertexts(replica)
		var references []payload.Reference
		s.restartNodes([]string{replica, liar}, func(name string) {
			s.editPayloads(name, func(store *payload.Store) error {
				_, records, err := store.ReadSpan(s.t.Context(), 1)
				references = []payload.Reference{records[0].Payloads[0].Reference}
				return errors.Join(err, store.WriteTombstones(s.t.Context(), references))
			})
		})
		require.False(s.t, hasPart(s.readAllFiles(s.GetDisk(replica), payloadDirectory), contents[0]))
		s.synchronizeNodes(s.listRunningPartyNodes())
		endpoint := s.getMachine(liar).getProcess().endpoint.Load()
		for _, logNode := range slices.Repeat(endpoint.Membership().LogNodes, 3) {
			require.NoError(s.t, dishonest.ReportFalseErasures(s.t.Context(), endpoint, logNode, references))
			require.True(s.t, hasPart(s.readAllFiles(s.GetDisk(logNode.Name), payloadDirectory), contents[0]))
		}
		s.requireReadableCount(replica, 0, 1)
		for _, name := range []string{replica, liar} {
			s.waitForMetric(name, "vinterdb_payload_repairs_total", func(count float64) bool { return count == 1 })
			require.True(s.t, hasPart(s.readAllFiles(s.GetDisk(name), payloadDirectory), contents[0]))
			require.Equal(s.t, alarmstore.KindCorruptLedger, s.getStatus(name).Alarms[0].Kind)
		}
	})
}

func TestQuorumErasesForARemovedParty(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const vote = " FOR PARTY 'party3'"
		s.createDeliveries("BY ALL")
		contents := s.readCiphertexts("party1-replica1")
		s.Network.KillNodes(cluster.ListNames(s.listPartyNodes("party3"))...)
		through := s.getMachine("party1-verifier")
		s.submitProposal(through, s.createProposal(through, governance.BuildRemoval, "party3"))
		s.executeAt("party1-replica1", "DELETE FROM deliveries")
		for _, step := range [][3]string{
			{"party1-replica1", "", "'party2', a quorum with FOR PARTY 'party3'"}, {"party2-replica1", "", "by a quorum with FOR PARTY 'party3'"},
			{"party2-replica1", vote, "further parties that must run the same statement is 1"},
		} {
			s.synchronizeNodes(s.listRunningPartyNodes())
			_, err := s.Network.Dial(step[0]).Exec(formatErasure(0) + step[1])
			require.ErrorContains(s.t, err, step[2])
			s.requireReadableCount(step[0], 0, 1)
		}
		count, err := s.Network.Dial("party2-replica1").QueryInt("SELECT COUNT(*) FROM ledger.votes WHERE statement LIKE 'ERASE HISTORY (driver) FROM %deliveries%(0)%'")
		require.NoError(s.t, err)
		require.EqualValues(s.t, 1, count)
		s.executeAt("party1-replica1", formatErasure(0)+vote)
		s.requireReadableCount("party1-replica1", 0, 0)
		s.requireErased(contents[:1], contents[1])
		s.Network.KillNodes(cluster.ListNames(s.listRunningPartyNodes())...)
	})
}

func TestErasureOfAnAbandonedBranchStaysAndTheNewBranchErasesToo(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const replica = "party1-replica1"
		s.createDeliveries("BY ALL ERASE BY ('party1')")
		s.executeAt(replica, "DELETE FROM deliveries")
		s.waitForQuorumHeight("party3-verifier", s.synchronizeNodes(s.listRunningPartyNodes()).height)
		recovery := s.prepareRecovery("new", []cluster.Node{s.Network.GetNode("party3-verifier")}, true)
		s.Network.KillNodes(cluster.ListNames(s.listPartyNodes("party3"))...)
		s.executeAt(replica, "INSERT INTO deliveries VALUES (100, 0, 'Ada')", "DELETE FROM deliveries")
		contents := s.readCiphertexts(replica)
		s.executeAt(replica, formatErasure(100), formatErasure(0))
		erased := [][]byte{contents[bidCount], contents[0]}
		s.requireErased(erased, contents[1])

		s.Network.KillNodes(cluster.ListNames(s.Network.ListNodes(proof.RoleLog))...)
		s.startMachines(s.listMachines(s.listPartyNodes("party3"))...)
		s.executeRecovery(recovery)
		s.waitForEpoch(s.listRunningPartyNodes(), recovery.epoch)
		s.requireReadableCount(replica, 0, 0)
		s.requireReadableCount("party3-replica1", 0, 1)
		s.executeAt(replica, formatErasure(1), formatErasure(0))
		s.requireErased(append(erased, contents[1]), contents[2])
	})
}

func TestRequestsOnTheNewBranchEraseWhatOnlyAnAbandonedBranchHad(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const replica, branchDirectory = "party1-replica1", "/data/branches"
		const createDrivers = "CREATE TABLE drivers (id BIGINT PRIMARY KEY, phone VARCHAR(40)) POLICY (INSERT BY OWNER, UPDATE BY OWNER, SELECT (phone) BY ALL ERASE BY ('party1'))"
		s.createDeliveries("BY ('party1', 'party2')")
		recovery := s.prepareRecovery("new", []cluster.Node{s.Network.GetNode("party3-verifier")}, true)
		s.executeAt(replica, "INSERT INTO deliveries VALUES (100, 0, 'Ada')", "UPDATE deliveries SET driver = 'Bo' WHERE id = 0",
			"INSERT INTO deliveries VALUES (101, 0, 'Cy')", "UPDATE deliveries SET kind = 1", createDrivers, "INSERT INTO drivers VALUES (1, '555 0100')")
		contents := s.readCiphertexts(replica)
		current, inserted, updated, kept, phone := contents[0], contents[bidCount], contents[bidCount+1], contents[bidCount+2], contents[bidCount+3]
		s.waitForQuorumHeight("party1-verifier", s.synchronizeNodes(s.listRunningPartyNodes()).height)
		s.Network.KillNodes(cluster.ListNames(s.Network.ListNodes(proof.RoleLog))...)
		s.executeRecovery(recovery)
		s.waitForEpoch(s.listRunningPartyNodes(), recovery.epoch)

		// One reader's request is a vote, and another party's counts for nothing.
		s.synchronizeNodes(s.listRunningPartyNodes())
		for _, id := range []int{0, 100} {
			_, err := s.Network.Dial(replica).Exec(formatErasure(id))
			require.ErrorContains(s.t, err, "until the same statement is run by 'party2'")
			_, err = s.Network.Dial("party3-replica1").Exec(formatErasure(id))
			require.EqualValues(s.t, 1142, sqlclient.GetErrorNumber(err), err)
		}
		for _, content := range [][]byte{inserted, updated, phone} {
			s.requireErased(nil, content)
			require.True(s.t, hasPart(s.readAllFiles(s.GetDisk(replica), branchDirectory), content))
		}
		s.executeAt("party2-replica1", formatErasure(0), formatErasure(100))
		s.executeAt(replica, createDrivers, "ERASE HISTORY (phone) FROM drivers WHERE id = 1")
		s.requireErased([][]byte{inserted, updated, phone}, kept)
		s.requireErased(nil, current)
		s.requireReadableCount(replica, 0, 1)
	})
}

func TestPrunedNodeTakesNoCurrentValueForAbandoned(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const replica = "party1-replica1"
		s.restartNodes([]string{replica}, func(name string) {
			s.getMachine(name).config.Storage.HistoryRetention = nodeconfig.Retention(time.Second)
		})
		s.createDeliveries("BY ('party1', 'party2')")
		recovery := s.prepareRecovery("new", []cluster.Node{s.Network.GetNode("party3-verifier")}, true)
		s.executeAt(replica, "INSERT INTO deliveries VALUES (100, 0, 'Ada')")
		contents := s.readCiphertexts(replica)
		for count := 0; s.getStatus(replica).PrunedHeight <= recovery.Change.Action.GetBranchChange().SurvivingHeight; count++ {
			require.Less(s.t, count, 1000)
			s.executeAt(replica, "UPDATE deliveries SET kind = kind + 1 WHERE id = 9")
			time.Sleep(time.Second)
		}
		s.Network.KillNodes(cluster.ListNames(s.Network.ListNodes(proof.RoleLog))...)
		s.executeRecovery(recovery)
		s.waitForEpoch(s.listRunningPartyNodes(), recovery.epoch)

		s.executeAt(replica, formatErasure(3), formatErasure(100))
		require.True(s.t, hasPart(s.readAllFiles(s.GetDisk("party1-verifier"), "/data/branches"), contents[bidCount]))
		s.executeAt("party2-replica1", formatErasure(3), formatErasure(100))
		s.requireErased(contents[bidCount:], contents[3])
	})
}

func TestEmptyNodesJoinABranchWhoseCurrentValueIsErased(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const replica = "party1-replica1"
		s.createDeliveries("BY ALL ERASE BY ('party1')")
		contents := s.readCiphertexts(replica)
		s.waitForQuorumHeight("party3-verifier", s.synchronizeNodes(s.listRunningPartyNodes()).height)
		recovery := s.prepareRecovery("new", []cluster.Node{s.Network.GetNode("party3-verifier")}, true)
		s.executeAt(replica, "DELETE FROM deliveries", formatErasure(0), formatErasure(1))
		s.requireErased(contents[:2], contents[2])
		s.Network.KillNodes(cluster.ListNames(s.Network.ListNodes(proof.RoleLog))...)
		s.executeRecovery(recovery)
		s.waitForEpoch(s.listRunningPartyNodes(), recovery.epoch)

		s.restartNodes(cluster.ListNames(s.listPartyNodes("party2")), s.Network.EraseDisk)
		s.waitForQuorumHeight("party2-verifier", s.synchronizeNodes(s.listRunningPartyNodes()).height)
		time.Sleep(time.Minute) // Every node scrubs its payloads.
		for _, name := range []string{replica, "party2-replica1"} {
			_, err := s.Network.Dial(name).QueryInt("SELECT LENGTH(driver) FROM deliveries WHERE id = 0")
			require.EqualValues(s.t, 1143, sqlclient.GetErrorNumber(err), "%s: %v", name, err)
			s.requireReadableCount(name, 2, 1)
		}
		s.executeAt(replica, "UPDATE /*+ IDEMPOTENCY_KEY('kind') */ deliveries SET kind = 1 WHERE id = 0",
			"UPDATE /*+ IDEMPOTENCY_KEY('driver') */ deliveries SET driver = 'Ada' WHERE id = 0", "DELETE FROM deliveries WHERE id = 1", formatErasure(0), formatErasure(1))
		s.requireErased(contents[:2], contents[2])
		for _, name := range []string{replica, "party2-replica1"} {
			s.requireReadableCount(name, 0, 0)
		}
	})
}

// receivedBytes collects the frames that a node receives, after decompression.
type receivedBytes struct {
	mutex   sync.Mutex
	content []byte
}

func (received *receivedBytes) addFrame(frame []byte) {
	received.mutex.Lock()
	defer received.mutex.Unlock()
	received.content = append(received.content, frame...)
	if offset := bytes.Index(frame, []byte("\x28\xb5\x2f\xfd")); offset >= 0 {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)) // The options are valid.
		defer decoder.Close()
		decompressed, _ := decoder.DecodeAll(frame[offset:], nil) // Random bytes can look like the magic number.
		received.content = append(received.content, decompressed...)
	}
}

func (received *receivedBytes) hasText(text string) bool {
	received.mutex.Lock()
	defer received.mutex.Unlock()
	return bytes.Contains(received.content, []byte(text))
}

// Each write has both markers, so a search that finds the public one would have found a leak of the secret one.
func TestNoNodeReceivesAConfidentialValue(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const secret, public, compressed = "Zq7secretW9x", "Jk4publicV2y", "Hh5compressedB8t"
		received := map[string]*receivedBytes{}
		s.restartNodes(cluster.ListNames(s.Network.ListAllNodes()), func(name string) {
			received[name] = new(receivedBytes)
			s.getMachine(name).config.Machine.OnReceive = received[name].addFrame
		})
		format := func(text string) string {
			return fmt.Sprintf(text+" /* %[1]s %[2]s %[3]s */", secret, public, compressed)
		}
		s.executeAt("party1-replica1",
			"CREATE TABLE offers (id INT PRIMARY KEY, seller VARCHAR(64), buyer VARCHAR(64), terms TEXT, note TEXT) POLICY (SELECT (terms) BY (seller, buyer) ERASE BY (seller), ALTER BY QUORUM)",
			format("INSERT /*+ IDEMPOTENCY_KEY('offer 1') */ INTO offers VALUES (1, 'party1', 'party2', '%[1]s', '%[2]s')"),
			format("INSERT INTO offers VALUES (2, 'party1', NULL, REPEAT('%[1]s', 1000), REPEAT('%[3]s', 1000))"),
			format("INSERT INTO offers VALUES (2, 'party1', NULL, '', '') ON DUPLICATE KEY UPDATE terms = '%[1]s'"),
			format("REPLACE INTO offers SELECT 3, seller, buyer, terms, note FROM offers WHERE terms = '%[1]s' AND id = 1"),
			"BEGIN", format("SELECT id FROM offers WHERE terms = '%[1]s' FOR UPDATE"), format("UPDATE offers SET terms = CONCAT(terms, '%[1]s'), note = '%[2]s' WHERE terms = '%[1]s'"), "COMMIT",
			"UPDATE offers SET buyer = 'party2'", format("DELETE FROM offers WHERE terms LIKE '%[1]s%%' AND id = 1"), "ERASE HISTORY (terms) FROM offers WHERE id = 1")
		s.executeAt("party2-replica1", "UPDATE offers SET terms = CONCAT('counter ', terms)")
		// A node with an empty disk receives the history and the payloads by other services.
		s.restartNodes(cluster.ListNames(s.listPartyNodes("party3")), s.Network.EraseDisk)
		s.waitForQuorumHeight("party3-verifier", s.synchronizeNodes(s.listRunningPartyNodes()).height)
		require.NoError(s.t, s.runOnConnection(s.Network.GetNode("party2-replica1"), func(conn *sqlclient.Conn) error {
			count, err := conn.QueryInt(format("SELECT COUNT(*) FROM offers WHERE terms LIKE '%%%[1]s%%'"))
			require.EqualValues(s.t, 2, count)
			return err
		}))
		for name, frames := range received {
			require.True(s.t, frames.hasText(public) && frames.hasText(compressed+compressed+compressed), "%s has received the public markers", name)
			require.False(s.t, frames.hasText(secret), "%s has not received the secret marker", name)
		}
	})
}
