package verifier

import (
	"fmt"

	"github.com/vinterhall/vinterdb/internal/node"
	"github.com/vinterhall/vinterdb/proof"
)

func (verifier *verifier) registerStatus() {
	verifier.runtime.SetStatusSource(verifier.getStatus)
	verifier.runtime.RegisterCounter("countersignatures_total", "Intervals that this verifier has countersigned.",
		func() uint64 { return verifier.signatures.published.Load().count })
}

func (verifier *verifier) getStatus() node.Status {
	membership, partyHeights := verifier.runtime.Endpoint.Membership(), verifier.tally.listHeights()
	status := node.Status{
		Height: verifier.state.Height(), Epoch: membership.Epoch, CountersignedHeight: verifier.signatures.getNewest().LastHeight,
	}
	switch {
	case verifier.guard.IsForked():
		status.Detail = "the log is forked"
	case !verifier.subscriber.IsFresh(verifier.ledger.Height()):
		status.Detail = "no recent heartbeat of the log leader matches this ledger"
	case !verifier.subscriber.IsFresh(status.Height):
		status.Detail = fmt.Sprintf("replaying up to height %d", verifier.subscriber.ReceivedHeight())
	}
	status.Stale, status.Ready = status.Detail != "", status.Detail == ""
	if statement := verifier.tally.getStatement(); statement != nil {
		status.QuorumHeight = statement.LastHeight
	}
	if oldest, err := verifier.ledger.ReadHeader(proof.Height(verifier.signer.coveredHeight.Load()) + 1); err == nil {
		status.CountersignatureLagSeconds = max(0, verifier.runtime.Now().Sub(oldest.Timestamp.Time()).Seconds())
	}
	for _, party := range membership.Parties {
		status.Parties = append(status.Parties, node.PartyStatus{Party: party.Name, CountersignedHeight: partyHeights[party.ID]})
	}
	return status
}
