package baserun

import (
	"bytes"
	"crypto/sha256"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/offheap"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// Run is an open run. It is safe for concurrent use, and needs no closing. Code that reads its mapped memory must keep it reachable.
type Run struct {
	keyrun.BaseRun
	// Sections is in the order of the format.
	Sections []*Section
	// ByteCount is the size of its leaves and filters.
	ByteCount uint64

	storage *Storage
	// pages and fragments have an element for each page of each section, and are in regions.
	pages     []pageLocation
	fragments []keyFragment
	directory []byte
	regions   [3]*offheap.Region

	leafObjects []*leafObject
	packs       []*filterPack
	isRetired   atomic.Bool
}

type pageLocation struct {
	// recordOffset is in Run.directory. The filter's offsets are in its pack.
	recordOffset           uint64
	filterStart, filterEnd uint32
}

type storedObject struct {
	archive.Object
	frameCount int
	// descriptor is set for leaves and filters.
	descriptor *keyrun.BaseRun
	repair     struct {
		sync.Mutex
		// err is the result of the attempt that ended at attemptTime. damageTime precedes the first of consecutive failures.
		damageTime, attemptTime time.Time
		err                     error
		isDeleted               bool
	}
}

type leafObject struct {
	storedObject
	firstPage int
}

// Section is one section of a Run.
type Section struct {
	keyrun.BaseSection
	Filtering Filtering

	run               *Run
	firstKey, lastKey []byte
	maxVersion        uint64
	// firstPage counts the pages of the earlier sections, and firstFilter those of them with filters.
	firstPage, firstFilter int
	pages                  []pageLocation
	// fragments has a part of the first key of each page but the first.
	fragments []keyFragment
	// localPages is nil unless Run.LoadPages has selected the section.
	localPages [][]byte

	getUpperTree func() *merkle.Tree
}

func countPages(section *keyrun.BaseSection) uint64 {
	return section.LeafCount/leavesPerPage + min(section.LeafCount%leavesPerPage, 1)
}

// FindSection returns nil if the run lacks the section.
func (run *Run) FindSection(id keyrun.BaseSectionID) *Section {
	if index, found := slices.BinarySearchFunc(run.Sections, id, (*Section).Compare); found {
		return run.Sections[index]
	}
	return nil
}

func (run *Run) describeSections() []keyrun.BaseSection {
	sections := make([]keyrun.BaseSection, len(run.Sections))
	for index, section := range run.Sections {
		sections[index] = section.BaseSection
	}
	return sections
}

// readRecord returns the record of one of the run's pages, without its first key.
func (run *Run) readRecord(page int) pageRecord {
	reader := canon.NewReader(run.directory[run.pages[page].recordOffset:])
	record := readPageRecord(&reader)
	record.firstKey = nil
	runtime.KeepAlive(run)
	return record
}

// findFilteredPage converts the number of a page among the filtered ones to that among all.
func (run *Run) findFilteredPage(filter int) int {
	section := run.Sections[sort.Search(len(run.Sections), func(index int) bool { return run.Sections[index].firstFilter > filter })-1]
	return section.firstPage + filter - section.firstFilter
}

// getFirstKey returns mapped memory.
func (section *Section) getFirstKey(page int) []byte {
	reader := canon.NewReader(section.run.directory[section.pages[page].recordOffset:])
	return reader.ReadBytes()
}

// mayOverlap is false only if the section has no key in [lower, upper). A nil upper is unbounded.
func (section *Section) mayOverlap(lower, upper []byte) bool {
	return bytes.Compare(section.lastKey, lower) >= 0 && (upper == nil || bytes.Compare(section.firstKey, upper) < 0)
}

func (section *Section) getPack(page int) *filterPack {
	return section.run.packs[(section.firstFilter+page)/pagesPerPack]
}

// getFilter returns nil if the page's filter is not local. Otherwise the caller must keep region reachable.
func (section *Section) getFilter(page int) (filter []byte, region *offheap.Region) {
	if region = section.getPack(page).loaded.Load(); region == nil {
		return nil, nil
	}
	filter = region.Bytes[section.pages[page].filterStart:section.pages[page].filterEnd]
	runtime.KeepAlive(section)
	return filter, region
}

// locatePage returns the object and frame that hold a page of the section.
func (section *Section) locatePage(page int) (object *leafObject, frame int) {
	objects, number := section.run.leafObjects, section.firstPage+page
	object = objects[sort.Search(len(objects), func(index int) bool { return objects[index].firstPage > number })-1]
	return object, number - object.firstPage
}

// readPage returns the verified content of a page, which is immutable.
func (section *Section) readPage(page int) ([]byte, error) {
	if section.localPages != nil {
		return section.localPages[page], nil
	}
	storage := section.run.storage
	object, frame := section.locatePage(page)
	if content, found := storage.Archive.GetCachedFrame(object.Name, frame); found {
		return content, nil
	}
	startTime := time.Now()
	content, err := storage.readFrame(&object.storedObject, frame)
	if storage.OnRead != nil {
		storage.OnRead(time.Since(startTime))
	}
	return content, err
}

// prefetchPages starts to cache the pages [first, end), as far as they exist and are in one object.
func (section *Section) prefetchPages(first, end int) {
	if first, end = max(first, 0), min(end, len(section.pages)); first < end && section.localPages == nil {
		object, frame := section.locatePage(first)
		section.run.storage.Archive.PrefetchFrames(&object.Object, frame, min(end-first, object.frameCount-frame))
	}
}

// newRun verifies directory, which is the concatenated directories of sections and lies in region.
func (storage *Storage) newRun(descriptor keyrun.BaseRun, sections []keyrun.BaseSection, directory []byte, region *offheap.Region) (_ *Run, err error) {
	run := &Run{BaseRun: descriptor, storage: storage, directory: directory}
	defer runtime.KeepAlive(region)
	if err := verifyDirectories(descriptor.Span, sections, directory); err != nil {
		return nil, err
	}
	pageCount := 0
	for index := range sections {
		pageCount += int(countPages(&sections[index]))
	}
	if run.pages, run.regions[0], err = offheap.Allocate[pageLocation](pageCount); err != nil {
		return nil, err
	}
	if run.fragments, run.regions[1], err = offheap.Allocate[keyFragment](pageCount); err != nil {
		return nil, err
	}
	run.regions[2] = region
	loader := runLoader{run: run}
	for _, section := range sections {
		if err := loader.addSection(section); err != nil {
			return nil, newCorruptionError(run.Span, "directory of %+v: %v", section.BaseSectionID, err)
		}
	}
	loader.finishLeafObject()
	loader.finishPack()
	return run, nil
}

func verifyDirectories(span keyrun.Span, sections []keyrun.BaseSection, directory []byte) error {
	for index := range sections {
		section := &sections[index]
		if section.DirectoryLength > uint64(len(directory)) || section.LeafCount == 0 || countPages(section) > section.DirectoryLength {
			return newCorruptionError(span, "the directory of %+v is truncated", section.BaseSectionID)
		} else if actual := proof.Hash(sha256.Sum256(directory[:section.DirectoryLength])); actual != section.DirectoryHash {
			return newCorruptionError(span, "expected directory hash %s for %+v, actual %s", section.DirectoryHash, section.BaseSectionID, actual)
		}
		directory = directory[section.DirectoryLength:]
	}
	return nil
}

// runLoader derives a run's tables from its directory. It divides the pages among objects as Writer does.
type runLoader struct {
	run                       *Run
	offset                    uint64
	pageCount, filterCount    int
	leafHashes, filterHashes  []byte
	leafBytes, packByteLength uint64
}

func (loader *runLoader) addSection(described keyrun.BaseSection) error {
	run, pageCount := loader.run, int(countPages(&described))
	section := &Section{
		BaseSection: described, run: run, firstPage: loader.pageCount, firstFilter: loader.filterCount,
		pages: run.pages[loader.pageCount:][:pageCount], fragments: run.fragments[loader.pageCount:][:pageCount],
	}
	section.getUpperTree = sync.OnceValue(section.buildUpperTree)
	reader := canon.NewReader(run.directory[loader.offset:][:described.DirectoryLength])
	for page := range section.pages {
		section.pages[page].recordOffset = loader.offset + uint64(reader.Offset())
		record := readPageRecord(&reader)
		if record.filterBlockCount > maxFrameBytes/filterBlockBytes {
			reader.Failf("a filter has %d blocks", record.filterBlockCount)
		}
		section.maxVersion = max(section.maxVersion, record.maxVersion)
		loader.addPage(&section.pages[page], &record)
	}
	section.lastKey, section.Filtering = bytes.Clone(reader.ReadBytes()), Filtering(reader.ReadUvarint32())
	if filterCount := loader.filterCount - section.firstFilter; filterCount != pageCount*int(min(section.Filtering, 1)) {
		reader.Failf("%d of %d pages have filters", filterCount, pageCount)
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	section.firstKey = bytes.Clone(section.getFirstKey(0))
	section.fillFragments(0, pageCount, section.firstKey, section.lastKey)
	run.Sections, loader.offset = append(run.Sections, section), loader.offset+described.DirectoryLength
	return nil
}

func (loader *runLoader) addPage(location *pageLocation, record *pageRecord) {
	loader.run.ByteCount += record.length + record.filterBlockCount*filterBlockBytes
	loader.pageCount, loader.leafBytes, loader.leafHashes = loader.pageCount+1, loader.leafBytes+record.length, append(loader.leafHashes, record.root[:]...)
	if loader.leafBytes >= leafObjectBytes {
		loader.finishLeafObject()
	}
	if record.filterBlockCount == 0 {
		return
	}
	location.filterStart = uint32(loader.packByteLength)
	loader.filterCount, loader.packByteLength = loader.filterCount+1, loader.packByteLength+record.filterBlockCount*filterBlockBytes
	location.filterEnd, loader.filterHashes = uint32(loader.packByteLength), append(loader.filterHashes, record.filterHash[:]...)
	if loader.filterCount%pagesPerPack == 0 {
		loader.finishPack()
	}
}

func (loader *runLoader) finishLeafObject() {
	run, frameCount := loader.run, len(loader.leafHashes)/merkle.HashSize
	if frameCount == 0 {
		return
	}
	firstPage := loader.pageCount - frameCount
	object := archive.Object{
		Name: newObjectName(leafObjectKind, run.Span, len(run.leafObjects), loader.leafHashes), MaxFrameBytes: maxFrameBytes,
		VerifyFrame: func(frame int, content []byte) error {
			return verifyPage(content, run.readRecord(firstPage+frame).root)
		},
	}
	run.leafObjects = append(run.leafObjects, &leafObject{storedObject{Object: object, frameCount: frameCount, descriptor: &run.BaseRun}, firstPage})
	loader.leafHashes, loader.leafBytes = loader.leafHashes[:0], 0
}

func (loader *runLoader) finishPack() {
	run, frameCount := loader.run, len(loader.filterHashes)/merkle.HashSize
	if frameCount == 0 {
		return
	}
	pack := &filterPack{run: run, ordinal: len(run.packs)}
	pack.frameCount, pack.descriptor, pack.Object = frameCount, &run.BaseRun, archive.Object{
		Name: newObjectName(filterObjectKind, run.Span, pack.ordinal, loader.filterHashes), MaxFrameBytes: maxFrameBytes, VerifyFrame: pack.verifyFilter,
	}
	run.packs, loader.filterHashes, loader.packByteLength = append(run.packs, pack), loader.filterHashes[:0], 0
}
