package bench

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	positionsPerBucket = 1 << 14
	// lagSampleInterval is the minimum time between two heights whose countersignature lag is measured.
	lagSampleInterval = 5 * time.Millisecond
	outcomeCommitted  = string(proof.StatusCommitted)
)

// receiptBucket summarizes the receipts of positionsPerBucket consecutive positions.
type receiptBucket struct {
	acknowledged [positionsPerBucket / 64]uint64
	summary      rowSummary
}

func (b *receiptBucket) isAcknowledged(position proof.Position) bool {
	return b.acknowledged[position%positionsPerBucket/64]&(1<<(position%64)) != 0
}

// heightSample is the time at which the first receipt of a height reached a client.
type heightSample struct {
	height      proof.Height
	receiptTime time.Duration
}

// receiptLog keeps one bit and a share of a hash sum for every receipt, to compare all of them with
// the ledger, and a uniform sample of whole receipts, to verify their proofs after the run.
// It is safe for concurrent use.
type receiptLog struct {
	trust       *proof.Trust
	sampleSize  int
	verifiesAll bool

	mutex         sync.Mutex
	receiptCount  int64
	buckets       map[proof.Position]*receiptBucket // by first position
	sample        [][]byte
	heightSamples []heightSample
	lastHeight    proof.Height
	lastPosition  proof.Position
}

func newReceiptLog(trust *proof.Trust, options Options) *receiptLog {
	return &receiptLog{
		trust: trust, sampleSize: options.ReceiptSampleSize, verifiesAll: options.VerifyAllReceipts,
		buckets: map[proof.Position]*receiptBucket{},
	}
}

func (l *receiptLog) getBucket(firstPosition proof.Position) *receiptBucket {
	bucket := l.buckets[firstPosition]
	if bucket == nil {
		bucket = &receiptBucket{}
		l.buckets[firstPosition] = bucket
	}
	return bucket
}

// findReceiptField returns the unquoted scalar after the first occurrence of key.
func findReceiptField(receipt []byte, key string) []byte {
	_, value, _ := bytes.Cut(receipt, []byte(key))
	return bytes.Trim(value[:max(0, bytes.IndexAny(value, ",}"))], " \"")
}

func hashLedgerEntry(position, height uint64, transactionHash, outcome []byte) uint64 {
	return mixHash(mixHash(mixHash(position, height), xxhash.Sum64(transactionHash)), xxhash.Sum64(outcome))
}

// addReceipt records the receipt of an acknowledged commit and returns its position.
func (l *receiptLog) addReceipt(receipt []byte, now time.Duration, random *rand.Rand) (proof.Position, error) {
	rawPosition, positionErr := strconv.ParseUint(string(findReceiptField(receipt, `"position":`)), 10, 64)
	rawHeight, heightErr := strconv.ParseUint(string(findReceiptField(receipt, `"height":`)), 10, 64)
	outcome := findReceiptField(receipt, `"outcome":`)
	if positionErr != nil || heightErr != nil || string(outcome) != outcomeCommitted {
		return 0, fmt.Errorf("expected the receipt of a committed transaction, actual %.300q", receipt)
	}
	if l.verifiesAll {
		if _, err := l.trust.VerifyReceipt(receipt); err != nil {
			return 0, err
		}
	}
	hash := hashLedgerEntry(rawPosition, rawHeight, findReceiptField(receipt, `"transaction_hash":`), outcome)
	position, height := proof.Position(rawPosition), proof.Height(rawHeight)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	bucket := l.getBucket(position - position%positionsPerBucket)
	if bucket.isAcknowledged(position) {
		return 0, fmt.Errorf("two commits got a receipt for position=%d", position)
	}
	bucket.acknowledged[position%positionsPerBucket/64] |= 1 << (position % 64)
	bucket.summary.add(rowSummary{1, hash})

	l.receiptCount++
	if len(l.sample) < l.sampleSize {
		l.sample = append(l.sample, bytes.Clone(receipt))
	} else if index := random.Int64N(l.receiptCount); index < int64(l.sampleSize) {
		l.sample[index] = append(l.sample[index][:0], receipt...)
	}
	isSampleDue := len(l.heightSamples) == 0 || now-l.heightSamples[len(l.heightSamples)-1].receiptTime >= lagSampleInterval
	if height > l.lastHeight && isSampleDue {
		l.heightSamples = append(l.heightSamples, heightSample{height, now})
	}
	l.lastHeight, l.lastPosition = max(l.lastHeight, height), max(l.lastPosition, position)
	return position, nil
}

// getHeightSamples returns the samples so far, in ascending order. They are never modified.
func (l *receiptLog) getHeightSamples() []heightSample {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.heightSamples
}
