package replay

import (
	"crypto/sha256"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const voteHashPrefix = 0x0a

// proposal collects the objects of a transaction's commands that the parties vote on.
type proposal struct {
	approval policy.Approval
	// subject is that of the first object. Votes are stored under it.
	subject table.ID
	// versions encodes the subject and version of each object, so that a change of one voids the votes.
	versions []byte
}

// castVote counts the party's vote for commands, which are staged. Short of an approval it replaces their
// changes with the vote. It returns the number of votes still missing.
func (executor *executor) castVote(proposal proposal, commands []txbody.Command) (uint64, error) {
	var prefix []byte
	if executor.rules.SeparatesVoteHashes() {
		prefix = []byte{voteHashPrefix}
	}
	hash := proof.Hash(sha256.Sum256(append(txbody.AppendCommands(prefix, commands), proposal.versions...)))
	var spentVotes []catalog.Row
	voters := []proof.PartyID{executor.party.ID}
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
			voters = append(voters, party.ID)
		}
	}
	if missingCount := proposal.approval.CountMissingVotes(executor.membership, voters); missingCount > 0 {
		executor.discardChanges()
		return uint64(missingCount), executor.stageSystemRow(catalog.EncodeVoteRow(proposal.subject, executor.party.ID, hash))
	}
	return 0, executor.stageSystemRows(spentVotes...)
}
