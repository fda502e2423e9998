package audit_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

var tableNames = []string{"a", "b", "c"}

const keyCount = 6

// modelRow maps column names to values.
type modelRow map[string]string

// modelTable is a table as a user sees it. It keeps its identity through TRUNCATE and rewrites.
type modelTable struct {
	name string
	rows map[string]modelRow
	// completeJob applies the running ALTER TABLE, which the transaction at jobPosition started.
	completeJob func()
	jobPosition proof.Position
	jobParty    string
}

// entry is an element of a change list, in the form that the model and all sources can produce.
type entry struct {
	history.Moment
	Table, Party string
	Operation    history.Operation
	Old, New     modelRow
}

// model generates a random ledger, and records its changes without package history.
type model struct {
	*audittest.Verifier
	t       *testing.T
	random  *rand.Rand
	prover  *audit.Prover
	tables  map[string]*modelTable
	entries []entry
	// feedOnly holds the copies that the first table of a name brought by a rename.
	feedOnly []entry
	// firstHeights has the height at which each name was first used.
	firstHeights map[string]proof.Height
	// states[h] maps table names to their rows at height h.
	states []map[string]map[string]modelRow
	// current is the origin of the entries that are being recorded.
	current entry
}

// step is a transaction and its effect on the model if it commits.
type step struct {
	party proof.PartyID
	body  *txbody.Body
	apply func()
}

func generateModel(t *testing.T, seed uint64) *model {
	genesis := prooftest.NewGenesis(3, 1, 3)
	genesis.Limits.SchemaStepRows = 2
	if seed%2 == 1 {
		prooftest.SetFormatVersion(genesis, 1)
	} else if seed%4 == 0 {
		genesis.Limits.BaseMiB = 1 // Each new table ID counts as that much.
	}
	generated := &model{
		Verifier: audittest.New(t, audittest.Options{Genesis: genesis}), t: t, random: rand.New(rand.NewPCG(seed, 0)),
		tables: map[string]*modelTable{}, firstHeights: map[string]proof.Height{}, states: make([]map[string]map[string]modelRow, 2),
	}
	for range 150 {
		generated.appendRandomBatch()
		if generated.random.IntN(20) == 0 {
			generated.Countersign()
		}
		if genesis.Limits.BaseMiB == 1 && generated.random.IntN(10) == 0 {
			generated.reportBaseRuns()
		}
	}
	generated.appendRandomBatch()
	generated.Countersign()
	generated.prover = audit.NewProver(generated.Source)
	t.Cleanup(generated.prover.Close)
	return generated
}

// appendRandomBatch builds all transactions on one snapshot, so that some abort.
func (model *model) appendRandomBatch() {
	var steps []step
	for index := range model.random.IntN(4) {
		steps = append(steps, model.chooseStep(index == 0))
	}
	model.appendSteps(steps)
}

// reportBaseRuns lets most of the due base runs take effect.
func (model *model) reportBaseRuns() {
	for run, isDue := model.BuildNextReport(); isDue && model.random.IntN(8) > 0; run, isDue = model.BuildNextReport() {
		body := &txbody.Body{Commands: []txbody.Command{txbody.ReportRun{Run: run}}}
		model.appendSteps([]step{{1, body, func() {}}, {2, body, func() {}}})
	}
}

func (model *model) appendSteps(steps []step) {
	var submissions []proof.Submission
	for _, next := range steps {
		submissions = append(submissions, model.SignSubmission(model.GetReplica(next.party), replaytest.NewTransaction(next.party, next.body)))
	}
	model.Now = model.Now.Add(time.Duration(model.random.IntN(2)) * time.Second) // That makes a job step due.
	firstPosition := model.LastPosition() + 1
	result := model.AppendBatch(submissions...)
	model.completeJobs(result.Height)
	for index, next := range steps {
		model.current = entry{Moment: history.Moment{Height: result.Height, Position: firstPosition + proof.Position(index)}, Party: fmt.Sprint("party", next.party)}
		if result.Outcomes[index].IsCommitted() {
			next.apply()
		}
	}
	rowsByName := map[string]map[string]modelRow{}
	for name, current := range model.tables {
		rowsByName["trade."+name] = maps.Clone(current.rows)
	}
	model.states = append(model.states, rowsByName)
}

func (model *model) completeJobs(height proof.Height) {
	for _, current := range slices.Collect(maps.Values(model.tables)) {
		result, hasEnded, err := catalog.ReadJobResult(model.Store.Snapshot().GetData, current.jobPosition)
		require.NoError(model.t, err)
		if hasEnded && result.Code == proof.OutcomeCommitted {
			model.current = entry{Moment: history.Moment{Height: height, Position: current.jobPosition}, Party: current.jobParty}
			current.jobPosition = 0
			current.completeJob()
		}
	}
}

func (model *model) recordEntry(name string, operation history.Operation, oldRow, newRow modelRow) {
	model.entries = append(model.entries, entry{model.current.Moment, "trade." + name, model.current.Party, operation, oldRow, newRow})
}

func (model *model) listCopies(current *modelTable) (copies []entry) {
	for _, row := range current.rows {
		copies = append(copies, entry{Moment: model.current.Moment, Table: "trade." + current.name, Operation: history.OperationCopy, New: row})
	}
	return copies
}

func (model *model) releaseName(current *modelTable, operation history.Operation) {
	model.recordEntry(current.name, operation, nil, nil)
	delete(model.tables, current.name)
}

func (model *model) assignName(current *modelTable, name string, operation history.Operation) {
	isFirst := model.firstHeights[name] == 0
	current.name, model.tables[name], model.firstHeights[name] = name, current, cmp.Or(model.firstHeights[name], model.current.Height)
	if !isFirst || operation != history.OperationCreateTable {
		model.recordEntry(name, operation, nil, nil)
	}
	if isFirst && operation == history.OperationRenameTable {
		model.feedOnly = append(model.feedOnly, model.listCopies(current)...)
	} else {
		model.entries = append(model.entries, model.listCopies(current)...)
	}
}

// editRows replaces each row with an edited copy, because recorded entries and states share the old ones.
func (current *modelTable) editRows(edit func(modelRow)) {
	for key, row := range current.rows {
		current.rows[key] = maps.Clone(row)
		edit(current.rows[key])
	}
}
