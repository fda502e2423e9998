package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// joinProgressFormat is that of the files in the subdirectory "join", which record the finished steps.
var joinProgressFormat = durable.Format{Name: "vinterdb join progress", Version: 3}

// JoinOptions names the state to join and its sources, none of which is trusted.
type JoinOptions struct {
	// ResultRoot is the trusted root of the result tree at RootHeight.
	RootHeight proof.Height
	ResultRoot proof.Hash
	// The first NearPeerCount of Peers share the work. The others are asked if those fail.
	Peers         []Peer
	NearPeerCount int
	// Inventory, if set, replaces RootHeight and ResultRoot. The store is then complete, and builds base runs.
	Inventory *Inventory
}

// Join creates and opens a pruned store with the versions that were live where the conflict window of RootHeight
// begins. The caller then imports the heights up to RootHeight. The time follows the number of those versions, not the
// history. Called again for the same directory, it continues with the state that it had started.
func Join(ctx context.Context, options Options, join JoinOptions) (*Store, error) {
	options.applyDefaults()
	if stored := join.Inventory; stored != nil {
		join.RootHeight, join.ResultRoot = stored.Height(), stored.resultExtent.Frontier.Root()
	}
	joiner := &joiner{ctx: ctx, JoinOptions: join, options: options, failureCounts: make([]atomic.Int64, len(join.Peers))}
	store, err := Open(options)
	if err == nil && store.Height() == 0 {
		joiner.store = store
		err = joiner.buildStore()
		if err = errors.Join(err, joiner.store.Close()); err == nil {
			store, err = Open(options)
		}
	}
	if errors.Is(err, durable.ErrCorrupt) || errors.Is(err, durable.ErrUnsupportedVersion) { // Its own files are damaged or outdated, so the next call starts over.
		err = errors.Join(errors.New(err.Error()), durable.RemoveDirectory(options.FS, options.Directory))
	}
	if err != nil {
		return nil, fmt.Errorf("join the state at height=%d: %w", join.RootHeight, err)
	}
	if err := durable.RemoveDirectory(options.FS, joiner.getProgressPath("")); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// joiner fills the files of a store that stays at height 0. Its last commit gives that store its height.
type joiner struct {
	JoinOptions
	ctx           context.Context
	options       Options
	store         *Store
	failureCounts []atomic.Int64 // By peer.
	requestCount  atomic.Int64
	// isFromBase is set once the plan is known. The join then builds no index.
	isFromBase bool
}

func (joiner *joiner) getProgressPath(name string) string {
	return joiner.options.FS.PathJoin(joiner.options.Directory, "join", name)
}

// runOnce returns the stored result of the named step. If there is none, it runs the step and stores its result.
func (joiner *joiner) runOnce(name string, runStep func() ([]byte, error)) ([]byte, error) {
	result, err := joinProgressFormat.ReadFile(joiner.options.FS, joiner.getProgressPath(name))
	if !errors.Is(err, fs.ErrNotExist) {
		return result, err
	}
	if err := joiner.ctx.Err(); err != nil {
		return nil, err
	}
	if result, err = runStep(); err != nil {
		return nil, err
	}
	return result, joinProgressFormat.WriteFile(joiner.options.FS, joiner.getProgressPath(name), result)
}

// tryPeers calls attempt until it succeeds. It takes the near peers in turn, and those that have failed last.
func (joiner *joiner) tryPeers(attempt func(Peer) error) error {
	ordinals, failureCounts, turn := make([]int, len(joiner.Peers)), make([]int64, len(joiner.Peers)), int(joiner.requestCount.Add(1)-1)
	for ordinal := range ordinals {
		ordinals[ordinal], failureCounts[ordinal] = ordinal, joiner.failureCounts[ordinal].Load()
		if ordinal < joiner.NearPeerCount {
			ordinals[ordinal] = (ordinal + turn) % joiner.NearPeerCount
		}
	}
	slices.SortStableFunc(ordinals, func(left, right int) int { return cmp.Compare(failureCounts[left], failureCounts[right]) })
	message := "no peer supplied the data"
	for _, ordinal := range ordinals {
		err := attempt(joiner.Peers[ordinal])
		if err == nil || joiner.ctx.Err() != nil {
			return joiner.ctx.Err()
		}
		joiner.failureCounts[ordinal].Add(1)
		message += fmt.Sprintf("; %v: %v", joiner.Peers[ordinal], err)
	}
	return errors.New(message)
}

func (joiner *joiner) buildStore() error {
	encodedPlan, err := joiner.runOnce("plan", joiner.fetchPlan)
	if err != nil {
		return err
	}
	plan, err := decodeJoinPlan(encodedPlan)
	if err != nil || plan.leaf.Height == 0 {
		return err
	}
	joiner.isFromBase = len(plan.runs) > 0
	defer joiner.store.SuspendPacing()()
	if err := joiner.store.files.LoadChunks(); err != nil {
		return err
	}
	fetchTables := joiner.fetchLiveRows
	if joiner.isFromBase {
		fetchTables = joiner.fetchBaseTables
	}
	if err := fetchTables(plan.tables); err != nil {
		return err
	}
	return joiner.commitPlan(plan)
}

// fetchLiveRows starts with the catalog, which defines the indexes of the other tables.
func (joiner *joiner) fetchLiveRows(tables []*joinedTable) error {
	var catalogTables, otherTables []*joinedTable
	for _, joined := range tables {
		if slices.Contains(catalog.ListSourceTables(), joined.id) {
			catalogTables = append(catalogTables, joined)
		} else if !joined.isDropped {
			otherTables = append(otherTables, joined)
		}
	}
	if err := joiner.fetchTables(catalogTables, catalog.NewEmpty()); err != nil {
		return err
	}
	objects, err := joiner.loadCatalog(catalogTables)
	if err != nil {
		return err
	}
	return joiner.fetchTables(otherTables, objects)
}

func (joiner *joiner) fetchPlan() (encoded []byte, err error) {
	var baseErr error
	for ordinal := 0; ordinal < joiner.NearPeerCount && joiner.canJoinFromBase() && encoded == nil; ordinal++ {
		if encoded, err = joiner.fetchPlanFrom(joiner.Peers[ordinal], planFromBase); err != nil {
			baseErr = errors.Join(baseErr, fmt.Errorf("from a base, %v: %s", joiner.Peers[ordinal], err.Error()))
		}
	}
	if baseErr != nil {
		joiner.options.Logger.Info("cannot join from a base", "error", baseErr)
	}
	if kind := planLiveRows; encoded == nil {
		if joiner.Inventory != nil {
			kind = planComplete
		}
		err = joiner.tryPeers(func(peer Peer) (err error) {
			encoded, err = joiner.fetchPlanFrom(peer, kind)
			return err
		})
	}
	if err != nil {
		return nil, errors.Join(err, baseErr)
	}
	fileSystem := joiner.options.FS
	return encoded, errors.Join(durable.SyncDirectory(fileSystem, joiner.store.getLogDirectory()), durable.MakeDirectory(fileSystem, joiner.getProgressPath("")))
}

// fetchPlanFrom starts over with an empty store. The result is nil after an error.
func (joiner *joiner) fetchPlanFrom(peer Peer, kind planKind) ([]byte, error) {
	if err := errors.Join(joiner.store.Close(), durable.RemoveDirectory(joiner.options.FS, joiner.options.Directory)); err != nil {
		return nil, err
	}
	store, err := Open(joiner.options)
	if err != nil {
		return nil, err
	}
	joiner.store = store
	defer store.SuspendPacing()()
	var plan *joinPlan
	request := planRequest{rootHeight: joiner.RootHeight, kind: kind}
	if kind == planLiveRows && joiner.canJoinFromBase() {
		request.maxRowCount = min(joiner.options.MaxLocalBytes/indexBytesPerRow, maxIndexedRowCount)
	}
	exportKind, encodedRequest := request.encode()
	err = peer.Fetch(exportKind, encodedRequest, func(stream io.Reader) (err error) {
		plan, err = store.importJoinPlan(stream, basePoint{joiner.RootHeight, joiner.ResultRoot}, kind)
		return err
	})
	if err == nil && kind == planComplete {
		err = joiner.Inventory.completePlan(plan)
	}
	if err == nil {
		err = joiner.checkPlan(plan)
	}
	if err != nil {
		return nil, err
	}
	return plan.encode(), nil
}

func (joiner *joiner) getPruning(joined *joinedTable) tablePruning {
	switch versionCount := joined.extent.RecordCount(); {
	case joined.isDropped:
		return tablePruning{joined.prefix, discardedTable, discardedTable, false}
	case keepsAllVersions(joined.id): // It has no secondary index, and anchors only save time.
		return tablePruning{}
	case joiner.Inventory != nil:
		return tablePruning{prefix: joined.prefix, isEvicted: joined.isEvicted}
	default:
		return tablePruning{joined.prefix, versionCount, versionCount, joined.isEvicted}
	}
}

// loadCatalog reads fetched tables through a snapshot that is never published.
func (joiner *joiner) loadCatalog(tables []*joinedTable) (*catalog.Catalog, error) {
	snapshot := &Snapshot{}
	for _, joined := range tables {
		snapshot.tables = append(snapshot.tables, joiner.store.addTable(joined.tableManifest, joiner.getPruning(joined)).getCounts())
	}
	return snapshot.loadCatalog()
}

// appendBaseResult completes the result log of a pruned store, now that the row counts are known.
func (joiner *joiner) appendBaseResult(plan *joinPlan) error {
	record := resultRecord{leaf: plan.leaf, isComplete: true}
	for _, joined := range plan.tables {
		record.tables = tableResult{TableSummary: joined.getSummary(), rowCount: joined.rowCount}.append(record.tables)
	}
	results := recordlog.Open(joiner.store.getResultLogOptions(), plan.resultPrefix, plan.resultExtent)
	if err := results.Append(record.appendPayload(nil)); err != nil {
		return err
	}
	plan.resultExtent = results.CopyExtent()
	return results.Flush(&plan.resultExtent)
}

func (joiner *joiner) commitPlan(plan *joinPlan) (err error) {
	store, baseHeight, runLists := joiner.store, plan.leaf.Height, keyrun.AppendBaseRuns(nil, plan.runs)
	var writeResultHashes func(*lsm.Writer)
	if joiner.Inventory == nil {
		err = joiner.appendBaseResult(plan)
	} else {
		baseHeight, runLists = 0, joiner.Inventory.runLists
		writeResultHashes, err = joiner.Inventory.installResults(store)
	}
	if err := errors.Join(err, store.setIndexesCounted(joiner.isFromBase), durable.SyncDirectory(joiner.options.FS, store.getLogDirectory())); err != nil {
		return err
	}
	return store.lsm.Commit(uint64(plan.leaf.Height), func(writer *lsm.Writer) {
		writeResultManifest(writer, storeFormat{prunedFormatVersion, plan.leaf.Height + 1}, &plan.resultExtent)
		for _, joined := range plan.tables {
			writer.Set(newSpace(spaceManifest, 0, 0), canon.AppendUint64(nil, joined.id), joined.encode())
		}
		writer.Set(newSpace(spacePruning, 0, 0), nil, encodeBase(baseHeight, &plan.resultPrefix))
		for _, joined := range plan.tables {
			writer.Set(newSpace(spacePruning, 0, 0), canon.AppendUint64(nil, joined.id), new(joiner.getPruning(joined)).encode())
		}
		if joiner.Inventory != nil {
			writeResultHashes(writer)
		}
		for _, joined := range plan.tables {
			writeObjects(writer, joined.id, joined.objects)
		}
		if joiner.Inventory != nil {
			(&boundaryTracker{role: BuildsBaseRuns}).writeRecord(writer)
		}
		if joiner.isFromBase {
			writer.Set(newSpace(spaceBaseRuns, 0, 0), runListKey, runLists)
		}
	})
}
