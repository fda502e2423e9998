// Package replay is the deterministic function from a state and a batch to outcomes, row versions and a
// state digest. No result depends on a clock, on map order, on local configuration or on the content of
// a cache. Everything in a batch is untrusted. docs/replay.md states the rules.
package replay

import (
	"fmt"
	"runtime"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Options tune a Replayer. They affect no result.
type Options struct {
	// WorkerCount is the most goroutines that one call of Prepare uses. The default is GOMAXPROCS.
	WorkerCount int
}

// Replayer applies batches to a store, of which it must be the only writer.
type Replayer struct {
	store            *state.Store
	genesisDatabases []string
	workerCount      int
	executor         executor
}

// Result describes an applied batch.
type Result struct {
	state.Result
	// Submissions has the status of each submission of the batch.
	Submissions []SubmissionStatus
}

// New returns a Replayer that continues at the store's height.
func New(store *state.Store, genesis *proof.Genesis, options Options) (*Replayer, error) {
	window, err := loadWindow(store)
	if err != nil {
		return nil, fmt.Errorf("rebuild the conflict window at height=%d: %w", store.Height(), err)
	}
	if options.WorkerCount <= 0 {
		options.WorkerCount = runtime.GOMAXPROCS(0)
	}
	return &Replayer{
		store: store, genesisDatabases: genesis.Databases, workerCount: options.WorkerCount,
		executor: executor{window: window, budgets: map[proof.PartyID]catalog.WorkBudget{}},
	}, nil
}

// Apply applies the batch at the store's height plus 1. It must not be called concurrently.
//
// No content of a transaction or submission causes an error. An error means that the batch is out of
// order, that its format version needs a newer release, or that the store has failed.
func (replayer *Replayer) Apply(prepared *Prepared) (*Result, error) {
	height := prepared.Batch.Header.Height
	result, err := replayer.applyBatch(prepared)
	if err != nil {
		return nil, fmt.Errorf("replay the batch at height=%d: %w", height, err)
	}
	return result, nil
}

func (replayer *Replayer) applyBatch(prepared *Prepared) (*Result, error) {
	header, snapshot := &prepared.Batch.Header, replayer.store.Snapshot()
	if header.Height != snapshot.Height()+1 {
		return nil, fmt.Errorf("expected height=%d", snapshot.Height()+1)
	}
	if err := proof.CheckVersion("the ledger", max(header.FormatVersion, prepared.membership.FormatVersion)); err != nil {
		return nil, err
	}
	writer, err := replayer.store.Begin()
	if err != nil {
		return nil, err
	}
	executor := &replayer.executor
	executor.beginBatch(writer, snapshot, prepared)
	result := &Result{}
	outcomes, err := replayer.executeBatch(prepared, result)
	if err != nil {
		writer.Abort(err)
		return nil, err
	}
	if executor.catalog != snapshot.Catalog() {
		writer.SetCatalog(executor.catalog)
	}
	result.Result, err = writer.Commit(outcomes)
	return result, err
}

func (replayer *Replayer) executeBatch(prepared *Prepared, result *Result) (outcomes []proof.Outcome, err error) {
	executor := &replayer.executor
	if executor.header.Height == 1 {
		if err := executor.createGenesisDatabases(replayer.genesisDatabases); err != nil {
			return nil, err
		}
	}
	if result.Submissions, err = executor.admitSubmissions(prepared); err != nil {
		return nil, err
	}
	if err := executor.advanceJobs(prepared.hasEmptySubmission(result.Submissions)); err != nil {
		return nil, err
	}
	if err := executor.prefetchRows(prepared, result.Submissions); err != nil {
		return nil, err
	}
	outcomes = make([]proof.Outcome, 0, executor.header.TransactionCount)
	for i := range prepared.submissions {
		if outcomes, err = executor.executeSubmission(outcomes, &prepared.submissions[i], result.Submissions[i]); err != nil {
			return nil, err
		}
	}
	return outcomes, executor.finishBatch()
}

// genesisCollation is the default collation of the databases in the genesis file. It is MySQL's default.
const genesisCollation = table.Collation0900AICI

func (executor *executor) createGenesisDatabases(names []string) error {
	executor.beginChanges(0)
	for _, name := range names {
		database := catalog.Database{Name: name, Collation: genesisCollation}
		if err := executor.stageSystemRow(database.EncodeRow()); err != nil {
			return err
		}
	}
	return executor.commitChanges()
}
