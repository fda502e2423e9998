// Package keyindex builds a verifier's key index, whose format package keyrun defines, and proves
// key ranges from it.
//
// The index is a deterministic function of the version logs and the interval boundaries. It is
// therefore persisted only now and then: after a crash, a state transfer or corruption, the caller
// feeds it the missing intervals again.
package keyindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ErrCorrupt is wrapped by errors that report a damaged file. Call Reset and rebuild the index.
var ErrCorrupt = durable.ErrCorrupt

const (
	// maxRecentLayouts is how many intervals the quorum may lag before proofs stay at an older statement.
	maxRecentLayouts = 256
	// manifestPeriod is the number of intervals between two manifests, which bounds the work of a restart.
	manifestPeriod = 32
)

// Options configures an Index. Directory and Store are required. No option affects a root.
type Options struct {
	FS        vfs.FS
	Directory string
	Store     *state.Store
	Logger    *slog.Logger
	// InlineRunBytes is the size up to which a run stays in memory and is stored inside the manifest.
	InlineRunBytes int
	// SortBytes bounds the memory for sorting the entries of one interval.
	SortBytes int
	// OnPersisted, if set, receives each height from which Open would continue.
	OnPersisted func(proof.Height)
	// ReadVersions replaces Store.ReadVersions for user tables, of which a new index needs every past version.
	ReadVersions func(id table.ID, begin, end proof.VersionIndex) iter.Seq2[state.Version, error]
}

// Index is the key index of one verifier. One goroutine calls Advance, Reset and Close; the other
// methods are safe for concurrent use.
type Index struct {
	storage *storage

	// The goroutine that calls Advance owns these fields.
	merges    map[int]*merge // By input level.
	persisted manifest
	// While manifestResult is not nil, a goroutine is replacing persisted with pending.
	pending        manifest
	manifestResult chan error

	mutex sync.Mutex
	// recent holds the layouts that may still reach a quorum. The last one is current.
	recent       []*layout
	signedHeight proof.Height
	// quorum is the newest quorum statement. anchor is the newest one whose layout was available.
	quorum proof.QuorumStatement
	anchor Anchor
	err    error
}

// Open opens the index at its last manifest. It starts empty if that is missing or damaged.
func Open(options Options) (*Index, error) {
	options.FS, options.Logger = cmp.Or(options.FS, vfs.Default), cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.InlineRunBytes, options.SortBytes = cmp.Or(options.InlineRunBytes, 64<<10), cmp.Or(options.SortBytes, 128<<20)
	if options.ReadVersions == nil {
		options.ReadVersions = options.Store.ReadVersions
	}
	storage := &storage{Options: options}
	if err := durable.MakeDirectory(options.FS, options.Directory); err != nil {
		return nil, fmt.Errorf("open key index: %w", err)
	}
	loaded, err := storage.loadManifest()
	if errors.Is(err, ErrCorrupt) {
		options.Logger.Warn("rebuilding the damaged key index from the version logs", "error", err)
		loaded = manifest{layout: new(layout)}
		err = storage.writeManifest(loaded, loaded)
	}
	if err != nil {
		return nil, fmt.Errorf("open key index: %w", err)
	}
	if err := storage.removeOrphans(loaded); err != nil {
		releaseRuns(loaded.listAllRuns()...)
		return nil, fmt.Errorf("open key index: %w", err)
	}
	index := &Index{storage: storage, merges: map[int]*merge{}, persisted: loaded, recent: []*layout{loaded.retain()}}
	for level, output := range loaded.mergeOutputs {
		retainRuns(output)
		index.merges[level] = newFinishedMerge(output)
	}
	index.startMerges(loaded.layout)
	index.reportPersistedHeight()
	return index, nil
}

func (index *Index) getCurrent() (*layout, error) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	return index.recent[len(index.recent)-1], index.err
}

// Height returns the last height of the newest interval in the index.
func (index *Index) Height() proof.Height {
	current, _ := index.getCurrent()
	return current.height
}

// Advance adds the interval from Height()+1 to lastHeight, which the store must have applied, and
// returns its KeyIndexRoot. It blocks only if a merge that takes effect now is unfinished. After an
// error other than archive.ErrUnavailable or state.ErrCorrupt, only Reset and Close are useful.
// rules are those of the interval's batches.
func (index *Index) Advance(ctx context.Context, lastHeight proof.Height, rules format.Rules) (proof.Hash, error) {
	current, err := index.getCurrent()
	if lastHeight <= current.height {
		return proof.Hash{}, fmt.Errorf("advance key index: lastHeight=%d does not exceed height=%d", lastHeight, current.height)
	}
	var next *layout
	if err == nil {
		err = index.persistPeriodically()
	}
	if err == nil {
		next, err = index.buildLayout(ctx, current, lastHeight, rules)
	}
	if err != nil {
		// Every read of the store precedes the first change to the index.
		if !errors.Is(err, archive.ErrUnavailable) && !errors.Is(err, state.ErrCorrupt) {
			index.recordFailure(err)
		}
		return proof.Hash{}, fmt.Errorf("advance key index to height=%d: %w", lastHeight, err)
	}
	index.startMerges(next)
	index.mutex.Lock()
	index.recent = append(index.recent, next)
	index.mutex.Unlock()
	index.updateAnchor()
	return next.computeRoot(), nil
}

func (index *Index) recordFailure(err error) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.err = cmp.Or(index.err, err)
}

// buildLayout returns the retained successor of current.
func (index *Index) buildLayout(ctx context.Context, current *layout, lastHeight proof.Height, rules format.Rules) (*layout, error) {
	next := &layout{lastHeight, current.intervalCount + 1, slices.Clone(current.levels), slices.Clone(current.backfills), current.baseRuns}
	added, err := index.storage.buildRun(ctx, current.height, next, rules)
	if err != nil {
		return nil, err
	}
	defer releaseRuns(added)
	index.dropCoveredRuns(next)
	for level := 0; ; level++ {
		if level == len(next.levels) {
			next.levels = append(next.levels, nil)
		}
		next.levels[level] = append(slices.Clip(next.levels[level]), added)
		if len(next.levels[level]) < mergeWidth+mergeDelay {
			return next.retain(), nil
		}
		due := index.merges[level]
		select {
		case <-due.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if due.err != nil {
			return nil, due.err
		}
		delete(index.merges, level)
		defer due.close()
		added, next.levels[level] = due.output, next.levels[level][mergeWidth:]
	}
}

func (index *Index) startMerges(current *layout) {
	for level := range current.levels {
		if inputs := current.getMergeInputs(level); inputs != nil && index.merges[level] == nil {
			index.merges[level] = index.storage.startMerge(inputs)
		}
	}
}

// SetSignedHeight reports that the verifier's signatures up to height are durable. The index never
// persists a later interval, so after a restart it can still produce the root of each unsigned one.
func (index *Index) SetSignedHeight(height proof.Height) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.signedHeight = height
}

// SetQuorumStatement reports the newest verified quorum statement. Once the index has reached its
// height with the same root, proofs use it, and runs that only older statements need are deleted.
func (index *Index) SetQuorumStatement(statement proof.QuorumStatement) {
	index.mutex.Lock()
	index.quorum = statement
	index.mutex.Unlock()
	index.updateAnchor()
}

func (index *Index) updateAnchor() {
	index.mutex.Lock()
	var obsolete []*layout
	for len(index.recent) > maxRecentLayouts || len(index.recent) > 1 && index.recent[1].height <= min(index.quorum.LastHeight, index.signedHeight) {
		obsolete, index.recent = append(obsolete, index.recent[0]), index.recent[1:]
	}
	for _, candidate := range index.recent {
		if candidate.height == index.quorum.LastHeight && candidate != index.anchor.layout &&
			candidate.computeRoot() == index.quorum.KeyIndexRoot {
			obsolete = append(obsolete, index.anchor.layout)
			index.anchor = Anchor{index.quorum, index, candidate.retain()}
		}
	}
	index.mutex.Unlock()
	// Deleting a large file takes long, so it happens outside the mutex.
	for _, layout := range obsolete {
		layout.release()
	}
}

// selectManifest returns, retained, the state to persist if it is at least minimumIntervals newer than
// the persisted one. It prefers the quorum's layout, so that proofs work right after a restart.
func (index *Index) selectManifest(minimumIntervals uint64) (manifest, bool) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	selected := manifest{index.recent[0], map[int]*run{}}
	if index.anchor.layout != nil && index.quorum.LastHeight < selected.height {
		selected.layout = index.anchor.layout // The quorum lags by more than maxRecentLayouts.
	}
	if selected.height > index.signedHeight || selected.intervalCount < index.persisted.intervalCount+minimumIntervals {
		return manifest{}, false
	}
	for level, merge := range index.merges {
		if inputs, output := selected.getMergeInputs(level), merge.getOutput(); inputs != nil && output != nil && output.FirstHeight == inputs[0].FirstHeight {
			selected.mergeOutputs[level] = output
		}
	}
	retainRuns(selected.listAllRuns()...)
	return selected, true
}

func (index *Index) persistPeriodically() error {
	if len(index.manifestResult) > 0 {
		return index.waitForManifest()
	}
	if index.manifestResult == nil {
		if selected, found := index.selectManifest(manifestPeriod); found {
			index.startManifest(selected)
		}
	}
	return nil
}

// startManifest takes over the references of next.
func (index *Index) startManifest(next manifest) {
	previous, result := index.persisted, make(chan error, 1)
	index.pending, index.manifestResult = next, result
	go func() { result <- index.storage.writeManifest(previous, next) }()
}

// waitForManifest completes startManifest. After an error either manifest may be on disk, and the
// runs of both keep their files.
func (index *Index) waitForManifest() error {
	if index.manifestResult == nil {
		return nil
	}
	err := <-index.manifestResult
	releaseRuns(index.persisted.listAllRuns()...)
	index.persisted, index.manifestResult = index.pending, nil
	if err == nil {
		index.reportPersistedHeight()
	}
	return err
}

func (index *Index) reportPersistedHeight() {
	if onPersisted := index.storage.OnPersisted; onPersisted != nil {
		onPersisted(index.persisted.height)
	}
}

// Reset durably empties the index.
func (index *Index) Reset() error {
	if err := index.waitForManifest(); err != nil {
		return err
	}
	index.startManifest(manifest{layout: new(layout)})
	index.releaseLayouts(nil)
	return index.waitForManifest()
}

// releaseLayouts stops all merges and leaves an empty index whose Advance returns err.
func (index *Index) releaseLayouts(err error) {
	for level, merge := range index.merges {
		merge.close()
		delete(index.merges, level)
	}
	index.mutex.Lock()
	defer index.mutex.Unlock()
	for _, layout := range append(index.recent, index.anchor.layout) {
		layout.release()
	}
	index.recent, index.anchor, index.err = []*layout{{}}, Anchor{}, err
}

// Close persists the index, unless it has failed, and releases its files. An acquired Anchor stays
// usable until it is released.
func (index *Index) Close() error {
	err := index.waitForManifest()
	if _, failure := index.getCurrent(); err == nil && (failure == nil || errors.Is(failure, context.Canceled)) {
		if selected, found := index.selectManifest(1); found {
			index.startManifest(selected)
			err = index.waitForManifest()
		}
	}
	index.releaseLayouts(errors.New("the key index is closed"))
	releaseRuns(index.persisted.listAllRuns()...)
	index.persisted = manifest{layout: new(layout)}
	return err
}
