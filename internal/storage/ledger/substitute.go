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

// substitutes holds the records of AddSubstitute. Their beginnings are also cached apart, so that the headers of a
// group of large batches fit.
type substitutes struct{ records, prefixes recent.Cache[proof.Height] }

// AddSubstitute lets the next reads of a sealed batch succeed without the archive. The caller must have verified batch.
func (ledger *batchReader) AddSubstitute(batch *proof.Batch) {
	record := durable.AppendRecord(nil, []byte{byte(recordBatch)}, batch.Encoded)
	ledger.substitutes.records.Put(batch.Header.Height, record)
	ledger.substitutes.prefixes.Put(batch.Header.Height, bytes.Clone(record[:min(len(record), recordOverhead+proof.MaxHeaderBytes)]))
}

// getSubstitute returns the first length bytes of a record, or else an *UnavailableError with cause.
func (ledger *batchReader) getSubstitute(height proof.Height, length int, cause error) ([]byte, error) {
	record, _ := ledger.substitutes.prefixes.Get(height)
	if len(record) < length {
		record, _ = ledger.substitutes.records.Get(height)
	}
	if len(record) < length {
		return nil, &UnavailableError{height, cause}
	}
	return record[:length], nil
}
