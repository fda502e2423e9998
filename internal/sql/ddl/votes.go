package ddl

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// PendingVote is one party's vote for a schema statement that lacks a quorum.
type PendingVote struct {
	Statement    string
	Party        string
	Position     proof.Position
	Height       proof.Height
	MissingCount int
	// key is that of the vote's row, which starts with the ID of its table.
	key []byte
}

// ListPendingVotes returns the votes in snapshot that can still count, in order of position.
func ListPendingVotes(ledgerStore *ledger.Store, stateStore *state.Store, snapshot *state.Snapshot) (pending []PendingVote, err error) {
	membership := ledgerStore.Membership().At(snapshot.Height() + 1)
	proposals, err := readVotesByProposal(snapshot, membership)
	if err != nil {
		return nil, err
	}
	for _, votes := range proposals {
		body, _, bodyErr := readVoteBody(ledgerStore, votes[0])
		past, pastErr := stateStore.SnapshotAt(votes[0].Height)
		if err := cmp.Or(bodyErr, pastErr); err != nil {
			return nil, err
		}
		detector := changeDetector{past: past, snapshot: snapshot}
		isVoid := slices.ContainsFunc(body.Commands, detector.hasChangedObject)
		if detector.err != nil {
			return nil, detector.err
		}
		if isVoid {
			continue
		}
		statement := formatCommands(body.Commands, snapshot.Catalog(), membership)
		missingCount := countMissingVotes(body.Commands, votes, snapshot.Catalog(), membership)
		for _, vote := range votes {
			// After the quorum has shrunk, it takes one more vote to apply the statement.
			vote.Statement, vote.MissingCount = statement, max(1, missingCount)
			pending = append(pending, vote)
		}
	}
	slices.SortFunc(pending, func(left, right PendingVote) int { return cmp.Compare(left.Position, right.Position) })
	return pending, nil
}

// countMissingVotes assumes that each object without approvers needs a quorum.
func countMissingVotes(commands []txbody.Command, votes []PendingVote, objects *catalog.Catalog, membership *proof.Membership) int {
	var approval policy.Approval
	for _, command := range commands {
		id, _ := txbody.GetChangedTable(command)
		if schema := objects.GetSchema(id); schema != nil && len(schema.Policy.Approvers) > 0 {
			_, isDrop := command.(txbody.DropTable)
			approval.AddApprovers(membership, schema.Policy.Approvers, 0, isDrop)
		} else {
			approval.NeedsQuorum = true
		}
	}
	var voters []proof.PartyID
	for _, vote := range votes {
		party, _ := membership.FindPartyByName(vote.Party)
		voters = append(voters, party.ID)
	}
	return approval.CountMissingVotes(membership, voters)
}

func readVotesByProposal(snapshot *state.Snapshot, membership *proof.Membership) (map[proof.Hash][]PendingVote, error) {
	proposals := map[proof.Hash][]PendingVote{}
	rows := snapshot.Scan(catalog.VotesID, state.Range{})
	defer rows.Close()
	for rows.Next() {
		partyID, proposal, err := catalog.DecodeVote(rows.Row().Data)
		if err != nil {
			return nil, err
		}
		if party, isMember := membership.FindParty(partyID); isMember {
			proposals[proposal] = append(proposals[proposal], PendingVote{Party: party.Name, Position: rows.Row().Position, Height: rows.Row().Height, key: bytes.Clone(rows.Row().Key)})
		}
	}
	return proposals, rows.Err()
}

func readVoteBody(ledgerStore *ledger.Store, vote PendingVote) (txbody.Body, proof.Timestamp, error) {
	batch, err := ledgerStore.ReadBatch(vote.Height)
	if err != nil {
		return txbody.Body{}, 0, err
	}
	submissionIndex, transactionIndex, _ := batch.LocateTransaction(vote.Position)
	body, err := txbody.Decode(batch.Submissions[submissionIndex].Transactions[transactionIndex].Body)
	return body, batch.Header.Timestamp, err
}

// changeDetector finds objects of snapshot that were changed or dropped after past. It keeps the first error.
type changeDetector struct {
	past, snapshot *state.Snapshot
	err            error
}

func (detector *changeDetector) hasChangedObject(command txbody.Command) bool {
	switch command := command.(type) {
	case txbody.AlterDatabase:
		return detector.hasChangedDatabase(command.Name)
	case txbody.SetDatabasePolicy:
		return detector.hasChangedDatabase(command.Name)
	case txbody.DropDatabase:
		return detector.hasChangedDatabase(command.Name) || detector.hasChangedContent(command.Name)
	case txbody.PutView:
		return detector.hasChangedView(&catalog.View{Database: command.Database, Name: command.Name})
	case txbody.DropView:
		return detector.hasChangedView(&catalog.View{Database: command.Database, Name: command.Name})
	}
	id, isFound := txbody.GetChangedTable(command)
	return isFound && detector.hasChangedTable(id)
}

func (detector *changeDetector) hasChangedContent(databaseName string) bool {
	past, current := detector.past.Catalog(), detector.snapshot.Catalog()
	tables := slices.Concat(past.ListTables(databaseName), current.ListTables(databaseName))
	return slices.ContainsFunc(tables, func(stored *catalog.Table) bool { return detector.hasChangedTable(stored.Schema.ID) }) ||
		slices.ContainsFunc(slices.Concat(past.ListViews(databaseName), current.ListViews(databaseName)), detector.hasChangedView)
}

func (detector *changeDetector) hasChangedTable(id table.ID) bool {
	stored := detector.snapshot.Catalog().GetTable(id)
	return stored == nil || stored.SchemaHeight > detector.past.Height()
}

func (detector *changeDetector) hasChangedDatabase(name string) bool {
	return detector.hasChangedRow((&catalog.Database{Name: name}).EncodeDeletion())
}

func (detector *changeDetector) hasChangedView(view *catalog.View) bool {
	return detector.hasChangedRow(view.EncodeDeletion())
}

func (detector *changeDetector) hasChangedRow(row catalog.Row) bool {
	stored, isFound, err := detector.snapshot.Get(row.Table, row.Key)
	detector.err = cmp.Or(detector.err, err)
	return !isFound || stored.Height > detector.past.Height()
}
