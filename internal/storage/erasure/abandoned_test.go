package erasure_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/erasure"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (f *fixture) renameTable(name, newName string) {
	id := f.Store.Snapshot().Catalog().FindSchema("trade", name).ID
	f.RequireCommitted(f.RunCommands(1, txbody.RenameTable{Table: id, Database: "trade", Name: newName}))
}

// indexAbandoned gives the tracker of f the payloads that abandoned has above commonHeight.
func (f *fixture) indexAbandoned(abandoned *fixture, commonHeight proof.Height) {
	disk := vfs.NewMem()
	err := erasure.ExtendAbandonedIndex(f.t.Context(), disk, "/branches", abandoned.Store, abandoned.History, commonHeight)
	require.NoError(f.t, err)
	f.tracker.Abandoned, err = erasure.LoadAbandonedIndex(disk, "/branches")
	require.NoError(f.t, err)
}

// predictEffect returns the effect of a request of party1 for the key 1 of a table.
func (f *fixture) predictEffect(name string) erasure.Effect {
	snapshot := f.Store.Snapshot().WithContext(f.t.Context())
	schema := snapshot.Catalog().FindSchema("trade", name)
	key := replaytest.EncodeKey(schema, table.PrimaryIndex, table.NewInt(1))
	effect, err := f.tracker.PredictEffect(snapshot, catalog.ErasureRequest{Rule: schema.Policy.ConfidentialRules[0].ID, Key: key, Party: 1})
	require.NoError(f.t, err)
	return effect
}

func TestRequestSparesAbandonedPayloadOfTheTableThatHadItsName(t *testing.T) {
	abandoned, surviving := newFixture(t), newFixture(t)
	commonHeight := surviving.Store.Height()
	abandoned.commitBatch(abandoned.newWrite(1))
	surviving.indexAbandoned(abandoned, commonHeight)
	surviving.renameTable("notes", "old_notes")
	surviving.createNotes(1)
	require.Empty(t, surviving.predictEffect("notes").Abandoned)
	require.Equal(t, abandoned.references, surviving.predictEffect("old_notes").Abandoned)
}

func TestRuleOfAnAbandonedBranchIsFoundByItsLastNameAndNotByItsID(t *testing.T) {
	abandoned, surviving := newFixture(t), newFixture(t)
	abandoned.commitBatch(abandoned.newWrite(1))
	abandoned.renameTable("notes", "drivers")
	surviving.indexAbandoned(abandoned, 1)
	require.Empty(t, surviving.predictEffect("notes").Abandoned)
	surviving.renameTable("notes", "old_notes")
	surviving.createNotes(1)
	surviving.renameTable("notes", "drivers")
	require.Equal(t, abandoned.references, surviving.predictEffect("drivers").Abandoned)
}

func TestAbandonedIndexHasThePayloadsOfADroppedTable(t *testing.T) {
	abandoned, surviving := newFixture(t), newFixture(t)
	commonHeight := surviving.Store.Height()
	abandoned.commitBatch(abandoned.newWrite(1))
	abandoned.RequireCommitted(abandoned.RunCommands(1, txbody.TruncateTable{Table: abandoned.getSchema().ID}))
	abandoned.commitBatch(abandoned.newWrite(1))
	abandoned.RequireCommitted(abandoned.RunCommands(1, txbody.DropTable{Table: abandoned.getSchema().ID}))
	surviving.indexAbandoned(abandoned, commonHeight)
	require.Equal(t, abandoned.references, surviving.predictEffect("notes").Abandoned)
}

func TestAbandonedPayloadAwaitsNoPartyThatOnlyItsBranchAdmitted(t *testing.T) {
	abandoned, surviving := newFixture(t), newFixture(t)
	admitted := prooftest.NewParty(4, 100, 1)
	abandoned.ApplyAction(proof.ConfigAction{AdmitParty: &admitted})
	abandoned.renameTable("notes", "old_notes")
	abandoned.createNotes(admitted.ID)
	abandoned.commitBatch(abandoned.newWrite(1))
	surviving.indexAbandoned(abandoned, surviving.Store.Height())
	require.Equal(t, []proof.PartyID{2, 3}, surviving.predictEffect("notes").AwaitedParties)
}

func FuzzAnyAbandonedIndexLoadsOrIsRefused(fuzz *testing.F) {
	const path = "/branches/payloads.index"
	f, disk, format := newFixture(fuzz), vfs.NewMem(), durable.Format{Name: "vinterdb abandoned payload index", Version: 1}
	f.commitBatch(f.newWrite(1))
	commonHeight := f.Store.Height()
	f.commitBatch(f.newWrite(1), f.newWrite(2))
	require.NoError(fuzz, erasure.ExtendAbandonedIndex(fuzz.Context(), disk, "/branches", f.Store, f.History, commonHeight))
	index, err := erasure.LoadAbandonedIndex(disk, "/branches")
	require.NoError(fuzz, err)
	for ordinal, reference := range f.references {
		require.Equal(fuzz, ordinal > 0, index.HasPayload(reference))
	}
	encoded, err := format.ReadFile(disk, path)
	require.NoError(fuzz, err)
	fuzz.Add(encoded)
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		require.NoError(t, format.WriteFile(disk, path, encoded))
		if _, err := erasure.LoadAbandonedIndex(disk, "/branches"); err != nil {
			require.ErrorIs(t, err, canon.ErrMalformed)
		}
	})
}
