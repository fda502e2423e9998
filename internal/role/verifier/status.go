package verifier

import (
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

func (verifier *verifier) registerStatus() {
	verifier.runtime.SetStatusSource(verifier.getStatus)
	verifier.runtime.RegisterCounter("countersignatures_total", "Intervals that this verifier has countersigned.",
		func() uint64 { return verifier.signatures.published.Load().count })
}

func (verifier *verifier) getStatus() httpapi.Status {
	membership, partyHeights := verifier.runtime.Endpoint.Membership(), verifier.collector.listHeights()
	status := verifier.source.GetStatus()
	status.CountersignedHeight = verifier.signatures.getNewest().LastHeight
	status.CountersignatureLagSeconds = verifier.source.GetCountersignatureLag(proof.Height(verifier.signer.coveredHeight.Load()))
	if statement := verifier.collector.getStatement(); statement != nil {
		status.QuorumHeight = statement.LastHeight
	}
	for _, party := range membership.Parties {
		status.Parties = append(status.Parties, httpapi.PartyStatus{Party: party.Name, CountersignedHeight: partyHeights[party.ID]})
	}
	return status
}
