package offline

import (
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/table"
)

// PayloadCounts counts the distinct payloads of confidential columns in a document.
type PayloadCounts struct {
	Disclosed   uint64 `json:"disclosed"`
	Undisclosed uint64 `json:"undisclosed"`
	// Invalid counts the disclosed payloads in which the writer put no valid values.
	Invalid uint64 `json:"invalid"`
	// WithDroppedColumns counts the disclosed payloads that also hold values of dropped columns.
	WithDroppedColumns uint64 `json:"with_dropped_columns,omitempty"`
	// DeclaredErased counts the payloads of an export that its verifier called erased. Nothing proves that.
	DeclaredErased uint64 `json:"declared_erased,omitempty"`
}

// addPayloads merges the payloads of one proof into those of the report.
func (report *Report) addPayloads(payloads *claim.Payloads) {
	if report.payloadStatuses == nil {
		report.payloadStatuses, report.erasureRequests = map[table.PayloadID]claim.PayloadStatus{}, map[proof.VersionIndex]claim.ErasureRequest{}
	}
	for _, request := range payloads.ErasureRequests {
		report.erasureRequests[request.Index] = request
	}
	for id, status := range payloads.Statuses {
		report.payloadStatuses[id] = max(report.payloadStatuses[id], status)
	}
}

// describePayloads sets Payloads to counts plus the arguments of addPayloads, and returns the sentences that it adds to Summary.
func (report *Report) describePayloads(counts claim.PayloadCounts) (sentences []string) {
	for _, status := range report.payloadStatuses {
		counts[status]++
	}
	droppedCount := counts[claim.PayloadDisclosedWithDropped]
	report.Payloads = PayloadCounts{
		Disclosed: counts[claim.PayloadDisclosed] + droppedCount, Undisclosed: counts[claim.PayloadUndisclosed], Invalid: counts[claim.PayloadInvalid],
		WithDroppedColumns: droppedCount, DeclaredErased: counts[claim.PayloadDeclaredErased],
	}
	if count := report.Payloads.Disclosed; count > 0 {
		sentences = append(sentences, fmt.Sprintf(
			"DISCLOSED: this opens %s of confidential columns, so anyone who has it can read them. They are exactly what their writers encrypted.", formatCount(count, "payload")))
	}
	if droppedCount > 0 {
		sentences = append(sentences, fmt.Sprintf(
			"DISCLOSED: anyone who has this can also read the values of dropped columns in %s, although they are not shown.", formatCount(droppedCount, "payload")))
	}
	if count := report.Payloads.Undisclosed; count > 0 {
		sentences = append(sentences, fmt.Sprintf(
			"CONFIDENTIAL: this does not open %s, shown as <confidential POSITION.INDEX>. Equal numbers mean equal values.", formatCount(count, "payload")))
	}
	if count := report.Payloads.Invalid; count > 0 {
		sentences = append(sentences, fmt.Sprintf(
			"INVALID: this proves that %s had no valid values. Such a payload is shown as <confidential POSITION.INDEX>, and the transaction at POSITION wrote it.", formatCount(count, "payload")))
	}
	if count := report.Payloads.DeclaredErased; count > 0 {
		sentences = append(sentences, fmt.Sprintf(
			"ERASED, NOT PROVEN: the exporting verifier declared %s erased, shown as <erased POSITION.INDEX>. A proof of such a row shows who requested that.", formatCount(count, "payload")))
	}
	sentences = append(sentences, report.describeErasures()...)
	report.Summary = append(report.Summary, sentences...)
	return sentences
}
