package ledgerdb

import (
	"cmp"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn/keytext"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ReadOutcome returns the height and outcome of an applied transaction.
func ReadOutcome(node Node, position proof.Position) (proof.Height, proof.Outcome, error) {
	height, err := node.Ledger().FindHeightByPosition(position)
	if err != nil {
		return 0, proof.Outcome{}, err
	}
	header, headerErr := node.Ledger().ReadHeader(height)
	result, resultErr := node.Store().ReadResult(height)
	if err := cmp.Or(headerErr, resultErr); err != nil {
		return 0, proof.Outcome{}, err
	}
	return height, result.Outcomes[position-header.FirstPosition], nil
}

// DescribeAbort names the reason, table, key and winner of an abort. key is the result of keytext.Finder.FindAbortKey.
func DescribeAbort(outcome proof.Outcome, key keytext.Key) string {
	text := outcome.Code.String()
	if outcome.Detail != "" {
		text += " (" + outcome.Detail + ")"
	}
	if key.Schema != nil {
		text += " on table " + key.Schema.QualifiedName()
	}
	if len(key.Encoded) > 0 {
		text += ", key " + key.String()
	}
	if outcome.WinningPosition != 0 {
		text += fmt.Sprintf(", winning position %d", outcome.WinningPosition)
	}
	return text
}

// FindJobEndHeight returns the height at which the job of the transaction at position ended. If snapshot
// does not show that, it returns the snapshot's height.
func FindJobEndHeight(snapshot *state.Snapshot, position proof.Position) proof.Height {
	key := catalog.JobResults.AppendPrimaryKey(nil, []table.Value{table.NewUint(uint64(position))})
	if row, isFound, err := snapshot.Get(catalog.JobResultsID, key); isFound && err == nil {
		return row.Height
	}
	return snapshot.Height()
}
