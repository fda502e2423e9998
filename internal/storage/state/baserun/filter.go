package baserun

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/offheap"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The filter of a page is a Bloom filter in which the bits of a key lie in one block. Ten runs have 0.1% false positives together.
const (
	filterBlockBytes = 64
	filterProbeCount = 10
	// The run that starts with base 0 has most keys, so it gets fewer bits for each.
	oldestBitsPerKey, laterBitsPerKey = 18, 24
	probeMultiplier                   = 0x9e3779b97f4a7c15

	// missesBeforeLoad is the number of pages that are read in vain before their pack is loaded.
	missesBeforeLoad = 8
)

// Filtering says which part of its keys the filters of a section hold.
type Filtering uint64

const (
	// Unfiltered is for an index without lookups of absent keys.
	Unfiltered Filtering = iota
	// WholeKeys is for a primary index.
	WholeKeys
)

// FilterValues selects the first valueCount values of each key, or WholeKeys for 0.
func FilterValues(valueCount int) Filtering { return WholeKeys + Filtering(valueCount) }

func (filtering Filtering) cutKey(key []byte) []byte {
	if filtering > WholeKeys {
		if prefix, _, err := table.SplitKey(key, int(filtering-WholeKeys)); err == nil {
			return prefix
		}
	}
	return key
}

// isOneUniqueKey reports whether [lower, upper) is exactly the keys with the filtered prefix lower.
func (filtering Filtering) isOneUniqueKey(lower, upper []byte) bool {
	suffix, hasPrefix := bytes.CutPrefix(upper, lower)
	if filtering <= WholeKeys || !hasPrefix || !bytes.Equal(suffix, table.AppendPrefixEnd(make([]byte, 0, 1))) {
		return false
	}
	_, remainder, err := table.SplitKey(lower, int(filtering-WholeKeys))
	return err == nil && len(remainder) == 0
}

// selectBlock returns a slice, because the nil check of an array pointer would load the block.
func selectBlock(filter []byte, hash uint64) []byte {
	return filter[(hash>>32)*uint64(len(filter)/filterBlockBytes)>>32*filterBlockBytes:][:filterBlockBytes]
}

// buildFilter reuses buffer.
func buildFilter(buffer []byte, hashes []uint64, bitsPerKey int) []byte {
	const blockBits = 8 * filterBlockBytes
	filter := append(buffer[:0], make([]byte, (len(hashes)*bitsPerKey+blockBits-1)/blockBits*filterBlockBytes)...)
	for _, hash := range hashes {
		block := selectBlock(filter, hash)
		for range filterProbeCount {
			hash *= probeMultiplier
			block[hash>>58] |= 1 << (hash >> 55 & 7)
		}
	}
	return filter
}

func excludesHash(block []byte, hash uint64) bool {
	_ = block[filterBlockBytes-1]
	for range filterProbeCount {
		if hash *= probeMultiplier; block[hash>>58]&(1<<(hash>>55&7)) == 0 {
			return true
		}
	}
	return false
}

// Packs that only misses have asked for are loaded below maxLoadUrgency of the archive, and evicted from EvictionUrgency on.
const (
	maxLoadUrgency  = 0.5
	EvictionUrgency = 0.9
)

// filterPack is the filters of pagesPerPack consecutive filtered pages of a run. A node loads only the packs that save it
// reads, and keeps each in a mapped file.
type filterPack struct {
	storedObject
	run     *Run
	ordinal int
	// loaded is nil until the verified filters are local.
	loaded    atomic.Pointer[offheap.Region]
	missCount atomic.Int32
	loadMutex sync.Mutex
}

func (pack *filterPack) getPath() string {
	return pack.run.storage.getPath(pack.run.Span, fmt.Sprintf("%s-%d", filterObjectKind, pack.ordinal))
}

func (pack *filterPack) verifyFilter(frame int, content []byte) error {
	if expected, actual := pack.run.readRecord(pack.run.findFilteredPage(pack.ordinal*pagesPerPack+frame)).filterHash, sha256.Sum256(content); actual != expected {
		return fmt.Errorf("expected filter hash %s, actual %x", expected, actual)
	}
	return nil
}

func (pack *filterPack) verifyRegion(region *offheap.Region) error {
	defer runtime.KeepAlive(region)
	defer runtime.KeepAlive(pack.run)
	for frame := range pack.frameCount {
		page := &pack.run.pages[pack.run.findFilteredPage(pack.ordinal*pagesPerPack+frame)]
		if int(page.filterEnd) > len(region.Bytes) {
			return newCorruptionError(pack.run.Span, "%s is truncated", pack.getPath())
		} else if err := pack.verifyFilter(frame, region.Bytes[page.filterStart:page.filterEnd]); err != nil {
			return newCorruptionError(pack.run.Span, "%s: %v", pack.getPath(), err)
		}
	}
	return nil
}

// openFile loads the pack if it has a file, and deletes a damaged one.
func (pack *filterPack) openFile() error {
	region, err := offheap.MapFile(pack.run.storage.FS, pack.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	} else if pack.verifyRegion(region) != nil {
		return pack.run.storage.FS.Remove(pack.getPath())
	}
	pack.loaded.Store(region)
	return nil
}

func (pack *filterPack) load(ctx context.Context) error {
	pack.loadMutex.Lock()
	defer pack.loadMutex.Unlock()
	if pack.loaded.Load() != nil || pack.run.isRetired.Load() {
		return nil
	}
	storage := pack.run.storage
	var filters []byte
	err := storage.readWithRepair(&pack.storedObject, func() error {
		filters = filters[:0]
		return storage.Archive.ReadFrames(ctx, &pack.Object, 0, pack.frameCount, func(_ int, content []byte) error {
			filters = append(filters, content...)
			return nil
		})
	})
	if err == nil {
		err = durable.WriteFile(storage.FS, pack.getPath(), filters)
	}
	if err != nil {
		return err
	}
	return pack.openFile()
}

// recordMiss counts a read that the pack might have saved. After a failed load, and on a filling disk, the count starts again.
func (pack *filterPack) recordMiss() {
	if storage := pack.run.storage; pack.loaded.Load() == nil && pack.missCount.Add(1) == missesBeforeLoad {
		storage.startBackgroundWork(func() {
			storage.loadSlots <- struct{}{}
			defer func() { <-storage.loadSlots }()
			if storage.Archive.GetUrgency() < maxLoadUrgency {
				_ = pack.load(storage.lifetime) // Lookups read the pages instead.
			}
			pack.missCount.Store(0)
		})
	}
}

func (index *Index) listPacks() (packs []*filterPack) {
	for _, section := range index.sections {
		if section.Filtering != Unfiltered {
			packs = append(packs, section.run.packs[section.firstFilter/pagesPerPack:(section.firstFilter+len(section.pages)-1)/pagesPerPack+1]...)
		}
	}
	return packs
}

// LoadFilters makes all filters of the index local. It waits out outages of the archive.
func (index *Index) LoadFilters(ctx context.Context) error {
	loads, ctx := errgroup.WithContext(ctx)
	for _, pack := range index.listPacks() {
		if ctx.Err() != nil {
			break
		}
		loadSlots := pack.run.storage.loadSlots
		loadSlots <- struct{}{}
		loads.Go(func() error {
			defer func() { <-loadSlots }()
			return retryDuringOutage(ctx, func() error { return pack.load(ctx) })
		})
	}
	return loads.Wait()
}

// EvictFilters deletes the local filters of the indexes in evicted, except those in a pack with filters of kept.
func EvictFilters(evicted, kept []*Index) (err error) {
	isKept := map[*filterPack]bool{}
	for _, index := range kept {
		for _, pack := range index.listPacks() {
			isKept[pack] = true
		}
	}
	for _, index := range evicted {
		for _, pack := range index.listPacks() {
			if !isKept[pack] && pack.loaded.Load() != nil {
				err = errors.Join(err, pack.evict())
			}
		}
	}
	return err
}

func (pack *filterPack) evict() error {
	pack.loadMutex.Lock()
	defer pack.loadMutex.Unlock()
	if pack.loaded.Swap(nil) == nil {
		return nil
	}
	return pack.run.storage.FS.Remove(pack.getPath())
}

// StartLoadingFilters is LoadFilters in the background. After a failure, lookups read the pages instead.
func (index *Index) StartLoadingFilters() {
	storage := index.sections[0].run.storage
	storage.startBackgroundWork(func() { _ = index.LoadFilters(storage.lifetime) })
}

// Retire keeps the run from writing local files, so that they can be deleted. It stays readable.
func (run *Run) Retire() {
	run.isRetired.Store(true)
	for _, pack := range run.packs {
		pack.loadMutex.Lock()
		pack.loaded.Store(nil)
		pack.loadMutex.Unlock()
	}
}
