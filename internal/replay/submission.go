package replay

import (
	"fmt"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
)

// SubmissionStatus says that a submission was accepted, or why it was rejected. The zero value is invalid.
type SubmissionStatus uint8

const (
	// Accepted means that the submission's transactions were executed, and that no submission with an
	// earlier sequence or incarnation of its node ever will be.
	Accepted SubmissionStatus = iota + 1
	// RejectedSignature means that no current party node signed the submission in the current epoch.
	RejectedSignature
	// RejectedRole means that a node other than a replica submitted transactions.
	RejectedRole
	// RejectedSize means that the submission exceeds the network's limits.
	RejectedSize
	// RejectedIncarnation means that the incarnation, or the one that it replaces, is not the node's current one.
	RejectedIncarnation
	// RejectedSequence means that the sequence does not exceed the last accepted one.
	RejectedSequence
)

// statusNames are the details of OutcomeSubmissionRejected, so they are part of the format.
var statusNames = [...]string{"invalid", "accepted", "signature", "role", "size", "incarnation", "sequence"}

// String returns "accepted", or the name of the check that failed.
func (status SubmissionStatus) String() string { return statusNames[status] }

// admitSubmissions checks and advances the sequence of each submission's node.
func (executor *executor) admitSubmissions(prepared *Prepared) ([]SubmissionStatus, error) {
	statuses := make([]SubmissionStatus, len(prepared.submissions))
	executor.beginChanges(0)
	for i := range prepared.submissions {
		submission := &prepared.submissions[i]
		statuses[i] = submission.status
		if statuses[i] != Accepted {
			continue
		}
		var err error
		statuses[i], err = executor.advanceSequence(submission.Submission)
		if err != nil {
			return nil, err
		}
	}
	if err := executor.stageSequenceGroups(); err != nil {
		return nil, err
	}
	return statuses, executor.commitChanges()
}

func (executor *executor) advanceSequence(submission *proof.Submission) (SubmissionStatus, error) {
	id := catalog.SequenceID(submission.Node)
	last, err := executor.readSequence(id)
	if err == nil && submission.Sequence >= proof.FirstSlotSequence && executor.rules.HasSlotSequence() {
		incarnation := last.Incarnation
		id += proof.FirstSlotSequence
		if last, err = executor.readSequence(id); last.Incarnation != incarnation {
			last = catalog.Sequence{Incarnation: incarnation}
		}
	}
	if status := checkSequence(last, submission); err != nil || status != Accepted {
		return status, err
	}
	return Accepted, executor.writeSequence(id, catalog.Sequence{Incarnation: submission.Incarnation, Number: submission.Sequence})
}

func checkSequence(last catalog.Sequence, submission *proof.Submission) SubmissionStatus {
	switch {
	case submission.Incarnation == 0:
		return RejectedIncarnation
	case submission.Sequence == 0:
		if submission.PreviousIncarnation != last.Incarnation || submission.Incarnation == last.Incarnation {
			return RejectedIncarnation
		}
	case submission.Incarnation != last.Incarnation:
		return RejectedIncarnation
	case submission.Sequence <= last.Number:
		return RejectedSequence
	}
	return Accepted
}

// executeSubmission appends the outcomes of a submission to those of the earlier submissions of the batch.
func (executor *executor) executeSubmission(outcomes []proof.Outcome, submission *preparedSubmission, status SubmissionStatus) ([]proof.Outcome, error) {
	executor.party = &submission.party
	for i := range submission.Transactions {
		if status != Accepted {
			outcomes = append(outcomes, proof.Outcome{Code: proof.OutcomeSubmissionRejected, Detail: status.String()})
			continue
		}
		executor.prefetchBodies(executor.progress.prepared.bodies[submission.bodies[i].index:])
		position := executor.header.FirstPosition + proof.Position(len(outcomes))
		outcome, err := executor.executeTransaction(position, &submission.Transactions[i], &submission.bodies[i])
		if err != nil {
			return nil, fmt.Errorf("transaction at position=%d: %w", position, err)
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes, nil
}
