package simulation

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/proof"
)

// findStaleNode polls the running party nodes for duration, and describes the first that is stale.
func (s *simulation) findStaleNode(duration time.Duration) error {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(100 * time.Millisecond) {
		for _, result := range cluster.GetStatuses(s.t.Context(), s.listRunningPartyNodes()) {
			require.NoError(s.t, result.Err)
			if result.Stale {
				return fmt.Errorf("%s is stale after %v: %s", result.Name, time.Since(start), result.Detail)
			}
		}
	}
	return nil
}

// writeInBulk limits each log node's link, and lets ten clients of each party insert a large value at once. The links need
// several times relay.MaxStaleness for them. It describes the first node that becomes stale.
func (s *simulation) writeInBulk(logBytesPerSecond int) error {
	const clientsPerParty, valueBytes = 10, 540_000
	_, err := s.Network.Dial("party1-replica1").Exec("CREATE TABLE documents (id BIGINT PRIMARY KEY, content MEDIUMBLOB)")
	require.NoError(s.t, err)
	s.synchronizeNodes(s.listRunningPartyNodes())
	setLogBandwidth := func(bytesPerSecond int) {
		for _, logNode := range s.Network.ListNodes(proof.RoleLog) {
			s.SetBandwidth(logNode.Name, bytesPerSecond)
		}
	}
	setLogBandwidth(logBytesPerSecond)
	require.NoError(s.t, s.findStaleNode(3*time.Second))

	var clients sync.WaitGroup
	defer clients.Wait()
	defer setLogBandwidth(0)
	parties := s.Network.ListParties()
	for id := range int64(clientsPerParty * len(parties)) {
		replica, content := s.Network.GetNode(parties[id/clientsPerParty]+"-replica1"), make([]byte, valueBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(id)}).Read(content) // It cannot fail.
		clients.Go(func() {
			_ = s.runOnConnection(replica, func(conn *sqlclient.Conn) error { // A stale node can report an unknown outcome.
				_, err := conn.Exec("INSERT INTO documents VALUES (?, ?)", id, content)
				return err
			})
		})
	}
	return s.findStaleNode(10 * time.Second)
}

func TestBulkWritesOnSlowLogLinksMakeNoPartyStale(t *testing.T) {
	runScenario(t, func(s *simulation) { require.NoError(s.t, s.writeInBulk(6<<20)) })
}

func TestBulkWritesOnVerySlowLogLinksMakeNoPartyStale(t *testing.T) {
	runScenario(t, func(s *simulation) {
		bugtest.ExpectFailure(s.t, "journal/bugs/bulk-writes-make-parties-stale.md", s.writeInBulk(2<<20))
	})
}
