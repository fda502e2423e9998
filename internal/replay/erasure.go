package replay

import (
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// requestErasure only records the request. Each node derives its effect outside replay, because that reads pruned history.
func (run *commandRun) requestErasure(command txbody.RequestErasure) error {
	for _, other := range run.commands {
		if erasure, isErasure := other.(txbody.RequestErasure); !isErasure || (erasure.RemovedParty == 0) != (command.RemovedParty == 0) {
			return newAbort(proof.OutcomeMalformed, "erasure request together with other commands")
		}
	}
	if len(command.Key) > table.MaxKeyLength {
		return newLimitAbort("key length")
	}
	request := catalog.ErasureRequest{Rule: command.Rule, Key: command.Key, Party: run.party.ID, Position: run.position}
	if command.RemovedParty != 0 {
		if _, isCurrent := run.membership.FindParty(command.RemovedParty); isCurrent || command.RemovedParty >= run.membership.NextPartyID() {
			return newAbort(proof.OutcomeInvalidValue, "removed party")
		}
		request.Party, run.proposal.subject, run.proposal.approval.NeedsQuorum = command.RemovedParty, catalog.ErasureRequestsID, true
	}
	return run.stageSystemRow(request.EncodeRow())
}
