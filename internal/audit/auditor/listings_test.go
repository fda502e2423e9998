package auditor_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestTablesListsPastNamesOwnersAndPolicies(t *testing.T) {
	dispute := newDispute(t)
	dispute.recordSchemaChanges()
	for index := range 3 {
		dispute.ApplyAction(proof.ConfigAction{AdmitParty: new(prooftest.NewParty(proof.PartyID(4+index), proof.NodeID(20+10*index), 1))})
	}
	// The sixth party does not raise the quorum, so the signatures alone do not need its admission.
	owned := dispute.GetOffersSchema().Clone()
	owned.ID, owned.Name = 0, "owned"
	dispute.CreateTable(6, owned)
	dispute.Countersign()
	for height, expected := range map[proof.Height][]string{
		0:  {"trade.offers party1 17 0 false", "trade.owned party6 21 0 false", "trade.staging party1 14 17 false"},
		12: {"trade.offers party1 11 0 true"},
		1:  nil,
	} {
		answer, err := dispute.client.FetchTables(t.Context(), audit.Query{Height: height})
		require.NoError(t, err)
		var actual []string
		for _, listed := range answer.Report.Tables {
			isRestricted := strings.Contains(listed.Policy, "UPDATE BY ('party1')")
			actual = append(actual, fmt.Sprintf("%s %s %d %d %t", listed.Table, listed.Owner, listed.FirstHeight, listed.EndHeight, isRestricted))
		}
		require.Equal(t, expected, actual, "height=%d", height)
	}
}

func TestTransactionsListsOutcomesByParty(t *testing.T) {
	dispute := newDispute(t)
	dispute.RunCommands(2, txbody.TruncateTable{Table: dispute.GetOffersSchema().ID})
	dispute.Countersign()
	for party, expected := range map[string][]string{
		"":       {"6 party2 committed ", "7 party3 committed ", "8 party1 committed ", "10 party2 aborted permission_denied"},
		"party2": {"6 party2 committed ", "10 party2 aborted permission_denied"},
	} {
		answer, err := dispute.client.FetchTransactions(t.Context(), audit.Query{FromHeight: 6, Party: party})
		require.NoError(t, err)
		var actual []string
		for _, listed := range answer.Report.Transactions {
			actual = append(actual, fmt.Sprintf("%d %s %s %s", listed.Height, listed.Party, listed.Outcome, listed.AbortReason))
		}
		require.Equal(t, expected, actual)
	}
	_, err := dispute.client.FetchTransactions(t.Context(), audit.Query{FromHeight: 6, Party: "party9"})
	requireStatus(t, err, http.StatusUnprocessableEntity, "party9")
}

func TestEveryEditOfTransactionsFails(t *testing.T) {
	dispute, query := newDispute(t), audit.Query{FromHeight: 8, Party: "party1"}
	honest, err := dispute.client.FetchTransactions(t.Context(), query)
	require.NoError(t, err)
	edits, err := prooftest.ListEdits(honest.Document)
	require.NoError(t, err)
	respondWith := startLyingProver(t, dispute.Trust)
	for description, edited := range edits {
		_, err := respondWith(edited).FetchTransactions(t.Context(), query)
		requireRejected(t, err, "", description)
	}
}
