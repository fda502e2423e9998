package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
	"weak"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state/baserun"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// ErrRunNotBuilt is wrapped by the error about a base run that is in effect, but not at hand.
var ErrRunNotBuilt = errors.New("the party's verifier has not built the base run")

// BaseRuns is the base runs of a Store. It is safe for concurrent use. Its methods must have returned before the store closes.
type BaseRuns struct {
	store   *Store
	storage *baserun.Storage
	// waitForArchive is Store.WaitForArchive, bound once so that no scan allocates.
	waitForArchive func(error) bool

	// changeMutex serializes the changes of the lists, which can wait for the archive. It is taken before listMutex.
	changeMutex sync.Mutex
	listMutex   sync.Mutex
	// active is what the indexes read: adjacent runs from base 0 on. retired is those that a builder has merged, and not yet deleted.
	// Both slices are replaced, never modified.
	active  []*baserun.Run
	retired []*retiredRun
}

// retiredRun may still take effect, or be needed by proofs and by the party's other nodes. BaseRuns.changeMutex guards
// obsoleteTime and readers, and BaseRuns.listMutex guards the changes of obsoleteTime and opened.
type retiredRun struct {
	keyrun.BaseRun
	// obsoleteTime is when a countersigned replacement was first seen, or 0.
	obsoleteTime proof.Timestamp
	// opened may be nil. Once the run is obsolete, readers is nil when nothing reads it any more.
	opened  *baserun.Run
	readers weak.Pointer[baserun.Run]
}

// BaseRuns returns the store's base runs.
func (store *Store) BaseRuns() *BaseRuns { return &store.baseRuns }

var sectionKinds = [...]spaceKind{keyrun.KindCurrent: spaceLive, keyrun.KindRemoved: spaceDead, keyrun.KindAnchor: spaceAnchor}

func toSectionID(space lsm.Space) (id keyrun.BaseSectionID, isIndex bool) {
	kind := slices.Index(sectionKinds[:], spaceKind(space[0]))
	return keyrun.BaseSectionID{SectionID: keyrun.SectionID{Table: getTableID(space), Index: getIndexID(space)}, Kind: keyrun.SectionKind(kind)}, kind >= 0
}

func listBaseIndexes(runs ...*baserun.Run) map[lsm.Space]*baserun.Index {
	indexes := map[lsm.Space]*baserun.Index{}
	for id, index := range baserun.ListIndexes(runs) {
		if int(id.Kind) < len(sectionKinds) {
			indexes[newSpace(sectionKinds[id.Kind], id.Table, id.Index)] = index
		}
	}
	return indexes
}

func describeRuns(runs []*baserun.Run) (descriptors []keyrun.BaseRun) {
	for _, run := range runs {
		descriptors = append(descriptors, run.BaseRun)
	}
	return descriptors
}

// load opens the active runs, and completes a change that a crash has interrupted.
func (runs *BaseRuns) load(store *Store) error {
	options := &store.options
	runs.store, runs.storage = store, baserun.NewStorage(baserun.Options{
		FS: store.disk.FS, Directory: options.FS.PathJoin(options.Directory, "base-runs"), Archive: options.Archive, OnRead: store.recordPageRead,
		Witnesses: &store.witnesses.cache, Fetch: options.FetchRunFrames, OnDamage: options.OnRunDamage,
		MayBeObsolete: func() bool {
			return options.GetBatchAge != nil && options.GetBatchAge(store.Height()+1) >= excessRetention
		},
	})
	runs.waitForArchive = store.WaitForArchive
	descriptors, err := runs.readLists()
	if err == nil && len(descriptors) > 0 && options.Archive == nil {
		err = errors.New("its indexes are in an archive, and none is configured")
	}
	if err == nil {
		err = store.loadBoundaries(len(descriptors) > 0)
	}
	isListed := map[string]bool{}
	for index := 0; index < len(descriptors) && err == nil; index++ {
		var run *baserun.Run
		run, err = runs.storage.Open(context.Background(), descriptors[index])
		runs.active, isListed[descriptors[index].String()] = append(runs.active, run), true
		if err == nil {
			if err = runs.loadSystemPages(context.Background(), run, false); isArchiveOutage(err) {
				err = nil // Only a join or a damaged file leaves the pages remote, and reads then ask for them again.
			}
		}
	}
	for _, run := range runs.retired {
		isListed[run.String()] = run.obsoleteTime == 0
	}
	if err == nil && store.boundaries.role == BuildsBaseRuns {
		for _, base := range runs.ListDueMerges() { // Their files let them resume.
			isListed[keyrun.Span{FirstBase: findMergeInputs(runs.active, base)[0].FirstBase, LastBase: base}.String()] = true
		}
	}
	if err == nil {
		err = runs.storage.RemoveFiles(func(span string, _ bool) bool { return !isListed[span] })
	}
	if err != nil || len(descriptors) == 0 {
		return lsm.ClassifyError(err)
	}
	store.lsm.SetBase(context.Background(), listBaseIndexes(runs.active...))
	return store.lsm.DropBases(keyrun.CountBases(descriptors))
}

// loadSystemPages keeps the current index entries of the tables with keepsLiveVersions local, so that a node starts and
// follows the ledger while a remote archive is down.
func (runs *BaseRuns) loadSystemPages(ctx context.Context, run *baserun.Run, waitsForArchive bool) error {
	if !runs.storage.Archive.IsRemote() {
		return nil
	}
	return run.LoadPages(ctx, func(id keyrun.BaseSectionID) bool {
		return id.Kind == keyrun.KindCurrent && id.Table != transactionTable && keepsLiveVersions(id.Table)
	}, waitsForArchive)
}

func (store *Store) recordPageRead(duration time.Duration) {
	if duration >= minSlowReadTime && store.options.Archive.IsRemote() {
		store.disk.recordRemoteRead()
	}
}

// readLists sets retired, and returns the active runs.
func (runs *BaseRuns) readLists() ([]keyrun.BaseRun, error) {
	_, encoded, found, err := runs.store.lsm.Get(newSpace(spaceBaseRuns, 0, 0), runListKey)
	if !found {
		return nil, err
	}
	reader := canon.NewReader(encoded)
	active := keyrun.ReadBaseRuns(&reader)
	for reader.Remaining() > 0 && reader.Err() == nil {
		runs.retired = append(runs.retired, &retiredRun{BaseRun: keyrun.ReadBaseRun(&reader), obsoleteTime: proof.Timestamp(reader.ReadVarint())})
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("%w: the list of base runs: %w", ErrCorrupt, err)
	}
	return active, nil
}

func encodeLists(active []keyrun.BaseRun, retired []*retiredRun) []byte {
	encoded := keyrun.AppendBaseRuns(nil, active)
	for _, run := range retired {
		encoded = canon.AppendVarint(run.Append(encoded), run.obsoleteTime)
	}
	return encoded
}

// encodeCurrentLists returns the active runs, and the value of runListKey.
func (runs *BaseRuns) encodeCurrentLists() (active []keyrun.BaseRun, encoded []byte) {
	runs.listMutex.Lock()
	defer runs.listMutex.Unlock()
	return describeRuns(runs.active), encodeLists(describeRuns(runs.active), runs.retired)
}

// encodeListsFor returns the value of runListKey for earlier active runs, with the retired ones that those have replaced.
func (runs *BaseRuns) encodeListsFor(active []keyrun.BaseRun) []byte {
	runs.listMutex.Lock()
	defer runs.listMutex.Unlock()
	return encodeLists(active, slices.DeleteFunc(slices.Clone(runs.retired), func(run *retiredRun) bool { return !run.isReplacedBy(active) }))
}

func (run *retiredRun) isReplacedBy(others []keyrun.BaseRun) bool {
	return slices.ContainsFunc(others, func(other keyrun.BaseRun) bool { return other.Span != run.Span && other.Contains(run.Span) })
}

// commitLists stores and publishes the lists. It requires changeMutex.
func (runs *BaseRuns) commitLists(active []*baserun.Run, retired []*retiredRun) error {
	encoded := encodeLists(describeRuns(active), retired)
	store := runs.store
	store.syncMutex.Lock()
	defer store.syncMutex.Unlock()
	if err := store.commitBetweenSyncPoints(func(writer *lsm.Writer) { writer.Set(newSpace(spaceBaseRuns, 0, 0), runListKey, encoded) }); err != nil {
		return err
	}
	runs.listMutex.Lock()
	defer runs.listMutex.Unlock()
	runs.active, runs.retired = active, retired
	return nil
}

func (runs *BaseRuns) getLists() (active []*baserun.Run, retired []*retiredRun) {
	runs.listMutex.Lock()
	defer runs.listMutex.Unlock()
	return runs.active, runs.retired
}

// ListActive returns the runs that the indexes read, oldest first.
func (runs *BaseRuns) ListActive() []keyrun.BaseRun {
	active, _ := runs.getLists()
	return describeRuns(active)
}

// GetLastHeight returns the boundary that the active runs reach, or 0.
func (runs *BaseRuns) GetLastHeight() proof.Height {
	if active, _ := runs.getLists(); len(active) > 0 {
		return active[len(active)-1].LastHeight
	}
	return 0
}

// HasDueBase reports whether the store has applied a boundary that the active runs do not reach.
func (runs *BaseRuns) HasDueBase() bool {
	return runs.store.Snapshot().VersionCount(catalog.BasesID) > keyrun.CountBases(runs.ListActive())
}

// EvictFiltersIfDue frees a nearly full disk of the filters that only save reads of the archive to occasional lookups.
func (runs *BaseRuns) EvictFiltersIfDue() error {
	if objects := runs.store.options.Archive; objects == nil || objects.GetUrgency() < baserun.EvictionUrgency {
		return nil
	}
	return runs.store.lsm.EvictBaseFilters()
}

// failIfCorrupt returns err. Damage that no peer has repaired fails the store.
func (runs *BaseRuns) failIfCorrupt(err error) error {
	if err = lsm.ClassifyError(err); errors.Is(err, ErrCorrupt) {
		runs.store.setFailure(err)
	}
	return err
}

// ListBuilt returns the active runs, and those that they have replaced unless that is countersigned.
func (runs *BaseRuns) ListBuilt() []keyrun.BaseRun {
	runs.listMutex.Lock()
	defer runs.listMutex.Unlock()
	built := describeRuns(runs.active)
	for _, run := range runs.retired {
		if run.obsoleteTime == 0 {
			built = append(built, run.BaseRun)
		}
	}
	return built
}

// install makes the indexes read added, in place of the active runs within their spans. The result must be adjacent runs
// that end at a durable height.
func (runs *BaseRuns) install(ctx context.Context, added ...*baserun.Run) error {
	store := runs.store
	for _, run := range added {
		if err := runs.loadSystemPages(ctx, run, true); err != nil {
			return lsm.ClassifyError(err)
		}
	}
	if err := store.lsm.LoadBaseFilters(ctx, listBaseIndexes(added...)); err != nil {
		return err
	}
	runs.changeMutex.Lock()
	defer runs.changeMutex.Unlock()
	active, retired := slices.Clone(added), slices.Clone(runs.retired)
	var replaced []*baserun.Run
	for _, run := range runs.active {
		if !slices.ContainsFunc(added, func(other *baserun.Run) bool { return other.Contains(run.Span) }) {
			active = append(active, run)
		} else if replaced = append(replaced, run); store.boundaries.role == BuildsBaseRuns {
			retired = append(retired, &retiredRun{BaseRun: run.BaseRun, opened: run})
		}
	}
	slices.SortFunc(active, func(left, right *baserun.Run) int { return int(left.FirstBase) - int(right.FirstBase) })
	store.lsm.SetBase(ctx, listBaseIndexes(active...))
	runs.storage.RecordSwitch()
	if err := runs.commitLists(active, retired); err != nil {
		return err
	}
	if err := store.lsm.DropBases(active[len(active)-1].LastBase + 1); err != nil {
		store.setFailure(fmt.Errorf("drop the local runs of state %s: %w", store.options.Directory, err))
		return store.Err()
	}
	for _, run := range replaced {
		run.Retire()
	}
	return runs.storage.RemoveFiles(func(span string, isFilter bool) bool {
		hasSpan := func(run *baserun.Run) bool { return run.String() == span }
		if store.boundaries.role == BuildsBaseRuns {
			return isFilter && slices.ContainsFunc(replaced, hasSpan)
		}
		return !slices.ContainsFunc(active, hasSpan)
	})
}

// Adopt switches to the runs in effect, as far as their heights are durable and the archive has them. If it lacks one, the error
// wraps ErrRunNotBuilt. Calls must not overlap.
func (runs *BaseRuns) Adopt(ctx context.Context) error {
	store := runs.store
	if store.boundaries.role != AdoptsBaseRuns {
		return nil
	}
	effective, err := catalog.ReadRuns(store.Snapshot().GetData)
	if err != nil {
		return err
	}
	active := runs.ListActive()
	var added []*baserun.Run
	var missingErr error
	for _, descriptor := range effective {
		if slices.ContainsFunc(active, func(run keyrun.BaseRun) bool { return run.Contains(descriptor.Span) }) {
			continue
		} else if descriptor.LastHeight > store.SyncedHeight() || effective[len(effective)-1].LastBase < store.boundaries.firstSeparateBase {
			break
		}
		run, err := runs.storage.Open(ctx, descriptor)
		if err == nil {
			added = append(added, run)
		} else if !errors.Is(err, archive.ErrObjectMissing) {
			return err
		} else if missingErr = fmt.Errorf("%w %s, or stores it in another archive", ErrRunNotBuilt, descriptor.Span); descriptor.LastBase >= keyrun.CountBases(active) {
			break
		}
	}
	if len(added) > 0 && max(added[len(added)-1].LastBase+1, keyrun.CountBases(active)) > store.boundaries.firstSeparateBase {
		return cmp.Or(runs.install(ctx, added...), missingErr)
	}
	return missingErr
}

// Open returns a run of ListBuilt. The run stays readable while it is reachable.
func (runs *BaseRuns) Open(ctx context.Context, descriptor keyrun.BaseRun) (_ *baserun.Run, err error) {
	runs.listMutex.Lock()
	defer runs.listMutex.Unlock()
	for _, run := range runs.active {
		if run.BaseRun == descriptor {
			return run, nil
		}
	}
	for _, run := range runs.retired {
		if run.BaseRun == descriptor && run.obsoleteTime == 0 {
			if run.opened == nil {
				run.opened, err = runs.storage.Open(ctx, descriptor)
			}
			return run.opened, err
		}
	}
	return nil, fmt.Errorf("%w %s", ErrRunNotBuilt, descriptor.Span)
}

// Obsolete runs take several times the space of the active ones, in proportion to their bases. So only the newest stay for
// the whole retention: those with as many bases as the active runs, or with minKeptBaseCount.
const minKeptBaseCount, excessRetention = 256, 15 * time.Minute

// listExpiredRuns takes the retired runs in the order of their retirement.
func listExpiredRuns(retired []*retiredRun, activeBaseCount uint64, now time.Time, retention time.Duration) (expired []*retiredRun) {
	var baseCount uint64
	for _, run := range slices.Backward(retired) {
		if run.obsoleteTime == 0 {
			continue
		} else if baseCount += run.LastBase - run.FirstBase + 1; baseCount > max(activeBaseCount, minKeptBaseCount) {
			retention = min(retention, excessRetention)
		}
		if now.Sub(run.obsoleteTime.Time()) >= retention {
			expired = append(expired, run)
		}
	}
	return expired
}

// RemoveObsolete deletes from the archive the retired runs that countersigned, a list of runs in effect, has replaced for
// retention or that exceed their space, and that nothing in this process reads. Calls must not overlap.
func (runs *BaseRuns) RemoveObsolete(ctx context.Context, countersigned []keyrun.BaseRun, now time.Time, retention time.Duration) error {
	if err := runs.markObsolete(countersigned, now); err != nil {
		return err
	}
	active, retired := runs.getLists()
	for _, run := range listExpiredRuns(retired, keyrun.CountBases(describeRuns(active)), now, retention) {
		if run.readers.Value() != nil {
			continue
		}
		if err := runs.storage.Remove(ctx, run.BaseRun); err != nil {
			return err
		}
		runs.changeMutex.Lock()
		err := runs.commitLists(runs.active, slices.DeleteFunc(slices.Clone(runs.retired), func(other *retiredRun) bool { return other == run }))
		if runs.changeMutex.Unlock(); err != nil {
			return err
		}
	}
	return nil
}

func (runs *BaseRuns) markObsolete(countersigned []keyrun.BaseRun, now time.Time) error {
	runs.changeMutex.Lock()
	defer runs.changeMutex.Unlock()
	isMarked := map[string]bool{}
	runs.listMutex.Lock()
	for _, run := range runs.retired {
		if run.obsoleteTime == 0 && run.isReplacedBy(countersigned) {
			run.obsoleteTime, run.readers, run.opened, isMarked[run.String()] = proof.NewTimestamp(now), weak.Make(run.opened), nil, true
		}
	}
	if runs.listMutex.Unlock(); len(isMarked) == 0 {
		return nil
	} else if err := runs.commitLists(runs.active, runs.retired); err != nil {
		return err
	}
	return runs.storage.RemoveFiles(func(span string, _ bool) bool { return isMarked[span] })
}

// scrub checks the local files of the active runs and, at their builder, that the archive has their objects.
func (runs *BaseRuns) scrub(throttle func() error) error {
	active, _ := runs.getLists()
	for _, run := range active {
		err := run.VerifyFiles(throttle)
		if err == nil && runs.store.boundaries.role == BuildsBaseRuns {
			err = run.VerifyObjects(throttle)
		}
		if err != nil && !isArchiveOutage(err) {
			return lsm.ClassifyError(err)
		}
	}
	return nil
}
