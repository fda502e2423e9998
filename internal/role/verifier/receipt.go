package verifier

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// Verdict is the result of comparing an authentic receipt with a verifier's ledger.
type Verdict string

// The verdicts.
const (
	// VerdictCountersigned means that the ledger has the transaction and a quorum signed its outcome.
	VerdictCountersigned Verdict = "countersigned"
	// VerdictIncluded means that the ledger has the transaction, and no quorum has reached it yet.
	VerdictIncluded Verdict = "included"
	// VerdictPending means that the ledger is shorter. The verifier keeps the receipt and checks it again.
	VerdictPending Verdict = "pending"
	// VerdictAbandoned means that the receipt is from a branch that a fork recovery abandoned.
	VerdictAbandoned Verdict = "abandoned"
	// VerdictMisbehavior means that the receipt proves a fork or a wrong outcome.
	VerdictMisbehavior Verdict = "misbehavior"
)

// ReceiptCheck is the reply to POST /v1/receipts.
type ReceiptCheck struct {
	Verdict Verdict `json:"verdict"`
	// Finding and Evidence are set for VerdictMisbehavior.
	Finding  *proof.Finding  `json:"finding,omitempty"`
	Evidence *proof.Evidence `json:"evidence,omitempty"`
}

type receiptChecker struct {
	*environment
	trust     *proof.Trust
	collector *quorumCollector
	witness   *witness
}

func (checker *receiptChecker) checkDocument(content []byte) (any, error) {
	receipt, err := proof.ParseDocument[proof.Receipt](content)
	if err != nil {
		return nil, err
	}
	return checker.checkReceipt(receipt)
}

func (checker *receiptChecker) recheckReceipt(receipt *proof.Receipt) {
	if _, err := checker.checkReceipt(receipt); err != nil {
		checker.runtime.Logger.Warn("check a pending receipt", "position", receipt.Position, "error", err)
	}
}

func (checker *receiptChecker) checkReceipt(receipt *proof.Receipt) (ReceiptCheck, error) {
	verified, err := receipt.Verify(checker.trust)
	if err != nil {
		return ReceiptCheck{}, err
	}
	checkpoint := checker.ledger.Checkpoint()
	isLogReplaced := checker.forkDetector.IsLogReplaced(&receipt.Checkpoint)
	if isLogReplaced && receipt.Height > checker.ledger.Height() {
		return ReceiptCheck{Verdict: VerdictAbandoned}, nil
	}
	if !isLogReplaced && (checkpoint == nil || receipt.Checkpoint.Height > checkpoint.Height) {
		isKept := checker.witness.addObservedHead(observedHeadKey{transactionHash: receipt.TransactionHash}, &receipt.Checkpoint, receipt)
		if checkpoint == nil || receipt.Height > checkpoint.Height {
			if !isKept {
				return ReceiptCheck{}, fmt.Errorf("the ledger has not reached height=%d and %d receipts are pending; retry later", receipt.Height, maxPendingReceipts)
			}
			return ReceiptCheck{Verdict: VerdictPending}, nil
		}
	}
	root, err := checker.ledger.RootAt(receipt.Height)
	if err != nil {
		return ReceiptCheck{}, err
	}
	if branch := receipt.DeriveBranch(); branch.Root != root {
		if isLogReplaced {
			return ReceiptCheck{Verdict: VerdictAbandoned}, nil
		}
		return checker.reportMisbehavior(checker.proveLostTransaction(receipt, branch))
	}
	// The logs can still differ between the transaction and the receipt's checkpoint.
	if evidence, _ := checker.ledger.CompareBranch(receipt.Checkpoint.Height, proof.Branch{Checkpoint: receipt.Checkpoint, Root: receipt.Checkpoint.Root}); evidence != nil {
		return checker.reportMisbehavior(evidence, nil)
	}
	statement := checker.collector.getStatement()
	if statement == nil || statement.LastHeight < receipt.Height || statement.LastHeight > checker.state.Height() {
		return ReceiptCheck{Verdict: VerdictIncluded}, nil
	}
	result, err := checker.state.ReadResultLeaf(receipt.Height)
	if err != nil || result == verified.Result {
		return ReceiptCheck{Verdict: VerdictCountersigned}, err
	}
	return checker.reportMisbehavior(checker.proveWrongOutcome(receipt, result, *statement))
}

func (checker *receiptChecker) reportMisbehavior(evidence *proof.Evidence, err error) (ReceiptCheck, error) {
	if err != nil {
		return ReceiptCheck{}, err
	}
	finding, err := checker.forkDetector.AcceptEvidence(evidence)
	return ReceiptCheck{VerdictMisbehavior, finding, evidence}, err
}

// proveLostTransaction builds fork evidence that names the receipt's transaction and, if the ledger
// has another one at that position, its replacement.
func (checker *receiptChecker) proveLostTransaction(receipt *proof.Receipt, branch proof.Branch) (*proof.Evidence, error) {
	evidence, err := checker.ledger.ProveFork(receipt.Height, branch)
	if err != nil {
		return nil, err
	}
	evidence.Fork.Receipt = receipt
	treeHeight := evidence.Fork.Branches[1].Checkpoint.Height
	height, err := checker.ledger.FindHeightByPosition(receipt.Position)
	if errors.Is(err, ledger.ErrNotFound) || height > treeHeight {
		return evidence, nil
	}
	batch, readErr := checker.ledger.ReadBatch(height)
	logPath, pathErr := checker.ledger.ProveInclusion(height, treeHeight)
	if err := errors.Join(err, readErr, pathErr); err != nil {
		return nil, err
	}
	if index := uint64(receipt.Position - batch.Header.FirstPosition); batch.TransactionHashes[index] != receipt.TransactionHash {
		evidence.Fork.Replacement = &proof.Replacement{
			TransactionHash: batch.TransactionHashes[index], TransactionPath: merkle.NewTree(batch.TransactionHashes).AppendPath(nil, index),
			HeaderProof: proof.HeaderProof{Header: batch.Header, LogPath: logPath},
		}
	}
	return evidence, nil
}

func (checker *receiptChecker) proveWrongOutcome(receipt *proof.Receipt, result proof.ResultLeaf, statement proof.QuorumStatement) (*proof.Evidence, error) {
	logPath, logErr := checker.ledger.ProveInclusion(receipt.Height, statement.LastHeight)
	resultPath, resultErr := merkle.ProveInclusion(checker.state.ResultTree(), uint64(receipt.Height-1), uint64(statement.LastHeight))
	evidence := checker.ledger.NewEvidence()
	evidence.WrongOutcome = &proof.WrongOutcomeEvidence{
		Receipt: *receipt, Statement: checker.ledger.Membership().ProveMembership(statement), LogPath: logPath,
		Result: proof.ResultProof{ResultLeaf: result, ResultPath: resultPath},
	}
	return evidence, errors.Join(logErr, resultErr)
}
