package verifier

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	probeResendInterval = time.Second
	// withheldTimeout is how long a log with a confirmed leader may deny a checkpoint and ignore the probe.
	withheldTimeout = 3 * time.Second
)

// rollbackProbe turns the log's denial of a checkpoint, which is unsigned, into evidence. It submits
// the checkpoint's hash: a log that was rolled back must then either sign a conflicting batch or refuse.
type rollbackProbe struct {
	*environment
	observedHead  observedHead
	startedAt     time.Time
	submittedAt   time.Time
	scannedHeight proof.Height
}

// checkProgress reports whether the fork is proven or the log has the checkpoint again.
func (probe *rollbackProbe) checkProgress(confirmation relay.Confirmation) (isFinished bool, err error) {
	denied := *probe.observedHead.checkpoint
	if len(denied.KeyChanges) == 0 {
		denied = probe.ledger.Membership().ProveCheckpoint(denied.Checkpoint)
	}
	if err := probe.scanBatches(denied); err != nil {
		probe.runtime.Logger.Warn("search the ledger for the probe", "error", err)
	}
	if probe.forkDetector.IsForked() || !probe.observedHead.isDeniedBy(confirmation) {
		return true, nil
	}
	if time.Since(probe.submittedAt) >= probeResendInterval {
		probe.submittedAt = time.Now()
		probe.submitter.requestSubmission(denied.Hash())
	}
	if confirmation.ConfirmedAt.Sub(probe.startedAt) < withheldTimeout {
		return false, nil
	}
	envelope := proof.NewEnvelope(proof.TypeCheckpoint, probe.ledger.Membership().Latest().NetworkID)
	document, err := json.MarshalIndent(proof.CheckpointDocument{Envelope: envelope, Checkpoint: denied}, "", "  ")
	if err != nil {
		return false, err
	}
	return false, probe.runtime.Alarms.Raise(alarmstore.Alarm{
		Kind: alarmstore.KindWithheld, Subject: fmt.Sprintf("ordering service in epoch %d", denied.Epoch), Height: denied.Height,
		Message: fmt.Sprintf("The ordering service signed a checkpoint at height %d, now claims to end at height %d, and has not ordered a probe. "+
			"The checkpoint proves what was saved, not why it is unavailable.", denied.Height, confirmation.Height),
	}, document)
}

func (probe *rollbackProbe) scanBatches(denied proof.CheckpointProof) error {
	checkpoint, probeHash := probe.ledger.Checkpoint(), denied.Hash()
	for ; checkpoint != nil && probe.scannedHeight < min(checkpoint.Height, denied.Height); probe.scannedHeight++ {
		batch, err := probe.ledger.ReadBatch(probe.scannedHeight + 1)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(batch.Submissions, func(submission proof.Submission) bool { return submission.Probe == probeHash })
		if index < 0 {
			continue
		}
		logPath, err := probe.ledger.ProveInclusion(batch.Header.Height, checkpoint.Height)
		if err != nil {
			return err
		}
		evidence := probe.ledger.NewEvidence()
		evidence.Rollback = proof.NewRollbackEvidence(denied, batch, index, logPath, probe.ledger.Membership().ProveCheckpoint(*checkpoint))
		probe.forkDetector.ReportEvidence(evidence)
	}
	return nil
}
