package ddl

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxVoteClockOffset bounds the difference between the clock of a voter's statement and the ledger time of its vote.
const maxVoteClockOffset = time.Minute

// VoteMatcher lets the parties agree on an ALTER TABLE that adds a column whose default reads the clock. The value for
// existing rows is part of the proposal, so each voter's own value would make a proposal of its own.
type VoteMatcher struct {
	// Cancel ends the wait for the pruned history of a vote.
	Cancel   context.Context
	Ledger   *ledger.Store
	Store    *state.Store
	Snapshot *state.Snapshot
	// EvaluateDefault is Environment.EvaluateDefault for a statement that starts at now.
	EvaluateDefault func(column *table.Column, now time.Time) (table.Value, error)
}

// AdoptFills replaces the plan's ALTER TABLE with a pending proposal that the same statement made at an earlier time, if there is one.
func (matcher VoteMatcher) AdoptFills(plan *Plan) error {
	target := getAlteredSchema(plan.Commands)
	if target == nil || len(matcher.listFilledColumns(target)) == 0 {
		return nil
	}
	proposals, err := readVotesByProposal(matcher.Snapshot, matcher.Ledger.Membership().At(matcher.Snapshot.Height()+1))
	if err != nil {
		return err
	}
	// All voters prefer the same proposal, so two simultaneous first votes do not split the later ones.
	for _, votes := range slices.SortedFunc(maps.Values(proposals), func(left, right []PendingVote) int {
		return cmp.Or(cmp.Compare(len(right), len(left)), cmp.Compare(left[0].Position, right[0].Position))
	}) {
		first := slices.MinFunc(votes, func(left, right PendingVote) int { return cmp.Compare(left.Position, right.Position) })
		if !bytes.HasPrefix(first.key, catalog.EncodeTableKey(target.ID)) {
			continue
		}
		proposed, err := readthrough.RunCancelable(matcher.Cancel, func() (proposedSchema, error) { return matcher.readProposal(first) })
		if err != nil {
			return err
		}
		if proposed.schema != nil && matcher.matchesAt(target, proposed.schema, proposed.voteTime) {
			alteration := plan.Commands[0].(txbody.AlterTable)
			alteration.Schema = proposed.schema
			plan.Commands[0] = alteration
			return nil
		}
	}
	return nil
}

// getAlteredSchema returns nil unless commands is one AlterTable.
func getAlteredSchema(commands []txbody.Command) *table.Schema {
	if len(commands) != 1 {
		return nil
	}
	alter, _ := commands[0].(txbody.AlterTable)
	return alter.Schema
}

// listFilledColumns returns the columns that target adds with a default.
func (matcher VoteMatcher) listFilledColumns(target *table.Schema) (columns []*table.Column) {
	current := matcher.Snapshot.Catalog().GetSchema(target.ID)
	for ordinal := range target.Columns {
		if column := &target.Columns[ordinal]; column.Default != "" && current.GetColumn(column.ID) == nil {
			columns = append(columns, column)
		}
	}
	return columns
}

// proposedSchema has the schema that a vote proposes, or nil, and the ledger time at which its party first cast that vote.
type proposedSchema struct {
	schema   *table.Schema
	voteTime time.Time
}

func (matcher VoteMatcher) readProposal(vote PendingVote) (proposedSchema, error) {
	const maxRepetitionCount = 1000
	version, _, err := matcher.Snapshot.GetVersion(catalog.VotesID, vote.key)
	row := version.Row
	for count := 0; err == nil && version.HasPrevious && count < maxRepetitionCount; count++ {
		version, err = matcher.Store.ReadVersion(catalog.VotesID, version.Previous)
		if !bytes.Equal(version.Row, row) {
			break
		}
		vote.Position, vote.Height = version.Position, version.Height
	}
	if err != nil {
		return proposedSchema{}, err
	}
	body, timestamp, err := readVoteBody(matcher.Ledger, vote)
	return proposedSchema{getAlteredSchema(body.Commands), timestamp.Time()}, err
}

// matchesAt reports whether the statement that yields target could have yielded proposed at voteTime.
func (matcher VoteMatcher) matchesAt(target, proposed *table.Schema, voteTime time.Time) bool {
	adopted := target.Clone()
	for _, column := range matcher.listFilledColumns(adopted) {
		if voted := proposed.GetColumn(column.ID); voted != nil && voted.Fill != column.Fill && voted.Type.Equal(&column.Type) && matcher.isDefaultAt(column, voted.Fill, voteTime) {
			column.Fill = voted.Fill
		}
	}
	return bytes.Equal(adopted.AppendEncoding(nil), proposed.AppendEncoding(nil))
}

func (matcher VoteMatcher) isDefaultAt(column *table.Column, value table.Value, voteTime time.Time) bool {
	var candidates []table.Value
	for offset := -maxVoteClockOffset; offset <= maxVoteClockOffset; offset += time.Second {
		candidate, err := matcher.EvaluateDefault(column, voteTime.Add(offset))
		if err != nil || candidate.Kind() != value.Kind() {
			return false
		}
		candidates = append(candidates, candidate)
	}
	// A value with fractional seconds lies between the candidates. A string could do so with any suffix.
	isLess := func(left, right table.Value) bool {
		return bytes.Compare(column.Type.AppendKeyValue(nil, left), column.Type.AppendKeyValue(nil, right)) < 0
	}
	return slices.Contains(candidates, value) ||
		value.Kind() != table.KindString && isLess(candidates[0], value) && isLess(value, candidates[len(candidates)-1])
}
