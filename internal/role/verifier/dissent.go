package verifier

import (
	"context"
	"errors"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/proof"
)

// checkMisalignedStatements examines the peers' statements that end where no interval of this verifier does, until
// ctx ends. That needs roots which may be sealed, and neither countersigning nor the witness may wait for the archive.
func (collector *quorumCollector) checkMisalignedStatements(ctx context.Context) error {
	for notify.Sleep(ctx, idleCheckInterval) == nil {
		for record, theirs := range collector.listMisalignedStatements() {
			logRoot, logErr := collector.ledger.RootAt(theirs.LastHeight)
			resultRoot, resultErr := collector.state.ResultRootAt(theirs.LastHeight)
			if err := errors.Join(logErr, resultErr); err != nil {
				collector.runtime.Logger.Warn("compare a peer's statement; retrying", "peer", record.node.Name, "height", theirs.LastHeight, "error", err)
				continue
			}
			collector.mutex.Lock()
			record.misalignedStatement = nil
			// A fork just after LastHeight can move the end of an interval, so only a wrong result root is dissent.
			if logRoot == theirs.LogRoot && resultRoot != theirs.ResultRoot {
				record.openDispute(theirs.LastHeight)
				collector.changes.Broadcast()
			}
			collector.mutex.Unlock()
		}
	}
	return ctx.Err()
}

func (collector *quorumCollector) listMisalignedStatements() map[*peerRecord]proof.Statement {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	statements := map[*peerRecord]proof.Statement{}
	for _, record := range collector.peers {
		if record.misalignedStatement != nil {
			statements[record] = *record.misalignedStatement
		}
	}
	return statements
}

func (record *peerRecord) openDispute(height proof.Height) {
	if record.disputedHeight == 0 {
		record.disputedHeight, record.disputedAt = height, time.Now()
	}
}
