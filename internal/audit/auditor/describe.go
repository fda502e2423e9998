package auditor

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Each function here that takes a document verifies it before it describes it.

func describeReceipt(trust *proof.Trust, document *proof.Receipt) (*Report, error) {
	receipt, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	report := newReport(trust, proof.TypeReceipt, receipt.Height)
	report.Time, report.TransactionHash = receipt.Header.Timestamp.String(), receipt.TransactionHash
	report.Position, report.Outcome = receipt.Position, receipt.Outcome.Status()
	report.addSentence("Transaction %s is saved at position %d, height %d (%s).", receipt.TransactionHash, receipt.Position, receipt.Height, report.Time)
	report.addSentence("A majority of the log nodes signed the log up to height %d.", receipt.Checkpoint.Height)
	if outcome := receipt.Outcome; outcome.IsCommitted() {
		report.addSentence("Its outcome is committed, with %s.", formatCount(outcome.AffectedRows, "affected row"))
	} else {
		report.addSentence("Its outcome is aborted (%s), so it changed nothing.", strings.TrimSuffix(outcome.Code.String()+": "+outcome.Detail, ": "))
		if outcome.WinningPosition != 0 {
			report.addSentence("The winning transaction is at position %d.", outcome.WinningPosition)
		}
	}
	if receipt.Statement == nil {
		report.addSentence("Only replica %s of party %s vouches for that outcome. LEDGER_RECEIPT(%d) returns a countersigned receipt.",
			receipt.Attester.Name, receipt.AttesterParty, receipt.Position)
	} else {
		report.CountersignedHeight = receipt.Statement.LastHeight
		report.addSentence("A quorum of parties countersigned that outcome, with %s.", formatCount(len(receipt.Statement.Signatures), "signature"))
	}
	return report, nil
}

func describeCheckpoint(trust *proof.Trust, document *proof.CheckpointDocument) (*Report, error) {
	if err := document.Verify(trust); err != nil {
		return nil, err
	}
	head := document.Checkpoint.LogHead
	report := newReport(trust, proof.TypeCheckpoint, head.Height)
	report.addSentence("In epoch %d, a majority of the log nodes saved the batches 1 to %d, with root %s.", head.Epoch, head.Height, head.Root)
	report.addSentence("This does not show whether or why those batches are unavailable now.")
	return report, nil
}

func describeStatement(trust *proof.Trust, document *proof.StatementDocument) (*Report, error) {
	membership, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	report := newReport(trust, proof.TypeStatement, document.Statement.LastHeight)
	report.addSigners(report.Height, membership.ListSigningParties(document.Statement.Signatures))
	report.addSentence("At that height the network is in epoch %d after %s, and its log root is %s.",
		membership.Epoch, formatCount(membership.Sequence, "configuration change"), document.Statement.LogRoot)
	return report, nil
}

func (report *Report) addSigners(height proof.Height, parties []string) {
	report.CountersignedHeight = height
	report.addSentence("A quorum countersigned the ledger up to height %d: %s.", height, strings.Join(parties, ", "))
}

func describeEvidence(trust *proof.Trust, evidence *proof.Evidence) (*Report, error) {
	finding, err := evidence.Verify(trust)
	if err != nil {
		return nil, err
	}
	report := newReport(trust, proof.TypeEvidence, finding.Height)
	report.Finding = finding
	report.addSentence("This is authentic evidence of misbehavior (%s).", finding.Kind)
	report.addSentence("%s", finding.Description)
	return report, nil
}

// describeSubject starts the report with a sentence whose subject is the table and whose remainder is predicate.
func describeSubject(trust *proof.Trust, documentType proof.DocumentType, subject *claim.VerifiedSubject, predicate string) *Report {
	report := newReport(trust, documentType, subject.Header.Height)
	report.subject, report.Time, report.Table = subject, subject.Header.Timestamp.String(), subject.Schema.QualifiedName()
	report.addColumns(subject.Schema)
	if subject.Time != nil {
		report.addSentence("At %s, the ledger was at height %d.", *subject.Time, report.Height)
	}
	report.addSentence("At height %d (%s), table %s.%s %s.", report.Height, report.Time, quoteName(subject.Schema.Database), quoteName(subject.Schema.Name), predicate)
	report.addSigners(subject.Statement.LastHeight, subject.SigningParties)
	return report
}

// quoteName quotes an unusual identifier, so that it cannot imitate another name or the sentence around it.
func quoteName(name string) string {
	if strings.Trim(name, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_") == "" {
		return name
	}
	return fmt.Sprintf("%q", name)
}

func describeRows(trust *proof.Trust, document *claim.RowsDocument) (*Report, error) {
	verified, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	predicate := "had " + formatExactCount(len(verified.Rows), "row") + describeRange(verified.Schema, verified.Range)
	report := describeSubject(trust, claim.TypeRows, verified.VerifiedSubject, predicate)
	report.keyRange, report.RowCount, report.Rows = verified.Range, new(uint64(len(verified.Rows))), []Values{}
	for _, row := range verified.Rows {
		report.Rows = append(report.Rows, formatRow(verified.Schema, row))
		report.rowKeys = append(report.rowKeys, row.Key)
	}
	return report, nil
}

// describeRange returns a phrase with a leading space, or "" for an unbounded range.
func describeRange(schema *table.Schema, keyRange claim.KeyRange) string {
	index := schema.GetIndex(keyRange.Index)
	describeBound := func(operator string, bound []byte) string {
		values, _, _ := schema.DecodeKey(index, bound) // Verification has validated the bound.
		names := make([]string, len(values))
		for position := range names {
			names[position] = quoteName(schema.GetColumn(index.Columns[position]).Name)
			if index.PrefixLengths != nil && index.PrefixLengths[position] > 0 {
				names[position] = fmt.Sprintf("LEFT(%s, %d)", names[position], index.PrefixLengths[position])
			}
		}
		return fmt.Sprintf("(%s) %s %s", strings.Join(names, ", "), operator, schema.FormatKey(index.ID, bound))
	}
	switch {
	case len(keyRange.From)+len(keyRange.To) == 0:
		return ""
	case bytes.Equal(keyRange.From, keyRange.To):
		return " with " + describeBound("=", keyRange.From)
	case len(keyRange.To) == 0:
		return " with " + describeBound(">=", keyRange.From)
	case len(keyRange.From) == 0:
		return " with " + describeBound("<=", keyRange.To)
	}
	return " with " + describeBound(">=", keyRange.From) + " and " + describeBound("<=", keyRange.To)
}

func describeChanges(trust *proof.Trust, document *claim.ChangesDocument) (*Report, error) {
	verified, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	keyRange := claim.KeyRange{From: verified.Key, To: verified.Key}
	report := describeSubject(trust, claim.TypeChanges, verified.VerifiedSubject, fmt.Sprintf("had received %s%s from height %d on",
		formatExactCount(len(verified.Changes), "change"), describeRange(verified.Schema, keyRange), verified.FromHeight))
	report.keyRange, report.FromHeight, report.Changes = keyRange, verified.FromHeight, []Change{}
	report.tableIDs = []table.ID{verified.Schema.ID}
	isDeleted := map[string]bool{}
	for _, change := range verified.Changes {
		if change.IsReplacement {
			report.addColumns(change.Schema)
			report.tableIDs = append(report.tableIDs, change.Schema.ID)
		}
		origin := change.Origin
		report.Changes = append(report.Changes, Change{
			Height: change.Height, Position: change.Position, Time: origin.Timestamp.String(),
			Party: origin.Party, Node: origin.Node, User: origin.User, TransactionHash: origin.TransactionHash,
			Operation: classifyChange(&change, isDeleted), Values: formatRow(change.Schema, change.Row),
		})
		isDeleted[string(change.Key)] = change.IsTombstone
	}
	return report, nil
}

// classifyChange takes, in isDeleted, the state of each key after its previous change in the document.
func classifyChange(change *claim.Change, isDeleted map[string]bool) Operation {
	switch wasDeleted, isKnown := isDeleted[string(change.Key)]; {
	case change.IsReplacement:
		return OperationReplaceTable
	case change.IsTombstone:
		return OperationDelete
	case !change.HasPrevious || wasDeleted:
		return OperationInsert
	case isKnown || change.Columns != table.AllColumns:
		return OperationUpdate
	}
	return OperationWrite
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
