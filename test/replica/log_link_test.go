package replica_test

import (
	"fmt"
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
			partyNodes, impairedNode := []string{replicaNames[0], "party1-verifier"}, ""
			clustertest.WaitUntil(t, func() error {
				// A leader on a busy machine can hand over, so the fault follows the leadership.
				if leader := findLeader(t, network); leader != "" && leader != impairedNode {
					network.Network.Heal()
					network.Network.SetRoundTrip([]string{impairedNode}, partyNodes, 0)
					impairedNode = leader
					impairLinks(network.Network, []string{leader}, partyNodes)
				}
				start := time.Now()
				if _, err := db.Exec("INSERT INTO items VALUES (UUID())"); err != nil {
					return err
				}
				// A submission alone needs 1.1 s on the slow link.
				if duration, leader := time.Since(start), findLeader(t, network); duration > time.Second || leader == "" || leader != impairedNode {
					return fmt.Errorf("the commit took %s with leader=%q, expected at most 1s with leader=%q", duration, leader, impairedNode)
				}
				return nil
			})
			require.Empty(t, network.WaitForStatus(replicaNames[0], isReady).Alarms)
		})
	}
}

// findLeader returns the name of the log node that leads, or "".
func findLeader(t *testing.T, network *clustertest.Cluster) string {
	for _, logNode := range network.ListNodes(proof.RoleLog) {
		if status, err := logNode.GetStatus(t.Context()); err == nil && status.Leader != nil && *status.Leader {
			return logNode.Name
		}
	}
	return ""
}
