package partynode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// statementTimeout is how long a replica node waits for a quorum statement from its own verifier before it
// asks the other verifiers.
const statementTimeout = 2 * time.Second

var mismatchFormat = durable.Format{Name: "vinterdb root mismatch", Version: 1}

// rootMismatch is a countersigned statement whose roots differ from the node's.
type rootMismatch struct {
	statement           proof.Statement
	logRoot, resultRoot proof.Hash
}

func (mismatch *rootMismatch) hasEqualLogRoots() bool {
	return mismatch.logRoot == mismatch.statement.LogRoot
}

func (mismatch *rootMismatch) Error() string {
	kind, expected, actual := "result", mismatch.statement.ResultRoot, mismatch.resultRoot
	if !mismatch.hasEqualLogRoots() {
		kind, expected, actual = "log", mismatch.statement.LogRoot, mismatch.logRoot
	}
	return fmt.Sprintf("the %s root at height=%d is %s, but the countersigned one is %s", kind, mismatch.statement.LastHeight, actual, expected)
}

// rootChecker compares a replica node's roots with the countersigned ones. It finds what the scrub cannot: a
// state that is consistent in itself, because replay has built on an edited row.
//
// The state is rebuilt only if the quorum and the party's own verifier agree against it about the same log.
// After any other mismatch this node may be the one that is right, so it keeps its state and refuses writes.
type rootChecker struct {
	partyNode *Node
	// mutex serializes the verdicts.
	mutex    sync.Mutex
	mismatch atomic.Pointer[rootMismatch]
	// confirmedHeight is the newest height at which the roots equal those of a quorum statement.
	confirmedHeight atomic.Uint64
}

func (checker *rootChecker) getConfirmedHeight() proof.Height {
	return proof.Height(checker.confirmedHeight.Load())
}

// The mismatch is stored so that a restart does not resume writes. It is deleted with the state that it describes.
func (checker *rootChecker) getMismatchPath() string {
	runtime := checker.partyNode.runtime
	return runtime.FS.PathJoin(runtime.GetDataPath(StateDirectoryName), "mismatch")
}

func (checker *rootChecker) loadMismatch() error {
	encoded, err := mismatchFormat.ReadFile(checker.partyNode.runtime.FS, checker.getMismatchPath())
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrCorrupt) {
		return nil // The next statement shows a mismatch again.
	}
	reader := canon.NewReader(encoded)
	checker.mismatch.Store(&rootMismatch{proof.ReadStatement(&reader), proof.ReadHash(&reader), proof.ReadHash(&reader)})
	return cmp.Or(err, reader.Finish())
}

// run compares until ctx ends. If the error wraps state.ErrCorrupt, the state must be rebuilt.
func (checker *rootChecker) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return checker.pollWhileUnconfirmed(ctx) })
	group.Go(func() error {
		for {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case statement := <-checker.partyNode.Verifier.Statements():
				if err := checker.checkQuorumStatement(ctx, statement); err != nil {
					return err
				}
			}
		}
	})
	return group.Wait()
}

// pollWhileUnconfirmed covers the periods in which the party's verifier reports no new quorum statement,
// because it is down, lags or dissents, or because no quorum forms.
func (checker *rootChecker) pollWhileUnconfirmed(ctx context.Context) error {
	partyNode := checker.partyNode
	for {
		appliedHeight, confirmedHeight, mismatch := partyNode.State.Height(), checker.getConfirmedHeight(), checker.mismatch.Load()
		if err := notify.Sleep(ctx, statementTimeout); err != nil {
			return err
		}
		if appliedHeight <= confirmedHeight || checker.getConfirmedHeight() > confirmedHeight || partyNode.ForkDetector.IsForked() {
			continue
		}
		// Different log roots normally lead to a fork alarm with evidence, which has had time to arrive by now.
		if mismatch != nil && mismatch == checker.mismatch.Load() {
			checker.raiseAlarm(mismatch)
		}
		// Failing to reach a verifier is an outage, which the countersignature lag reports.
		if statement, err := verifierclient.FetchStatementOfAnyLog(ctx, partyNode.runtime, partyNode.Ledger); err == nil {
			if err := checker.checkQuorumStatement(ctx, statement); err != nil {
				return err
			}
		}
		if checker.getConfirmedHeight() == confirmedHeight {
			if err := checker.checkOwnVerifier(ctx); err != nil {
				return err
			}
		}
	}
}

// compareRoots waits for the statement's height. isComparable is false while the ledger awaits a repair, and for a
// pruned height that the verifier does not supply.
func (checker *rootChecker) compareRoots(ctx context.Context, statement proof.Statement) (mismatch *rootMismatch, isComparable bool, err error) {
	partyNode := checker.partyNode
	if err := partyNode.State.WaitForHeight(ctx, statement.LastHeight); err != nil {
		return nil, false, err
	}
	resultRoot, err := partyNode.State.ResultRootAt(statement.LastHeight)
	if errors.Is(err, readthrough.ErrUnavailable) || errors.Is(err, archive.ErrUnavailable) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	logRoot, logErr := partyNode.Ledger.RootAt(statement.LastHeight)
	if logErr != nil || logRoot == statement.LogRoot && resultRoot == statement.ResultRoot {
		return nil, logErr == nil, nil
	}
	return &rootMismatch{statement, logRoot, resultRoot}, true, nil
}

func (checker *rootChecker) checkQuorumStatement(ctx context.Context, statement *proof.QuorumStatement) error {
	partyNode := checker.partyNode
	// A verifier can still report a statement about the branch that a fork recovery has abandoned.
	if statement.LastHeight <= checker.getConfirmedHeight() || statement.Epoch < partyNode.runtime.Endpoint.Membership().Epoch {
		return nil
	}
	mismatch, isComparable, err := checker.compareRoots(ctx, statement.Statement)
	if !isComparable {
		return err
	}
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	// The signatures are verified only if the statement changes the verdict.
	membership := partyNode.Ledger.Membership().At(statement.LastHeight)
	if (mismatch != nil || checker.mismatch.Load() != nil) && statement.Verify(membership) != nil {
		return nil
	}
	if mismatch == nil {
		return checker.recordAgreement(statement.Statement)
	}
	isSignedByOwnVerifier := slices.ContainsFunc(statement.Signatures, func(signature proof.NodeSignature) bool {
		signer, _ := membership.FindNode(signature.Node)
		return signer.Party == partyNode.runtime.Self.Party
	})
	// If a rebuilt state differs again, the cause is not the disk, and another rebuild would not help.
	if mismatch.hasEqualLogRoots() && isSignedByOwnVerifier && !partyNode.isRebuilding.Load() {
		checker.mismatch.Store(mismatch)
		return fmt.Errorf("%w: %w", state.ErrCorrupt, mismatch)
	}
	return checker.recordMismatch(mismatch)
}

// checkOwnVerifier compares with the party's newest countersignature, for which no quorum is known.
func (checker *rootChecker) checkOwnVerifier(ctx context.Context) error {
	partyNode := checker.partyNode
	height := min(partyNode.Verifier.GetCountersignedHeight(partyNode.runtime.Self.Party), partyNode.State.Height())
	if height <= checker.getConfirmedHeight() {
		return nil
	}
	signatures, _ := partyNode.Verifier.ReadCountersignatures(ctx, height, 1) // An error is an outage.
	if len(signatures) == 0 || signatures[0].LastHeight > partyNode.State.Height() || signatures[0].Epoch < partyNode.runtime.Endpoint.Membership().Epoch {
		return nil
	}
	mismatch, _, err := checker.compareRoots(ctx, signatures[0].Statement)
	if mismatch == nil {
		return err
	}
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	return checker.recordMismatch(mismatch)
}

// recordAgreement ends a mismatch that the quorum statement supersedes.
func (checker *rootChecker) recordAgreement(statement proof.Statement) error {
	checker.confirmedHeight.Store(uint64(max(checker.getConfirmedHeight(), statement.LastHeight)))
	known := checker.mismatch.Load()
	if known == nil || statement.Epoch <= known.statement.Epoch && statement.LastHeight < known.statement.LastHeight {
		return nil
	}
	runtime := checker.partyNode.runtime
	runtime.Logger.Info("a quorum has confirmed the roots", "height", statement.LastHeight)
	checker.mismatch.Store(nil)
	return runtime.FS.RemoveAll(checker.getMismatchPath())
}

// recordMismatch keeps the first mismatch, so that any later agreement ends it.
func (checker *rootChecker) recordMismatch(mismatch *rootMismatch) error {
	if mismatch.statement.LastHeight <= checker.getConfirmedHeight() {
		return nil
	}
	if !checker.mismatch.CompareAndSwap(nil, mismatch) {
		return nil
	}
	encoded := slices.Concat(mismatch.statement.Append(nil), mismatch.logRoot[:], mismatch.resultRoot[:])
	err := mismatchFormat.WriteFile(checker.partyNode.runtime.FS, checker.getMismatchPath(), encoded)
	if mismatch.hasEqualLogRoots() {
		checker.raiseAlarm(mismatch)
	}
	return err
}

func (checker *rootChecker) raiseAlarm(mismatch *rootMismatch) {
	name := checker.partyNode.runtime.Self.Name
	checker.partyNode.raiseAlarm(alarmstore.Alarm{
		Kind: alarmstore.KindWrongState, Subject: "roots of " + name, Height: mismatch.statement.LastHeight,
		Message: fmt.Sprintf("%s keeps its state and refuses writes: %v", name, mismatch),
	})
}
