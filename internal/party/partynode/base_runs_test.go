package partynode_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestVerifierKeepsSigningAndRaisesAlarmForAWrongRunInEffect(t *testing.T) {
	network := newTestNetwork(t)
	limits := network.Genesis.Limits
	limits.BaseMiB = 1
	network.origin.ApplyAction(proof.ConfigAction{SetLimits: &limits})
	var wrong keyrun.BaseRun
	for id := int64(rowCount); wrong.LastHeight == 0; id++ {
		network.origin.CommitWrites(1, network.schema, replaytest.NewInsert(network.schema, table.NewInt(id), table.NewInt(0), table.NewBytes(make([]byte, 1<<15))))
		boundary, _, err := catalog.ReadBoundary(network.origin.Store.Snapshot().GetData, 0)
		require.NoError(t, err)
		wrong.LastHeight = boundary.Height
	}
	for party := proof.PartyID(2); party <= 3; party++ {
		network.origin.RequireCommitted(network.origin.RunCommands(party, txbody.ReportRun{Run: wrong}))
	}
	network.origin.AppendBatch()

	verifier := network.startVerifier(1)
	network.startVerifier(2)
	network.WaitForStatus(verifier, func(status httpapi.Status) bool {
		return slices.ContainsFunc(status.Alarms, func(alarm alarmstore.Alarm) bool {
			return alarm.Kind == alarmstore.KindWrongState && alarm.Height == wrong.LastHeight
		})
	})
	network.updateCategory(1)
	network.WaitForStatus(verifier, func(status httpapi.Status) bool { return status.CountersignedHeight == network.Log.Height() })
}
