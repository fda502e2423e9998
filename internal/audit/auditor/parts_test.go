package auditor_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/offline"
)

// listWrites returns each change to a row as JSON, without the copies.
func listWrites(t *testing.T, report *offline.Report) (writes []string) {
	for _, change := range report.Changes {
		if change.TableChange == nil && change.Operation != history.OperationCopy {
			writes = append(writes, string(encodeJSON(t, change)))
		}
	}
	return writes
}

func (fixture *fixture) fetchWritesInParts(t *testing.T, query audit.Query, count uint32) (writes []string) {
	for number := range count {
		query.Part = claim.Part{Number: number + 1, Count: count}
		answer, err := fixture.client.FetchChanges(t.Context(), query)
		require.NoError(t, err)
		require.True(t, answer.Report.IsIncomplete)
		require.False(t, slices.ContainsFunc(answer.Report.Changes, func(change offline.Change) bool { return change.Operation == history.OperationCopy }))
		writes = append(writes, listWrites(t, answer.Report)...)
	}
	return writes
}

func TestChangesOfOneHeightAreProvableAboveTheSizeLimit(t *testing.T) {
	dispute := newDispute(t)
	schema := dispute.GetOffersSchema()
	var inserts, updates []txbody.Write
	for id := range int64(200) {
		inserts = append(inserts, replaytest.NewInsert(schema, audittest.NewOffer(10_000+id, 1, 1)...))
		updates = append(updates, replaytest.NewUpdate(schema, audittest.NewOffer(10_000+id, 1, 2)...))
	}
	dispute.CommitWrites(1, schema, inserts...)
	dispute.CommitWrites(1, schema, updates...)
	height := dispute.Countersign().LastHeight
	query := audit.Query{Table: offers, FromHeight: height, Height: height}
	expected := listWrites(t, dispute.verifyDocument(dispute.proveChanges(query)))
	require.Len(t, expected, len(updates))

	dispute.Source.MaxDocumentBytes = 12 << 10
	limited := connectFixture(t, dispute.Verifier)
	_, err := limited.client.FetchChanges(t.Context(), query)
	requireStatus(t, err, http.StatusBadRequest, "in parts")
	require.Equal(t, expected, limited.fetchWritesInParts(t, query, 7))
}

func TestPartsHaveEveryWriteOnceAcrossSchemaChanges(t *testing.T) {
	dispute := newDispute(t)
	dispute.recordSchemaChanges()
	for fromHeight := proof.Height(1); fromHeight <= 17; fromHeight++ {
		query := audit.Query{Table: offers, FromHeight: fromHeight, Height: 17}
		expected := listWrites(t, dispute.verifyDocument(dispute.proveChanges(query)))
		for _, count := range []uint32{2, 3, 11} {
			require.ElementsMatch(t, expected, dispute.fetchWritesInParts(t, query, count), "from_height=%d count=%d", fromHeight, count)
		}
	}
}

func TestPartDoesNotVerifyAsAnotherPartOrTheWholeList(t *testing.T) {
	dispute := newDispute(t)
	query := audit.Query{Table: offers, FromHeight: 1, Height: 6, Part: claim.Part{Number: 1, Count: 2}}
	document := dispute.proveChanges(query)
	for _, part := range []claim.Part{{}, {Number: 2, Count: 2}, {Number: 1, Count: 1}, {Number: 0, Count: 2}, {Number: 3, Count: 2}, {Number: 1}} {
		document.Part = part
		_, err := document.Verify(dispute.Trust)
		require.Error(t, err, "part=%s", part)
	}
	for _, invalid := range []audit.Query{
		{Table: offers, FromHeight: 1, Part: query.Part},
		{Table: offers, FromHeight: 1, Height: 6, Part: query.Part, Key: []string{"2"}},
		{Table: offers, FromHeight: 1, Height: 6, Part: claim.Part{Number: 1}},
	} {
		_, err := dispute.prover.ProveChanges(t.Context(), invalid)
		require.ErrorIs(t, err, audit.ErrInvalidQuery)
	}
}
