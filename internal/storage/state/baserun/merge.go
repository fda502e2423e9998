package baserun

import (
	"context"
	"crypto/sha256"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// Merge writes the union of inputs, which are adjacent and start with the oldest. It streams them past the archive's cache.
// It continues an interrupted call from its last checkpoint.
func (storage *Storage) Merge(ctx context.Context, inputs []*Run, pacer *pacing.Pacer) (*Run, error) {
	var descriptors []byte
	for _, run := range inputs {
		descriptors = run.Append(descriptors)
	}
	span := keyrun.Span{FirstBase: inputs[0].FirstBase, LastBase: inputs[len(inputs)-1].LastBase}
	resumed, fresh := storage.newWriter(span, pacer), storage.newWriter(span, pacer)
	resumed.inputHash = sha256.Sum256(descriptors)
	if fresh.inputHash = resumed.inputHash; resumed.loadCheckpoint() {
		// Opening the run finds damage to the partial directory.
		if run, err := resumed.mergeRuns(ctx, inputs); !errors.Is(err, durable.ErrCorrupt) {
			return run, err
		}
	}
	if err := fresh.removeCheckpoint(); err != nil {
		return nil, err
	}
	return fresh.mergeRuns(ctx, inputs)
}

func (writer *Writer) mergeRuns(ctx context.Context, inputs []*Run) (*Run, error) {
	indexes, last := ListIndexes(inputs), inputs[len(inputs)-1]
	ids := slices.SortedFunc(maps.Keys(indexes), keyrun.BaseSectionID.Compare)
	streams := map[*Run]*pageStream{}
	for _, run := range inputs {
		streams[run] = &pageStream{ctx: ctx}
		defer streams[run].close()
	}
	return writer.write(ctx, last.LastHeight, func(writer *Writer) error {
		for _, id := range ids {
			if catalog.IsExpiredKeyBucket(id.Table, ids[len(ids)-1].Table) || writer.isResuming && id != writer.section.BaseSectionID {
				continue
			}
			sections := indexes[id].sections
			sources := make([]sortedrun.Source, len(sections))
			for ordinal, section := range sections {
				sources[ordinal] = &cursor{section: section, readPage: streams[section.run].readPage}
			}
			merger := sortedrun.MergeSources(sources)
			if writer.isResuming {
				merger.Select(sortedrun.Selection{Lower: append(slices.Clone(writer.lastKey), 0)})
			}
			if err := writer.WriteSection(id, sections[len(sections)-1].Filtering, merger.Next); err != nil {
				return err
			}
			if err := merger.Err(); err != nil {
				return err
			}
		}
		return nil
	})
}

// pageStream reads the pages of one run in ascending order, each of which is valid until the next.
type pageStream struct {
	ctx context.Context
	// next, unless nil, yields the frames of object from nextFrame on.
	next      func() ([]byte, error, bool)
	stop      func()
	object    *leafObject
	nextFrame int
}

func (stream *pageStream) readPage(section *Section, page int) (content []byte, err error) {
	object, frame := section.locatePage(page)
	if stream.next == nil || object != stream.object || frame != stream.nextFrame {
		stream.close()
		stream.next, stream.stop = iter.Pull2(section.run.storage.streamFrames(stream.ctx, &object.storedObject, frame))
	}
	stream.object, stream.nextFrame = object, frame+1
	content, err, _ = stream.next()
	return content, err
}

func (stream *pageStream) close() {
	if stream.stop != nil {
		stream.stop()
	}
}

// streamFrames yields the frames from first on. It waits out outages, and ends after yielding an error.
func (storage *Storage) streamFrames(ctx context.Context, object *storedObject, first int) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		isStopped := false
		readRemainingFrames := func() error {
			return storage.Archive.ReadFrames(ctx, &object.Object, first, object.frameCount-first, func(frame int, content []byte) error {
				if first, isStopped = frame+1, !yield(content, nil); isStopped {
					return context.Canceled
				}
				return nil
			})
		}
		if err := retryDuringOutage(ctx, func() error { return storage.readWithRepair(object, readRemainingFrames) }); err != nil && !isStopped {
			yield(nil, err)
		}
	}
}
