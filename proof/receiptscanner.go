package proof

import "github.com/vinterhall/vinterdb/proof/merkle"

// maxCachedSuffixBytes keeps padded or very large receipts out of the cache.
const maxCachedSuffixBytes = 256 << 10

// VerifyReceipt parses and verifies a JSON receipt. It accepts exactly what ParseDocument and
// Receipt.Verify accept.
//
// A committed receipt as ReceiptBuilder wrote it takes a fast path: once one receipt with the same
// encoded ReceiptBatch has passed, the others need only their two Merkle paths checked, without
// allocation.
func (trust *Trust) VerifyReceipt(content []byte) (VerifiedReceipt, error) {
	var scratch [2][maxBatchPathLength]Hash
	scanner := receiptScanner{unread: content}
	networkID := scanner.scanHash(receiptNetworkIDPrefix)
	receipt := VerifiedReceipt{
		TransactionHash: scanner.scanHash(receiptHashPrefix),
		Position:        Position(scanner.scanNumber(receiptPositionPrefix)),
		Height:          Height(scanner.scanNumber(receiptHeightPrefix)),
		Outcome:         Outcome{Code: OutcomeCommitted, AffectedRows: scanner.scanNumber(receiptCommittedPrefix)},
	}
	transactionPath := scanner.scanPath(receiptTransactionPathPrefix, scratch[0][:0])
	outcomePath := scanner.scanPath(receiptOutcomePathPrefix, scratch[1][:0])
	suffix := scanner.unread
	if scanner.hasFailed || networkID != trust.NetworkID() || len(suffix) > maxCachedSuffixBytes {
		return trust.parseAndVerifyReceipt(content)
	}

	batch, err := trust.batches.getOrVerify(suffix, len(suffix), func() (*VerifiedBatch, error) {
		// A suffix with any member outside ReceiptBatch fails here, so it cannot contradict a prefix.
		var batch ReceiptBatch
		if !scanner.skip(",") {
			return nil, ErrInvalid
		}
		if err := UnmarshalStrict(append([]byte{'{'}, scanner.unread...), &batch); err != nil {
			return nil, err
		}
		index, count := uint64(receipt.Position-batch.Header.FirstPosition), uint64(batch.Header.TransactionCount)
		outcomesRoot, err := merkle.ComputeRootFromPath(receipt.Outcome.Hash(), index, count, outcomePath)
		if err != nil {
			return nil, err
		}
		return batch.verifyBatch(trust, outcomesRoot)
	})
	if err != nil || receipt.verifyLocation(&batch.Header, transactionPath) != nil ||
		batch.Header.VerifyOutcome(receipt.Position, &receipt.Outcome, outcomePath, batch.Result.OutcomesRoot) != nil {
		// The general path accepts other member orders and produces the error message.
		return trust.parseAndVerifyReceipt(content)
	}
	receipt.VerifiedBatch = batch
	return receipt, nil
}

func (trust *Trust) parseAndVerifyReceipt(content []byte) (VerifiedReceipt, error) {
	receipt, err := ParseDocument[Receipt](content)
	if err != nil {
		return VerifiedReceipt{}, err
	}
	return receipt.Verify(trust)
}

// receiptScanner matches the exact text that ReceiptBuilder.Append writes.
type receiptScanner struct {
	unread    []byte
	hasFailed bool
}

// skip consumes literal if it is next.
func (scanner *receiptScanner) skip(literal string) bool {
	if len(scanner.unread) < len(literal) || string(scanner.unread[:len(literal)]) != literal {
		return false
	}
	scanner.unread = scanner.unread[len(literal):]
	return true
}

func (scanner *receiptScanner) require(condition bool) {
	if !condition {
		scanner.unread, scanner.hasFailed = nil, true
	}
}

func (scanner *receiptScanner) scanHash(prefix string) (hash Hash) {
	const digitCount = 2 * merkle.HashSize
	scanner.require(scanner.skip(prefix) && scanner.skip(`"`) && len(scanner.unread) > digitCount &&
		scanner.unread[digitCount] == '"' && merkle.DecodeHex(hash[:], scanner.unread[:digitCount]) == nil)
	if !scanner.hasFailed {
		scanner.unread = scanner.unread[digitCount+1:]
	}
	return hash
}

func (scanner *receiptScanner) scanNumber(prefix string) (value uint64) {
	const maxDigitCount = 19 // Cannot overflow a uint64.
	scanner.require(scanner.skip(prefix))
	length := 0
	for ; length < len(scanner.unread) && scanner.unread[length]-'0' <= 9; length++ {
		value = value*10 + uint64(scanner.unread[length]-'0')
	}
	isCanonical := length == 1 || length > 1 && length <= maxDigitCount && scanner.unread[0] != '0'
	scanner.unread = scanner.unread[length:]
	scanner.require(isCanonical)
	return value
}

// scanPath appends the hashes of an optional array member to path.
func (scanner *receiptScanner) scanPath(prefix string, path []Hash) []Hash {
	if !scanner.skip(prefix) {
		return path
	}
	for hasNext := true; hasNext; hasNext = len(path) < cap(path) && scanner.skip(",") {
		path = append(path, scanner.scanHash(""))
	}
	scanner.require(scanner.skip("]"))
	return path
}
