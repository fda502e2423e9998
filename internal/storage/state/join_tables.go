package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state/bitmap"
	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxJoinRequests bounds the concurrent requests of Join.
const MaxJoinRequests = 8

// Only the segments of a table's last cachedVersionCount versions stay in the page cache. The others would displace the runs.
const cachedVersionCount = 1 << 18

// The indexes of tables with up to maxSmallRowCount rows are loaded together, because each load rewrites the LSM's manifest.
const maxSmallRowCount = 1 << 14

// fetchTables fetches the segments of tables in parallel, and sorts the index entries of each into runs while it arrives.
// It merges the runs of one table into the LSM while it fetches the next, so it starts with the largest.
func (joiner *joiner) fetchTables(tables []*joinedTable, objects *catalog.Catalog) error {
	tasks, ctx := errgroup.WithContext(joiner.ctx)
	fetchSlots, mergeSlots := make(chan struct{}, MaxJoinRequests), make(chan struct{}, MaxJoinRequests)
	var smallMutex sync.Mutex
	smallRunPaths := map[lsm.Space][]string{}
	startMerges := func(joined *joinedTable, runPaths map[lsm.Space][]string) {
		if joined.rowCount <= maxSmallRowCount && len(joined.prefix.Segments) <= 1 {
			smallMutex.Lock()
			defer smallMutex.Unlock()
			maps.Copy(smallRunPaths, runPaths)
			return
		}
		for space, paths := range runPaths {
			tasks.Go(func() error {
				mergeSlots <- struct{}{}
				defer func() { <-mergeSlots }()
				return joiner.loadSpacesOnce(map[lsm.Space][]string{space: paths})
			})
		}
	}
	largestFirst := slices.SortedStableFunc(slices.Values(tables), func(left, right *joinedTable) int { return len(right.prefix.Segments) - len(left.prefix.Segments) })
	for _, joined := range largestFirst {
		var fetchedCount atomic.Int64
		parts := joiner.listParts(joined, objects)
		joiner.findObjects(joined)
		for ordinal := 0; ordinal < len(parts) && ctx.Err() == nil; ordinal++ {
			fetchSlots <- struct{}{}
			tasks.Go(func() error {
				defer func() { <-fetchSlots }()
				if err := parts[ordinal].fetchOnce(); err != nil {
					return err
				}
				if count := fetchedCount.Add(1); count == int64(len(parts)) {
					startMerges(joined, joined.collectParts(parts))
				}
				return nil
			})
		}
	}
	if err := cmp.Or(tasks.Wait(), joiner.ctx.Err()); err != nil || len(smallRunPaths) == 0 {
		return err
	}
	return joiner.loadSpacesOnce(smallRunPaths)
}

// listParts returns one part per segment, and a last one for the versions that came with the plan.
func (joiner *joiner) listParts(joined *joinedTable, objects *catalog.Catalog) []tablePart {
	liveBits := bitmap.Open(joiner.store.newBitmapSource(spaceBitmap, joined.id), bitmap.NewPool(baseBitmapCacheBytes), joined.extent.RecordCount(), joined.bitmapRoot)
	log := recordlog.Open(joiner.store.getVersionLogOptions(joined.id), joined.prefix, joined.extent)
	parts := make([]tablePart, len(joined.prefix.Segments)+1)
	for ordinal := range parts {
		parts[ordinal] = tablePart{joiner: joiner, table: joined, objects: objects, liveBits: liveBits, log: log, ordinal: ordinal}
	}
	return parts
}

// collectParts sets rowCount from the fetched parts, and returns the paths of their runs.
func (joined *joinedTable) collectParts(parts []tablePart) map[lsm.Space][]string {
	runPaths := map[lsm.Space][]string{}
	for _, part := range parts {
		joined.rowCount += part.rowCount
		for number, space := range part.runSpaces {
			runPaths[space] = append(runPaths[space], part.getRunPath(number))
		}
	}
	return runPaths
}

// loadSpacesOnce merges the runs of each space, unless an earlier attempt did, and deletes them.
func (joiner *joiner) loadSpacesOnce(runPaths map[lsm.Space][]string) error {
	spaces := slices.SortedFunc(maps.Keys(runPaths), lsm.CompareSpaces)
	_, err := joiner.runOnce(fmt.Sprintf("spaces-%x", spaces[0]), func() ([]byte, error) {
		return nil, joiner.store.lsm.Load(func(writer *lsm.Writer) (err error) {
			for index := 0; index < len(spaces) && err == nil; index++ {
				err = joiner.mergeRuns(writer, spaces[index], runPaths[spaces[index]])
			}
			return err
		})
	})
	for paths := slices.Concat(slices.Collect(maps.Values(runPaths))...); len(paths) > 0 && err == nil; paths = paths[1:] {
		err = joiner.options.FS.RemoveAll(paths[0])
	}
	return err
}

func (joiner *joiner) mergeRuns(writer *lsm.Writer, space lsm.Space, paths []string) error {
	const entriesPerCheck = 4096
	entryCount := 0
	return sortedrun.MergeFiles(joiner.options.FS, paths, func(entry *sortedrun.Entry) error {
		writer.Put(space, entry)
		entryCount++
		if entryCount%entriesPerCheck != 0 {
			return nil
		}
		return joiner.ctx.Err()
	})
}

var sorterPool = sync.Pool{New: func() any { return new(sortedrun.Sorter) }}

// tablePart is one segment of a joined table, or the versions after the last.
type tablePart struct {
	joiner   *joiner
	table    *joinedTable
	objects  *catalog.Catalog
	liveBits *bitmap.Tree
	log      *recordlog.Log
	ordinal  int

	rowCount  uint64
	runSpaces []lsm.Space // By the number of the run.

	buffers       []spaceBuffer
	bufferedBytes int
	entry         []byte
}

type spaceBuffer struct {
	*sortedrun.Buffer
	kind  spaceKind
	index table.IndexID
}

func (part *tablePart) formatName() string {
	return fmt.Sprintf("table-%d-%d", part.table.id, part.ordinal)
}

func (part *tablePart) getRunPath(number int) string {
	return part.joiner.getProgressPath(fmt.Sprintf("%s-run-%d", part.formatName(), number))
}

// fetchOnce sets rowCount, runSpaces and the table's segment, from an earlier attempt if there was one.
func (part *tablePart) fetchOnce() error {
	encoded, err := part.joiner.runOnce(part.formatName(), func() ([]byte, error) {
		description, err := part.fetchVersions()
		if err == nil {
			err = part.writeRuns()
		}
		description = canon.AppendUvarint(description, part.rowCount)
		for _, space := range part.runSpaces {
			description = append(description, space[:]...)
		}
		return description, err
	})
	if err != nil {
		return err
	}
	reader := canon.NewReader(encoded)
	if segments := part.table.prefix.Segments; part.ordinal < len(part.table.objects) {
		if part.table.objects[part.ordinal], err = coldlog.DecodeDescription(segments[part.ordinal].First, reader.ReadBytes()); err != nil {
			return err
		}
	} else if part.ordinal < len(segments) {
		segments[part.ordinal] = recordlog.ReadSegment(&reader, segments[part.ordinal].First)
	}
	part.rowCount = reader.ReadUvarint()
	part.runSpaces = make([]lsm.Space, reader.Remaining()/len(lsm.Space{}))
	for number := range part.runSpaces {
		reader.ReadInto(part.runSpaces[number][:])
	}
	return reader.Finish()
}

// fetchVersions passes the live versions to addVersion, and returns the description of their segment or object if they have one.
func (part *tablePart) fetchVersions() (description []byte, _ error) {
	prefix := part.log.GetPrefix()
	if part.ordinal == len(prefix.Segments) {
		indexes, err := listSetBits(part.liveBits, prefix.End(), part.table.extent.RecordCount())
		for cursor := part.log.NewCursor(); len(indexes) > 0 && err == nil; indexes = indexes[1:] {
			var payload []byte
			if payload, err = cursor.ReadRecord(indexes[0]); err == nil {
				err = part.addVersion(indexes[0], payload)
			}
		}
		return nil, err
	}
	subtree := prefix.Segments[part.ordinal].Subtree
	indexes, err := listSetBits(part.liveBits, subtree.First, subtree.End())
	if err != nil {
		return nil, err
	}
	if part.ordinal < len(part.table.objects) {
		return part.readObject(coldlog.Subtree(subtree), indexes)
	}
	err = part.joiner.tryPeers(func(peer Peer) error {
		part.discardEntries()
		segment, err := part.joiner.store.fetchSegment(part.table.id, recordlog.Selection{Subtree: subtree, Indexes: indexes, OnRecord: part.addVersion}, peer)
		description = recordlog.AppendSegment(nil, &segment)
		if part.table.extent.RecordCount()-segment.End() > cachedVersionCount {
			fileSystem := part.joiner.options.FS
			durable.EvictFromPageCache(fileSystem, fileSystem.PathJoin(part.joiner.store.getLogDirectory(), segment.FormatFileName(formatLogName(part.table.id))))
		}
		return err
	})
	return description, err
}

func (part *tablePart) discardEntries() {
	part.rowCount, part.runSpaces, part.buffers, part.bufferedBytes = 0, nil, nil, 0
}

func (part *tablePart) addVersion(index uint64, payload []byte) error {
	const maxBufferedBytes = 48 << 20
	if part.joiner.isFromBase {
		return nil
	}
	version, err := proof.DecodeVersion(payload[min(1, len(payload)):])
	if err != nil {
		return err
	}
	if version.IsTombstone {
		part.addEntry(spaceDead, table.PrimaryIndex, version.Key, index)
	} else if err := part.addRow(&version, index); err != nil {
		return err
	}
	if part.bufferedBytes < maxBufferedBytes {
		return nil
	}
	return part.writeRuns()
}

func (part *tablePart) addRow(version *proof.Version, index uint64) (err error) {
	part.rowCount++
	part.addEntry(spaceLive, table.PrimaryIndex, version.Key, index)
	schema := part.objects.GetIndexingSchema(part.table.id, version.Key, proof.VersionIndex(index))
	for ordinal := 0; schema != nil && ordinal < len(schema.Indexes); ordinal++ {
		part.entry, err = schema.AppendIndexEntry(part.entry[:0], &schema.Indexes[ordinal], version.Key, version.Row)
		if err != nil {
			return err
		}
		part.addEntry(spaceLive, schema.Indexes[ordinal].ID, part.entry, index)
	}
	return nil
}

func (part *tablePart) addEntry(kind spaceKind, indexID table.IndexID, key []byte, version uint64) {
	ordinal := slices.IndexFunc(part.buffers, func(buffer spaceBuffer) bool { return buffer.kind == kind && buffer.index == indexID })
	if ordinal < 0 {
		ordinal, part.buffers = len(part.buffers), append(part.buffers, spaceBuffer{new(sortedrun.Buffer), kind, indexID})
	}
	part.bufferedBytes += part.buffers[ordinal].Add(key, version)
}

func (part *tablePart) writeRuns() error {
	sorter := sorterPool.Get().(*sortedrun.Sorter)
	defer sorterPool.Put(sorter)
	for len(part.buffers) > 0 {
		buffer := part.buffers[0]
		if err := buffer.WriteRun(part.joiner.options.FS, part.getRunPath(len(part.runSpaces)), sorter); err != nil {
			return err
		}
		part.runSpaces, part.buffers = append(part.runSpaces, newSpace(buffer.kind, part.table.id, buffer.index)), part.buffers[1:]
	}
	part.buffers, part.bufferedBytes = nil, 0
	return nil
}
