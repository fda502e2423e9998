package offline

import (
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/proof"
)

// Each function here that takes a document verifies it before it describes it.

const countersignatureNote = "A countersignature confirms the ledger, not consent to a row or transaction."

func describeReceipt(trust *proof.Trust, document *proof.Receipt) (*Report, error) {
	receipt, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	report := NewReport(trust, proof.TypeReceipt, receipt.Height)
	report.Time, report.TransactionHash = receipt.Header.Timestamp.String(), receipt.TransactionHash
	report.Position, report.Outcome = receipt.Position, receipt.Outcome.Status()
	report.AddSentence("Transaction %s is saved at position %d, height %d (%s).", receipt.TransactionHash, receipt.Position, receipt.Height, report.Time)
	report.AddSentence("A majority of the log nodes signed the log up to height %d.", receipt.Checkpoint.Height)
	if outcome := receipt.Outcome; outcome.IsCommitted() {
		report.AddSentence("Its outcome is committed, with %s.", formatCount(outcome.AffectedRows, "affected row"))
	} else {
		report.AddSentence("Its outcome is aborted (%s), so it changed nothing.", strings.TrimSuffix(outcome.Code.String()+": "+outcome.Detail, ": "))
		if outcome.WinningPosition != 0 {
			report.AddSentence("The winning transaction is at position %d.", outcome.WinningPosition)
		}
	}
	if receipt.Statement == nil {
		report.AddSentence("Only replica %s of party %s vouches for that outcome. LEDGER_RECEIPT(%d) returns a countersigned receipt.",
			receipt.Attester.Name, receipt.AttesterParty, receipt.Position)
	} else {
		report.CountersignedHeight = receipt.Statement.LastHeight
		report.AddSentence("A quorum of parties countersigned that outcome, with %s.", formatCount(len(receipt.Statement.Signatures), "signature"))
		report.AddSentence(countersignatureNote)
	}
	return report, nil
}

func describeCheckpoint(trust *proof.Trust, document *proof.CheckpointDocument) (*Report, error) {
	if err := document.Verify(trust); err != nil {
		return nil, err
	}
	head := document.Checkpoint.LogHead
	report := NewReport(trust, proof.TypeCheckpoint, head.Height)
	report.AddSentence("In epoch %d, a majority of the log nodes saved the batches 1 to %d, with root %s.", head.Epoch, head.Height, head.Root)
	report.AddSentence("This does not show whether or why those batches are unavailable now.")
	return report, nil
}

func describeStatement(trust *proof.Trust, document *proof.StatementDocument) (*Report, error) {
	membership, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	report := NewReport(trust, proof.TypeStatement, document.Statement.LastHeight)
	report.AddSigners(report.Height, membership.ListSigningParties(document.Statement.Signatures))
	report.AddSentence("At that height the network is in epoch %d after %s, and its log root is %s.",
		membership.Epoch, formatCount(membership.Sequence, "configuration change"), document.Statement.LogRoot)
	return report, nil
}

// AddSigners records the quorum statement that the claim rests on.
func (report *Report) AddSigners(height proof.Height, parties []string) {
	report.CountersignedHeight = height
	report.AddSentence("A quorum countersigned the ledger up to height %d: %s.", height, strings.Join(parties, ", "))
	report.AddSentence(countersignatureNote)
}

func describeEvidence(trust *proof.Trust, evidence *proof.Evidence) (*Report, error) {
	finding, err := evidence.Verify(trust)
	if err != nil {
		return nil, err
	}
	report := NewReport(trust, proof.TypeEvidence, finding.Height)
	report.Finding = finding
	report.AddSentence("This is authentic evidence of misbehavior (%s).", finding.Kind)
	report.AddSentence("%s", finding.Description)
	return report, nil
}

func formatCount[T int | uint64](count T, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}

func formatExactCount[T int | uint64](count T, noun string) string {
	if count == 0 {
		return "no " + noun
	}
	return "exactly " + formatCount(count, noun)
}
