package verifier

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	signatureFileName = "countersignatures"
	// An entry is an encoded countersignature, padded with zeros, and a checksum.
	signatureEntrySize = 232
	// maxUnsyncedSignatures bounds the entries that a power loss can tear.
	maxUnsyncedSignatures = 256
)

var signatureFormat = durable.Format{Name: "vinterdb countersignatures", Version: 1}

// signatureLog holds all of this verifier's countersignatures, in height order. One goroutine writes.
// Readers see an entry only after syncEntries, so nothing is published before it is durable.
type signatureLog struct {
	entries   *durable.Array
	published atomic.Pointer[publishedSignatures]
	// failure is the error of a failed read of a published entry.
	failure atomic.Pointer[error]
}

type publishedSignatures struct {
	count  uint64
	newest proof.Countersignature
}

// openSignatureLog discards the entries from the first torn one onward. They were never published.
func openSignatureLog(fileSystem vfs.FS, path string) (*signatureLog, error) {
	entries, err := durable.OpenArray(fileSystem, path, signatureFormat, signatureEntrySize)
	if err != nil {
		return nil, err
	}
	log := &signatureLog{entries: entries}
	intactCount := entries.Count()
	for index := intactCount; index > 0 && intactCount-index < maxUnsyncedSignatures && err == nil; index-- {
		if _, err = log.readEntry(index - 1); errors.Is(err, durable.ErrCorrupt) {
			intactCount, err = index-1, nil
		}
	}
	if err = errors.Join(err, entries.Truncate(intactCount)); err == nil {
		err = entries.RewriteFrom(intactCount - min(intactCount, maxUnsyncedSignatures))
	}
	if err == nil {
		err = log.syncEntries()
	}
	if err != nil {
		return nil, errors.Join(err, entries.Close())
	}
	return log, nil
}

func (log *signatureLog) close() error { return log.entries.Close() }

func (log *signatureLog) readEntry(index uint64) (proof.Countersignature, error) {
	entry := make([]byte, signatureEntrySize)
	err := log.entries.Read(index, entry)
	if err == nil {
		_, err = durable.VerifyChecksum(entry)
	}
	if err != nil {
		return proof.Countersignature{}, fmt.Errorf("read %s at index=%d: %w", signatureFileName, index, err)
	}
	reader := canon.NewReader(entry)
	signature := proof.ReadCountersignature(&reader)
	return signature, reader.Err()
}

func (log *signatureLog) appendEntry(signature proof.Countersignature) error {
	entry := make([]byte, signatureEntrySize-durable.ChecksumSize, signatureEntrySize)
	copy(entry, signature.Append(nil))
	return log.entries.Append(durable.AppendChecksum(entry, 0))
}

func (log *signatureLog) countUnsynced() uint64 {
	return log.entries.Count() - log.published.Load().count
}

// syncEntries makes the appended entries durable and then visible.
func (log *signatureLog) syncEntries() (err error) {
	published := publishedSignatures{count: log.entries.Count()}
	if err = log.entries.Sync(); err == nil && published.count > 0 {
		published.newest, err = log.readEntry(published.count - 1)
	}
	if err == nil {
		log.published.Store(&published)
	}
	return err
}

// getNewest returns the zero value if the log is empty.
func (log *signatureLog) getNewest() proof.Countersignature { return log.published.Load().newest }

// readFrom returns up to limit entries, starting with the first whose LastHeight is at least height.
func (log *signatureLog) readFrom(height proof.Height, limit int) (signatures []proof.Countersignature, err error) {
	defer func() {
		if err != nil {
			log.failure.Store(new(err))
		}
	}()
	count := log.published.Load().count
	lower, upper := uint64(0), count
	// Most requests are for recent entries, which are in memory, so the first probe is near the end.
	for index := count - min(count, 64); lower < upper; index = lower + (upper-lower)/2 {
		signature, err := log.readEntry(index)
		switch {
		case err != nil:
			return nil, err
		case signature.LastHeight < height:
			lower = index + 1
		default:
			upper = index
		}
	}
	for index := lower; index < count && len(signatures) < limit; index++ {
		signature, err := log.readEntry(index)
		if err != nil {
			return nil, err
		}
		signatures = append(signatures, signature)
	}
	return signatures, nil
}

// getFailure returns the error that stops the verifier once a published entry is unreadable.
func (log *signatureLog) getFailure() error {
	if err := log.failure.Load(); err != nil {
		return fmt.Errorf("%w; remove that file, and the verifier signs the same statements again", *err)
	}
	return nil
}

// findCovering returns the entry whose interval contains height.
func (log *signatureLog) findCovering(height proof.Height) (signature proof.Countersignature, found bool, err error) {
	signatures, err := log.readFrom(height, 1)
	if len(signatures) == 0 || signatures[0].FirstHeight > height {
		return signature, false, err
	}
	return signatures[0], true, nil
}

// abandonSignatures moves the entries that depend on batches above commonHeight from the closed log
// at path to a JSON file in directory. That includes an interval that ends at commonHeight, because
// the next header takes part in deciding where an interval ends.
func abandonSignatures(fileSystem vfs.FS, path, directory string, commonHeight proof.Height) error {
	entries, err := durable.OpenArray(fileSystem, path, signatureFormat, signatureEntrySize)
	if err != nil {
		return err
	}
	defer entries.Close()
	log, keptCount := &signatureLog{entries: entries}, entries.Count()
	var abandoned []proof.Countersignature
	for ; keptCount > 0; keptCount-- {
		signature, err := log.readEntry(keptCount - 1)
		if errors.Is(err, durable.ErrCorrupt) {
			continue
		}
		if err != nil {
			return err
		}
		if signature.LastHeight < commonHeight {
			break
		}
		abandoned = append(abandoned, signature)
	}
	if len(abandoned) > 0 {
		name := fmt.Sprintf("countersignatures-height%d-%.8s.json", abandoned[0].LastHeight, abandoned[0].LogRoot.String())
		slices.Reverse(abandoned)
		content, err := json.Marshal(map[string]any{"version": signatureFormat.Version, "countersignatures": abandoned})
		if err == nil {
			err = durable.WriteFile(fileSystem, fileSystem.PathJoin(directory, name), content)
		}
		if err != nil {
			return err
		}
	}
	// The file cannot shrink, so the entries are zeroed, which the next open treats as a torn tail.
	for index := entries.Count(); index > keptCount; index-- {
		if err := entries.Overwrite(index-1, make([]byte, signatureEntrySize)); err != nil {
			return err
		}
	}
	return entries.Sync()
}
