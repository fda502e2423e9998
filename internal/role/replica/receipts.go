package replica

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
)

const receiptCacheSize = 32

// receiptCache shares the work of building receipts among the transactions of a batch.
type receiptCache [receiptCacheSize]atomic.Pointer[batchReceipts]

type batchReceipts struct {
	header proof.Header
	// statementHeight is the last height of the statement that authenticates the outcomes, or 0.
	statementHeight proof.Height
	getBuilder      func() (*proof.ReceiptBuilder, error)
}

// AppendReceipt appends the JSON receipt of the transaction at position. A quorum statement
// authenticates the outcome if one covers it; until then this node's signature does.
func (r *replica) AppendReceipt(buffer []byte, position proof.Position) ([]byte, error) {
	header, err := r.findHeader(position)
	if err != nil {
		return buffer, err
	}
	builder, err := r.loadReceiptBuilder(header)
	if err != nil {
		return buffer, fmt.Errorf("build the receipt of position=%d: %w", position, err)
	}
	return builder.Append(buffer, position)
}

// loadReceiptBuilder returns the cached builder of an applied batch, or creates it.
func (r *replica) loadReceiptBuilder(header *proof.Header) (*proof.ReceiptBuilder, error) {
	statement := r.verifier.GetQuorumStatement()
	if statement != nil && (statement.LastHeight < header.Height || statement.LastHeight > r.Store().Height()) {
		statement = nil
	}
	// A newer statement replaces the cached one, whose signers may have retired their keys.
	var statementHeight proof.Height
	if statement != nil {
		statementHeight = statement.LastHeight
	}
	slot := &r.receipts[header.Height%receiptCacheSize]
	cached := slot.Load()
	for cached == nil || cached.header.Height != header.Height || cached.statementHeight < statementHeight {
		header, statement := *header, statement
		slot.CompareAndSwap(cached, &batchReceipts{
			header: header, statementHeight: statementHeight,
			getBuilder: sync.OnceValues(func() (*proof.ReceiptBuilder, error) { return r.newReceiptBuilder(header.Height, statement) }),
		})
		cached = slot.Load()
	}
	builder, err := cached.getBuilder()
	if err != nil {
		slot.CompareAndSwap(cached, nil)
	}
	return builder, err
}

// findHeader returns the header of the applied batch that contains position.
func (r *replica) findHeader(position proof.Position) (*proof.Header, error) {
	appliedHeight := r.Store().Height()
	for age := range proof.Height(receiptCacheSize) {
		if cached := r.receipts[(appliedHeight-age)%receiptCacheSize].Load(); cached != nil && cached.header.ContainsPosition(position) {
			return &cached.header, nil
		}
	}
	height, err := r.Ledger().FindHeightByPosition(position)
	if err != nil {
		return nil, err
	}
	if height > appliedHeight {
		return nil, fmt.Errorf("%w: position=%d is not applied yet", ledger.ErrNotFound, position)
	}
	header, err := r.Ledger().ReadHeader(height)
	return &header, err
}

func (r *replica) newReceiptBuilder(height proof.Height, statement *proof.QuorumStatement) (*proof.ReceiptBuilder, error) {
	if err := r.partyNode.CheckRoots(); statement == nil && err != nil {
		return nil, err // An attested outcome would be evidence against this node.
	}
	if statement != nil {
		resultRoot, err := r.Store().ResultRootAt(statement.LastHeight)
		if err != nil {
			return nil, err
		}
		if resultRoot != statement.ResultRoot {
			return nil, fmt.Errorf("the result root at height=%d is %s, but a quorum signed %s", statement.LastHeight, resultRoot, statement.ResultRoot)
		}
	}
	source, err := audit.LoadReceiptSource(r.Ledger(), r.Store(), height, statement)
	if err != nil {
		return nil, err
	}
	source.Node, source.PrivateKey = r.runtime.Self.ID, r.runtime.PrivateKey
	return proof.NewReceiptBuilder(source)
}
