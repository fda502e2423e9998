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

// All writes fit in the leader's smallest window, and the links need several times relay.MaxStaleness for them.
func TestBulkWritesOnSlowLogLinksMakeNoPartyStale(t *testing.T) {
	const logBytesPerSecond, clientsPerParty, valueBytes = 2 << 20, 4, 540_000
	runScenario(t, func(s *simulation) {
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
		violation := s.findStaleNode(10 * time.Second)
		setLogBandwidth(0)
		clients.Wait()
		bugtest.ExpectFailure(s.t, "journal/bugs/bulk-writes-make-parties-stale.md", violation)
	})
}
