package state

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A store that adopts base runs and has Options.MaxLocalBytes joins from a base: at the last boundary of a list of runs in
// effect, which then are its whole indexes. It reads no offloaded version and sorts nothing. Such a plan is a durable record
// with that list, and a join plan for its boundary. It must come from the party's own nodes, because no root covers its row counts.

// PlanRequest selects a join plan.
type PlanRequest struct {
	RootHeight proof.Height
	IsFromBase bool
}

// indexBytesPerRow is a low estimate of a row's local index entries, with the runs from which a join merges them.
const indexBytesPerRow = 40

// writeBaseRuns starts a plan with the runs in effect at windowBase, and returns their boundary.
func (store *Store) writeBaseRuns(output io.Writer, windowBase proof.Height) (proof.Height, error) {
	snapshot, err := store.readCounts(windowBase)
	if err != nil {
		return 0, err
	}
	runs, err := catalog.ReadRuns(snapshot.GetData)
	if err != nil {
		return 0, err
	}
	if keyrun.CountBases(runs) < 2 { // The row of boundary 0 follows its height.
		return 0, fmt.Errorf("no base is in effect at height=%d", windowBase)
	}
	_, err = output.Write(durable.AppendRecord(nil, keyrun.AppendBaseRuns(nil, runs)))
	return runs[len(runs)-1].LastHeight, err
}

func (joiner *joiner) canJoinFromBase() bool {
	return joiner.options.MaxLocalBytes > 0 && joiner.options.BaseRunRole == AdoptsBaseRuns
}

// checkPlan refuses a plan that the store could not finish.
func (joiner *joiner) checkPlan(plan *joinPlan) error {
	if maxBytes := joiner.options.MaxLocalBytes; len(plan.runs) == 0 && maxBytes > 0 && plan.liveCount*indexBytesPerRow > maxBytes {
		return fmt.Errorf("the indexes of %d rows exceed the local limit of %d MiB, so the join needs base runs from the party's verifier", plan.liveCount, maxBytes>>20)
	}
	if len(plan.runs) > 0 && plan.runs[len(plan.runs)-1].LastHeight != plan.leaf.Height {
		return fmt.Errorf("%w: the base runs do not end at height=%d", ErrUnauthentic, plan.leaf.Height)
	}
	for _, run := range plan.runs {
		if _, err := joiner.store.baseRuns.storage.Open(joiner.ctx, run); err != nil {
			return errors.New(err.Error()) // The join's own files are intact.
		}
	}
	return nil
}

// CheckJoinedRuns follows the import of the heights after a join. It checks that each active base run has been in effect since
// the base height. Otherwise the error wraps ErrUnauthentic, and the store is useless.
func (store *Store) CheckJoinedRuns() error {
	unconfirmed := store.baseRuns.ListActive()
	confirmRuns := func(getRow catalog.Getter) error {
		effective, err := catalog.ReadRuns(getRow)
		unconfirmed = slices.DeleteFunc(unconfirmed, func(run keyrun.BaseRun) bool { return slices.Contains(effective, run) })
		return err
	}
	// The versions are authenticated, whereas a lookup would depend on the runs.
	count := proof.VersionIndex(store.Snapshot().VersionCount(catalog.RunsID))
	for index := count; index > 0 && len(unconfirmed) > 0; index-- {
		version, err := store.ReadVersion(catalog.RunsID, index-1)
		if err == nil {
			err = confirmRuns(func(table.ID, []byte) ([]byte, error) { return version.Row, nil })
		}
		if err != nil {
			return err
		}
		if version.Height <= store.BaseHeight() {
			break
		}
	}
	if len(unconfirmed) > 0 {
		return fmt.Errorf("%w: the base run %s of the join plan has not been in effect", ErrUnauthentic, unconfirmed[0].Span)
	}
	return nil
}

func (importer *planImporter) importBaseRuns() error {
	return importer.readRecord(func(record *canon.Reader) error {
		if importer.plan.runs = keyrun.ReadBaseRuns(record); len(importer.plan.runs) == 0 {
			return errors.New("the plan has no base runs")
		}
		return nil
	})
}
