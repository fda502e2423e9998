package ledger

import (
	"bytes"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/recent"
	"github.com/vinterhall/vinterdb/proof"
)

// UnavailableError names the sealed batch that a read needed during an outage of the archive.
type UnavailableError struct {
	Height proof.Height
	Cause  error
}

func (err *UnavailableError) Error() string {
	return fmt.Sprintf("read ledger at height=%d: %v", err.Height, err.Cause)
}

func (err *UnavailableError) Unwrap() error { return err.Cause }

// fallbackRecords holds the records of AddFallbackRecord. Their beginnings are also cached apart, so that the headers of a
// group of large batches fit.
type fallbackRecords struct{ records, prefixes recent.Cache[proof.Height] }

// AddFallbackRecord lets the next reads of a sealed batch succeed without the archive. The caller must have verified batch.
func (ledger *batchReader) AddFallbackRecord(batch *proof.Batch) {
	record := durable.AppendRecord(nil, []byte{byte(recordBatch)}, batch.Encoded)
	ledger.fallbackRecords.records.Put(batch.Header.Height, record)
	ledger.fallbackRecords.prefixes.Put(batch.Header.Height, bytes.Clone(record[:min(len(record), recordOverhead+proof.MaxHeaderBytes)]))
}

// getFallbackRecord returns the first length bytes of a record, or else an *UnavailableError with cause.
func (ledger *batchReader) getFallbackRecord(height proof.Height, length int, cause error) ([]byte, error) {
	record, _ := ledger.fallbackRecords.prefixes.Get(height)
	if len(record) < length {
		record, _ = ledger.fallbackRecords.records.Get(height)
	}
	if len(record) < length {
		return nil, &UnavailableError{height, cause}
	}
	return record[:length], nil
}
