package keyindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// OutlineFileName is where in Options.Directory Rebuild expects a result of Outline.EncodeFile.
const OutlineFileName = "outline"

var outlineFormat = durable.Format{Name: "vinterdb key index outline", Version: 1}

// ErrOutlineMismatch is wrapped by the error about an outline that does not describe the store's history.
var ErrOutlineMismatch = errors.New("the outline does not match the rebuilt key index")

// Outline describes the index at the end of an interval without the content of its runs, which Rebuild derives from the versions of their heights.
type Outline struct {
	BaseRuns []keyrun.BaseRun
	runs     []keyrun.Run
	// initialBackfills are those before the first run.
	backfills, initialBackfills []backfill
}

// describe requires a layout after an interval.
func (layout *layout) describe() Outline {
	return Outline{layout.baseRuns, layout.describeRuns(), layout.backfills, layout.listRuns()[0].initialBackfills}
}

// Describe returns the outline of the anchor.
func (anchor *Anchor) Describe() Outline { return anchor.layout.describe() }

// DescribeSigned returns the outline at a signed height. A proof needs that of a quorum statement, so it is not newer if possible.
func (index *Index) DescribeSigned() (_ Outline, found bool) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if oldest := index.recent[0]; oldest.height > 0 && oldest.height <= index.signedHeight {
		return oldest.describe(), true
	}
	return Outline{}, false
}

// Append appends the input of ReadOutline.
func (outline *Outline) Append(buffer []byte) []byte {
	buffer = appendBackfills(appendBackfills(keyrun.AppendBaseRuns(buffer, outline.BaseRuns), outline.backfills), outline.initialBackfills)
	buffer = canon.AppendCount(buffer, len(outline.runs))
	for _, run := range outline.runs {
		buffer = append(canon.AppendUvarint(canon.AppendUvarint(canon.AppendUvarint(buffer, run.FirstHeight), run.LastHeight), run.SectionCount), run.SectionRoot[:]...)
	}
	return buffer
}

// ReadOutline is the inverse of Append.
func ReadOutline(reader *canon.Reader) Outline {
	outline := Outline{BaseRuns: keyrun.ReadBaseRuns(reader), backfills: readBackfills(reader), initialBackfills: readBackfills(reader)}
	for range reader.ReadCount(len(proof.Hash{})) {
		outline.runs = append(outline.runs, keyrun.Run{
			FirstHeight: proof.Height(reader.ReadUvarint()), LastHeight: proof.Height(reader.ReadUvarint()), SectionCount: reader.ReadUvarint(), SectionRoot: proof.ReadHash(reader),
		})
	}
	if len(outline.runs) == 0 || outline.runs[0].FirstHeight == 0 {
		reader.Failf("the outline has no run")
	}
	return outline
}

// EncodeFile returns the input of ReadOutlineFile.
func (outline *Outline) EncodeFile() []byte {
	return outlineFormat.AppendRecord(nil, outline.Append(nil))
}

// ReadOutlineFile reads OutlineFileName in directory.
func ReadOutlineFile(fileSystem vfs.FS, directory string) (Outline, error) {
	encoded, err := outlineFormat.ReadFile(fileSystem, fileSystem.PathJoin(directory, OutlineFileName))
	reader := canon.NewReader(encoded)
	outline := ReadOutline(&reader)
	return outline, cmp.Or(err, reader.Finish())
}

// Verify checks an untrusted outline. No root covers the progress of an unfinished backfill, so there must be none.
func (outline *Outline) Verify(statement *proof.Statement) error {
	if actual := keyrun.HashRuns(outline.BaseRuns, outline.runs); actual != statement.KeyIndexRoot {
		return proof.NewInvalidError("key index at height=%d: expected root %s, actual %s", statement.LastHeight, statement.KeyIndexRoot, actual)
	} else if len(outline.backfills) > 0 {
		return fmt.Errorf("the key index at height=%d is still adding a new index", statement.LastHeight)
	}
	return nil
}

// IntervalFunc returns the end and the rules of the interval that starts at firstHeight, once the store has applied it.
type IntervalFunc func(ctx context.Context, firstHeight proof.Height) (lastHeight proof.Height, _ format.Rules, _ error)

// Rebuild brings an empty index to the height of its outline, if it has one, and then deletes that. After ErrOutlineMismatch the index is
// still empty, and can advance from height 1. After another error, the call can be repeated.
func (index *Index) Rebuild(ctx context.Context, findInterval IntervalFunc) error {
	storage := index.storage
	expected, err := ReadOutlineFile(storage.FS, storage.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		err = fmt.Errorf("%w: %s", ErrOutlineMismatch, err.Error())
	} else if index.Height() == 0 {
		err = index.rebuildLayout(ctx, &expected, findInterval)
	}
	if err != nil && !errors.Is(err, ErrOutlineMismatch) {
		return err
	}
	return errors.Join(err, storage.FS.Remove(storage.FS.PathJoin(storage.Directory, OutlineFileName)))
}

func (index *Index) rebuildLayout(ctx context.Context, expected *Outline, findInterval IntervalFunc) error {
	builder := &layoutBuilder{storage: index.storage, findInterval: findInterval}
	builder.layout = layout{height: expected.runs[0].FirstHeight - 1, backfills: expected.initialBackfills}
	defer func() { releaseRuns(builder.pending...); builder.release() }()
	for _, run := range expected.runs {
		if err := builder.addRun(ctx, run.LastHeight); err != nil {
			return err
		}
	}
	rebuilt := new(builder.layout)
	if root, actual := keyrun.HashRuns(expected.BaseRuns, expected.runs), rebuilt.computeRoot(); actual != root || !slices.Equal(rebuilt.backfills, expected.backfills) {
		return fmt.Errorf("%w: expected root %s at height=%d, actual %s", ErrOutlineMismatch, root, rebuilt.height, actual)
	}
	index.startManifest(manifest{layout: rebuilt.retain()})
	index.mutex.Lock()
	index.recent = []*layout{rebuilt.retain()}
	index.mutex.Unlock()
	index.storage.Logger.Info("rebuilt the key index from its outline", "first_height", expected.runs[0].FirstHeight, "last_height", rebuilt.height)
	index.startMerges(rebuilt)
	index.updateAnchor()
	return index.waitForManifest()
}

// layoutBuilder builds the runs of a layout, oldest first.
type layoutBuilder struct {
	layout
	storage      *storage
	findInterval IntervalFunc
	isStarted    bool
	// pending has the parts of the next run, of which no mergeWidth have the same level.
	pending []*run
}

// addRun merges the intervals up to lastHeight, whose number gives the run's level.
func (builder *layoutBuilder) addRun(ctx context.Context, lastHeight proof.Height) error {
	const widthBits = 3
	intervalCount := uint64(0)
	for builder.height < lastHeight {
		if err := builder.addInterval(ctx); err != nil {
			return err
		}
		intervalCount++
		for range bits.TrailingZeros64(intervalCount) / widthBits {
			inputs := builder.pending[len(builder.pending)-mergeWidth:]
			merged, err := builder.storage.mergeRuns(ctx, inputs)
			if err != nil {
				return err
			}
			releaseRuns(inputs...)
			builder.pending = append(builder.pending[:len(builder.pending)-mergeWidth], merged)
		}
	}
	if len(builder.pending) != 1 || builder.height != lastHeight {
		return fmt.Errorf("%w: no run has %d intervals and ends at height=%d", ErrOutlineMismatch, intervalCount, lastHeight)
	}
	level := bits.TrailingZeros64(intervalCount) / widthBits
	for len(builder.levels) <= level {
		builder.levels = append(builder.levels, nil)
	}
	builder.levels[level], builder.pending = append(builder.levels[level], builder.pending[0]), nil
	return nil
}

func (builder *layoutBuilder) addInterval(ctx context.Context) error {
	lastHeight, rules, err := builder.findInterval(ctx, builder.height+1)
	if err == nil && !builder.isStarted {
		err = builder.readInitialBaseRuns()
	}
	if err != nil {
		return err
	}
	next := &layout{height: lastHeight, backfills: slices.Clone(builder.backfills), baseRuns: builder.baseRuns}
	added, err := builder.storage.buildRun(ctx, builder.height, next, rules)
	if err == nil {
		builder.height, builder.backfills, builder.baseRuns, builder.pending = lastHeight, next.backfills, next.baseRuns, append(builder.pending, added)
	}
	return err
}

func (builder *layoutBuilder) readInitialBaseRuns() error {
	snapshot, err := builder.storage.Store.SnapshotAt(builder.height)
	if builder.isStarted = true; err == nil {
		builder.baseRuns, err = catalog.ReadRuns(snapshot.GetData)
	}
	return err
}
