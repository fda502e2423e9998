package bench

import (
	"context"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/proof"
)

// Target is the system under load.
type Target struct {
	parties []party
	// manifest is nil if the target is driven as a plain MySQL-compatible server.
	manifest   *cluster.Manifest
	isVinterDB bool
}

type party struct {
	name string
	dsns []string
}

// NewClusterTarget returns a VinterDB network as a target, with receipts, ledger checks and metrics.
func NewClusterTarget(manifest *cluster.Manifest) Target {
	target := Target{manifest: manifest, isVinterDB: true}
	for _, replica := range manifest.ListNodes(proof.RoleReplica) {
		index := slices.IndexFunc(target.parties, func(p party) bool { return p.name == replica.Party })
		if index < 0 {
			index = len(target.parties)
			target.parties = append(target.parties, party{name: replica.Party})
		}
		target.parties[index].dsns = append(target.parties[index].dsns, replica.DSN)
	}
	return target
}

// NewDSNTarget returns the nodes of any MySQL-compatible system as a target. Each counts as one party.
func NewDSNTarget(dsns []string) Target {
	var target Target
	for index, dsn := range dsns {
		target.parties = append(target.parties, party{fmt.Sprintf("party%d", index+1), []string{dsn}})
	}
	return target
}

// identifyParties recognizes VinterDB behind plain DSNs, and takes the party names that its policies compare.
func (t *Target) identifyParties(ctx context.Context) error {
	for index := 0; index < len(t.parties) && t.manifest == nil; index++ {
		conn, err := dialForMaintenance(ctx, t.parties[index].dsns[0])
		if err != nil {
			return err
		}
		if name, err := conn.QueryText("SELECT CURRENT_PARTY()"); err == nil {
			t.parties[index].name, t.isVinterDB = name, true
		}
		conn.Close()
	}
	return nil
}

func (t Target) findPartyIndex(dsn string) int {
	return slices.IndexFunc(t.parties, func(p party) bool { return slices.Contains(p.dsns, dsn) })
}

func (t Target) listDSNs() []string {
	var dsns []string
	for _, party := range t.parties {
		dsns = append(dsns, party.dsns...)
	}
	return dsns
}

// getTrafficShare gives the first party 25% of the traffic and the others equal shares of the rest.
// With fewer than four parties that would not make it the busiest, so all shares are equal.
func (t Target) getTrafficShare(partyIndex int) float64 {
	const busiestShare = 0.25
	partyCount := float64(len(t.parties))
	switch {
	case 1/partyCount >= busiestShare:
		return 1 / partyCount
	case partyIndex == 0:
		return busiestShare
	}
	return (1 - busiestShare) / (partyCount - 1)
}

func (t Target) listNodes(role proof.Role) []cluster.Node {
	if t.manifest == nil {
		return nil
	}
	return t.manifest.ListNodes(role)
}
