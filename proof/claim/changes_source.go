package claim

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// provenTable is the content of an authentic TableChanges.
type provenTable struct {
	*provenLog
	// hasStartRows says that byIndex has every selected row that existed before the span.
	hasStartRows bool
}

func (changes *TableChanges) verify(anchor *Anchor, span history.TableSpan, key []byte, part Part) (proven provenTable, err error) {
	scope := logScope{anchor, changes.StateRange, span.FirstHeight, span.LastHeight, key, part}
	if err := scope.verifyStates(); err != nil {
		return proven, err
	}
	log, err := scope.verifyLog(changes.LogProof, span.Schema)
	if err != nil {
		return proven, err
	}
	if err := changes.verifyEarlierVersions(log, span.HasCopies && part.IsWhole()); err != nil {
		return proven, fmt.Errorf("versions of table=%d before height=%d: %w", span.Schema.ID, span.FirstHeight, err)
	}
	return provenTable{log, part.IsWhole() && (log.start.VersionCount == 0 || len(changes.LiveVersions) > 0)}, nil
}

func (changes *TableChanges) verifyEarlierVersions(log *provenLog, canListCopies bool) error {
	stream, isComplete := changes.PreviousVersions, len(changes.LiveVersions) > 0
	if isComplete {
		if len(stream) > 0 || !canListCopies {
			return proof.NewInvalidError(`the member "live_versions" is only for copies, and excludes "previous_versions"`)
		}
		stream = changes.LiveVersions
	}
	if len(stream) > 0 {
		err := verifyStream(bytes.NewReader(stream), log.start, isComplete, func(index proof.VersionIndex, encoded []byte) (err error) {
			log.byIndex[index], err = proof.DecodeVersion(bytes.Clone(encoded))
			return err
		})
		if err != nil {
			return err
		}
	}
	for _, version := range log.versions {
		if _, isProven := log.byIndex[version.Previous]; version.HasPrevious && !isProven {
			return proof.NewInvalidError("version index=%d is missing", version.Previous)
		}
	}
	return nil
}

// provenSource implements history.Source with the content of a document.
type provenSource map[table.ID]provenTable

func (provenSource) IsBackward() bool { return false }

func (source provenSource) listMoments() (moments []history.Moment) {
	for _, id := range slices.Sorted(maps.Keys(source)) {
		moments = appendMoments(moments, source[id].versions)
	}
	return moments
}

func (source provenSource) ReadVersions(ids []table.ID, firstHeight, lastHeight proof.Height) iter.Seq2[history.RowVersion, error] {
	var selected []history.RowVersion
	for _, id := range ids {
		selected = source[id].appendVersions(selected, id, firstHeight, lastHeight)
	}
	slices.SortStableFunc(selected, history.CompareVersions)
	return func(yield func(history.RowVersion, error) bool) {
		for _, version := range selected {
			if !yield(version, nil) {
				return
			}
		}
	}
}

func (log *provenLog) appendVersions(selected []history.RowVersion, id table.ID, firstHeight, lastHeight proof.Height) []history.RowVersion {
	compareHeight := func(version proof.Version, height proof.Height) int { return cmp.Compare(version.Height, height) }
	begin, _ := slices.BinarySearchFunc(log.versions, firstHeight, compareHeight)
	end, _ := slices.BinarySearchFunc(log.versions, lastHeight+1, compareHeight)
	for _, version := range log.versions[begin:end] {
		row := history.RowVersion{Table: id, Version: version}
		if version.HasPrevious {
			row.OldRow = log.byIndex[version.Previous].Row
		}
		selected = append(selected, row)
	}
	return selected
}

// hasRowAt reports whether the log of one key has a row once the versions at moment are written.
func (log *provenLog) hasRowAt(moment history.Moment) (hasRow bool) {
	for _, index := range slices.Sorted(maps.Keys(log.byIndex)) {
		if version := log.byIndex[index]; history.GetMoment(&version).Compare(moment) <= 0 {
			hasRow = !version.IsTombstone
		}
	}
	return hasRow
}

func (source provenSource) VisitRows(id table.ID, height proof.Height, visit func(key, row []byte) error) error {
	if !source[id].hasStartRows {
		return nil
	}
	rows, versions := map[string][]byte{}, source[id].byIndex
	for _, index := range slices.Sorted(maps.Keys(versions)) {
		if version := versions[index]; version.Height <= height {
			rows[string(version.Key)] = version.Row
		}
	}
	maps.DeleteFunc(rows, func(_ string, row []byte) bool { return row == nil })
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if err := visit([]byte(key), rows[key]); err != nil {
			return err
		}
	}
	return nil
}
