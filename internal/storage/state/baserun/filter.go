package baserun

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"sort"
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

	// missesBeforeLoad is the number of pages that are read in vain before their pack is loaded, and
	// missesBeforeUrgentLoad that number on a filling disk.
	missesBeforeLoad, missesBeforeUrgentLoad = 8, 256
	// A pack is in use for maxIdleSwitches changes of the list of runs after its last lookup or its loading.
	maxIdleSwitches = 16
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

// The disk is filling from maxLoadUrgency of the archive on. Packs that only misses have asked for are evicted from EvictionUrgency on.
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
	// useEnd is the Storage.switchCount from which the pack is no longer in use.
	useEnd    atomic.Uint64
	loadMutex sync.Mutex
}

// RecordSwitch counts a change of the list of runs. Packs age by that count, so an idle node keeps the same ones in use.
func (storage *Storage) RecordSwitch() { storage.switchCount.Add(1) }

func (pack *filterPack) recordUse() {
	if end := pack.run.storage.switchCount.Load() + maxIdleSwitches; pack.useEnd.Load() != end {
		pack.useEnd.Store(end)
	}
}

func (pack *filterPack) isInUse() bool {
	return pack.useEnd.Load() > pack.run.storage.switchCount.Load()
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
	pack.recordUse()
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

// recordMiss counts a read that the pack might have saved. After a failed load, the count starts again.
func (pack *filterPack) recordMiss() {
	storage := pack.run.storage
	if pack.loaded.Load() != nil {
		return
	}
	count, urgency := pack.missCount.Add(1), storage.Archive.GetUrgency()
	if count == missesBeforeLoad && urgency < maxLoadUrgency || count%missesBeforeUrgentLoad == 0 && urgency < 1 {
		storage.startBackgroundWork(func() {
			storage.loadSlots <- struct{}{}
			defer func() { <-storage.loadSlots }()
			_ = pack.load(storage.lifetime) // Lookups read the pages instead.
			pack.missCount.Store(0)
		})
	}
}

// packRange is the part of a section whose filters are in one pack. Both bounds are inclusive, and may be mapped memory.
type packRange struct {
	*filterPack
	lower, upper []byte
}

func (section *Section) listPackRanges() (ranges []packRange) {
	for page := 0; page < len(section.pages) && section.Filtering != Unfiltered; {
		next := packRange{section.getPack(page), section.getFirstKey(page), section.lastKey}
		if page += pagesPerPack - (section.firstFilter+page)%pagesPerPack; page < len(section.pages) {
			next.upper = section.getFirstKey(page)
		}
		ranges = append(ranges, next)
	}
	return ranges
}

func (index *Index) listPacks() (packs []*filterPack) {
	for _, section := range index.sections {
		for _, part := range section.listPackRanges() {
			packs = append(packs, part.filterPack)
		}
	}
	return packs
}

// IsSearchedEverywhere reports whether most filters of the index are in use.
func (index *Index) IsSearchedEverywhere() bool {
	packs := index.listPacks()
	count := len(packs)
	return 2*len(slices.DeleteFunc(packs, (*filterPack).isInUse)) < count
}

// listInheritedPacks returns the packs of section whose keys overlap a pack of previous that is in use.
func (section *Section) listInheritedPacks(previous *Index) (packs []*filterPack) {
	ranges := section.listPackRanges()
	isInherited := make([]bool, len(ranges))
	for _, replaced := range previous.sections {
		for _, used := range replaced.listPackRanges() {
			if !used.isInUse() {
				continue
			}
			ordinal := sort.Search(len(ranges), func(ordinal int) bool { return bytes.Compare(ranges[ordinal].upper, used.lower) >= 0 })
			for ; ordinal < len(ranges) && bytes.Compare(ranges[ordinal].lower, used.upper) <= 0; ordinal++ {
				isInherited[ordinal] = true
			}
		}
	}
	runtime.KeepAlive(previous)
	for ordinal, part := range ranges {
		if isInherited[ordinal] {
			packs = append(packs, part.filterPack)
		}
	}
	return packs
}

// LoadFilters precedes a switch from previous, which may be nil, to runs that include those of index. It makes the filters
// of new bases local, and of the others those in the key ranges where lookups have been. It waits out outages of the archive.
func (index *Index) LoadFilters(ctx context.Context, previous *Index) error {
	var packs []*filterPack
	for _, section := range index.sections {
		if previous == nil || section.run.FirstBase > previous.sections[len(previous.sections)-1].run.LastBase {
			packs = append(packs, (&Index{sections: []*Section{section}}).listPacks()...)
		} else {
			packs = append(packs, section.listInheritedPacks(previous)...)
		}
	}
	return loadPacks(ctx, packs)
}

func loadPacks(ctx context.Context, packs []*filterPack) error {
	loads, ctx := errgroup.WithContext(ctx)
	for _, pack := range packs {
		loadSlots := pack.run.storage.loadSlots
		select {
		case loadSlots <- struct{}{}:
		case <-ctx.Done(): // During an outage, background loads hold their slots until the Storage closes.
			return cmp.Or(loads.Wait(), ctx.Err())
		}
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

// StartLoadingFilters loads the packs that are in use, in the background. After a failure, lookups read the pages instead.
func (index *Index) StartLoadingFilters() {
	storage := index.sections[0].run.storage
	packs := slices.DeleteFunc(index.listPacks(), func(pack *filterPack) bool { return !pack.isInUse() })
	storage.startBackgroundWork(func() { _ = loadPacks(storage.lifetime, packs) })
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
