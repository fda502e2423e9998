package replay

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// sumStoredMiB returns the stored bytes of all parties, removed ones included, rounded down.
func (executor *executor) sumStoredMiB() uint64 {
	var byteCount uint64
	for i := range executor.usage.Parties {
		byteCount += executor.usage.Parties[i].StoredBytes
	}
	return byteCount >> 20
}

// markBoundary ends a base with this batch if it has raised sumStoredMiB from initialMiB to Limits.BaseMiB beyond the last boundary.
func (executor *executor) markBoundary(initialMiB uint64) error {
	storedMiB := executor.sumStoredMiB()
	if storedMiB == initialMiB || !executor.rules.HasBases() {
		return nil
	}
	executor.beginChanges(0)
	last, isFound, err := catalog.ReadLastBoundary(executor.getData)
	if err != nil || storedMiB-last.StoredMiB < uint64(executor.membership.Limits.BaseMiB) {
		return err
	}
	boundary := catalog.Boundary{Height: executor.header.Height, StoredMiB: storedMiB}
	if isFound {
		boundary.Number = last.Number + 1
	}
	if err := executor.stageSystemRows(boundary.EncodeRows()...); err != nil {
		return err
	}
	return executor.commitChanges()
}

// reportRun replaces the party's earlier report of the same span, so that a wrong one cannot block all later bases.
func (run *commandRun) reportRun(reported keyrun.BaseRun) error {
	boundary, isFound, err := catalog.ReadBoundary(run.getData, reported.LastBase)
	if err != nil {
		return err
	} else if !isFound || boundary.Height != reported.LastHeight || !reported.IsScheduled() {
		return newAbort(proof.OutcomeInvalidValue, "span of a base run")
	}
	effective, err := catalog.ReadRuns(run.getData)
	if err != nil {
		return err
	}
	begin, end, canTakeEffect := keyrun.FindReplacedRuns(effective, reported.Span)
	if !canTakeEffect {
		return newAbort(proof.OutcomeConflict, "span of a base run")
	}
	var ownReports []keyrun.BaseRun
	reportCount := 1
	for _, party := range run.membership.Parties {
		reports, err := catalog.ReadRunReports(run.getData, party.ID)
		if err != nil {
			return err
		} else if party.ID == run.party.ID {
			ownReports = reports
		} else if slices.Contains(reports, reported) {
			reportCount++
		}
	}
	if run.affectedRows = uint64(max(run.membership.Quorum()-reportCount, 0)); run.affectedRows == 0 {
		return run.stageSystemRow(catalog.EncodeRunsRow(slices.Replace(effective, begin, end, reported)))
	}
	ownReports = slices.DeleteFunc(ownReports, func(earlier keyrun.BaseRun) bool {
		_, _, canTakeEffect := keyrun.FindReplacedRuns(effective, earlier.Span)
		return !canTakeEffect || earlier.Span == reported.Span
	})
	return run.stageSystemRow(catalog.EncodeRunReportsRow(run.party.ID, append(ownReports, reported)))
}
