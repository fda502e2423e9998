package engine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestPastPolicyNamesARemovedParty(t *testing.T) {
	network := sqltest.NewNetwork(t, nil)
	node := network.StartNode(1, nil)
	db := node.OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE TABLE offers (id INT PRIMARY KEY) POLICY (INSERT BY ('party3'), UPDATE BY ('party1', 'party3'))")
	query := fmt.Sprint("SHOW CREATE TABLE offers AS OF ", node.Store().Height())
	expected := sqltest.QueryText(t, db, query)
	require.Contains(t, expected, "INSERT BY ('party3')")

	network.Replay.ApplyAction(proof.ConfigAction{RemoveParty: new(proof.PartyID(3))})
	require.Equal(t, expected, sqltest.QueryText(t, db, query))
}
