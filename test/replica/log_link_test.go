package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestReplicaCommitsWithoutAUsableLinkToTheLeader(t *testing.T) {
	for name, impairLinks := range map[string]func(network *cluster.Network, left, right []string){
		"blocked": (*cluster.Network).Partition,
		"slow": func(network *cluster.Network, left, right []string) {
			network.SetRoundTrip(left, right, 2200*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 3}, UseProxies: true})
			db := network.OpenDB(replicaNames[0])
			executeStatements(t, db, "CREATE TABLE items (id CHAR(36) PRIMARY KEY)")
			var leader string
			clustertest.WaitUntil(t, func() error {
				for _, logNode := range network.ListNodes(proof.RoleLog) {
					if status, err := logNode.GetStatus(t.Context()); err == nil && status.Leader != nil && *status.Leader {
						leader = logNode.Name
						return nil
					}
				}
				return errors.New("no log node leads")
			})
			impairLinks(network.Network, []string{leader}, []string{replicaNames[0], "party1-verifier"})
			clustertest.WaitUntil(t, func() error {
				start := time.Now()
				_, err := db.Exec("INSERT INTO items VALUES (UUID())")
				if err == nil && time.Since(start) > 2*time.Second {
					return errors.New("the commit took as long as a round trip on the impaired link")
				}
				return err
			})
			require.Empty(t, network.WaitForStatus(replicaNames[0], isReady).Alarms)
		})
	}
}
