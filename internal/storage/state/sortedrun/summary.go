package sortedrun

import (
	"bytes"
	"fmt"

	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	maxBoundLength = 32
	// maxLevelCount allows minBlockEntryCount to the power of 32 entries.
	maxLevelCount = 32
)

// Summary describes a run. It is needed to read the run, and is stored outside it.
type Summary struct {
	// Length is the number of bytes. EntryCount includes RemovedCount.
	Length, EntryCount, RemovedCount uint64
	MaxVersion                       uint64

	rootLength uint64
	levelCount int
	// firstPrefix and lastPrefix are results of cutBound.
	firstPrefix, lastPrefix []byte
}

func cutBound(key []byte) []byte { return key[:min(len(key), maxBoundLength)] }

// isBelow is true only if all keys of the run are below key.
func (summary *Summary) isBelow(key []byte) bool {
	return bytes.Compare(summary.lastPrefix, cutBound(key)) < 0
}

// MayOverlap is false only if the run has no key in [lower, upper). A nil upper is unbounded.
func (summary *Summary) MayOverlap(lower, upper []byte) bool {
	return summary.EntryCount > 0 && !summary.isBelow(lower) && (upper == nil || bytes.Compare(summary.firstPrefix, upper) < 0)
}

// AppendSummary appends the encoding of summary.
func AppendSummary(buffer []byte, summary *Summary) []byte {
	for _, number := range [...]uint64{summary.Length, summary.EntryCount, summary.RemovedCount, summary.MaxVersion, summary.rootLength, uint64(summary.levelCount)} {
		buffer = canon.AppendUvarint(buffer, number)
	}
	return canon.AppendBytes(canon.AppendBytes(buffer, summary.firstPrefix), summary.lastPrefix)
}

// ReadSummary is the inverse of AppendSummary.
func ReadSummary(reader *canon.Reader) (Summary, error) {
	summary := Summary{
		Length: reader.ReadUvarint(), EntryCount: reader.ReadUvarint(), RemovedCount: reader.ReadUvarint(), MaxVersion: reader.ReadUvarint(),
		rootLength: reader.ReadUvarint(), levelCount: int(min(reader.ReadUvarint(), maxLevelCount+1)),
		firstPrefix: bytes.Clone(reader.ReadBytes()), lastPrefix: bytes.Clone(reader.ReadBytes()),
	}
	if summary.rootLength > summary.Length || summary.levelCount > maxLevelCount || (summary.levelCount == 0) != (summary.EntryCount == 0) {
		return Summary{}, fmt.Errorf("%w: run summary %+v", canon.ErrMalformed, summary)
	}
	return summary, reader.Err()
}
