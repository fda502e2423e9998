package replay

import (
	"crypto/sha256"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// proposal collects the objects of a transaction's commands that only a quorum may change.
type proposal struct {
	// subject is the first such table, under which votes are stored. It is 0 if no quorum is needed.
	subject table.ID
	// versions encodes the ID and schema version of each, so that a change of the table voids the votes.
	versions []byte
}

// authorizeOwner aborts unless the party may change an object of owner, alone or by voting. schema is the
// table itself, or the system table that describes a database or view. An object whose owner is not a
// party, because it left or the object is in the genesis file, needs a quorum.
func (run *commandRun) authorizeOwner(owner proof.PartyID, schema *table.Schema) error {
	if _, isParty := run.membership.FindParty(owner); isParty && !schema.Policy.QuorumControlled {
		if owner != run.party.ID {
			return newAbort(proof.OutcomePermissionDenied, "owner").withTable(schema.ID)
		}
		return nil
	}
	if run.proposal.subject == 0 {
		run.proposal.subject = schema.ID
	}
	run.proposal.versions = canon.AppendUvarint(canon.AppendUvarint(run.proposal.versions, schema.ID), schema.Version)
	return nil
}

// castVote counts the party's vote for commands, which are staged. Short of a quorum it replaces their
// changes with the vote. It returns the number of votes still missing.
func (executor *executor) castVote(proposal proposal, commands []txbody.Command) (uint64, error) {
	hash := proof.Hash(sha256.Sum256(append(txbody.AppendCommands(nil, commands), proposal.versions...)))
	var spentVotes []catalog.Row
	voteCount := 1
	for _, party := range executor.membership.Parties {
		vote, err := catalog.ReadVote(executor.getData, proposal.subject, party.ID)
		if err != nil {
			return 0, err
		}
		if vote != hash {
			continue
		}
		spentVotes = append(spentVotes, catalog.EncodeVoteDeletion(proposal.subject, party.ID))
		if party.ID != executor.party.ID {
			voteCount++
		}
	}
	if missingCount := executor.membership.Quorum() - voteCount; missingCount > 0 {
		executor.discardChanges()
		return uint64(missingCount), executor.stageSystemRow(catalog.EncodeVoteRow(proposal.subject, executor.party.ID, hash))
	}
	return 0, executor.stageSystemRows(spentVotes...)
}
