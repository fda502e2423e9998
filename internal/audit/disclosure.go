package audit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxCheckedSuccessors bounds the search for a later version that restores a key or an index entry.
const maxCheckedSuccessors = 64

// disclosureChecker refuses the values that a table lost before it first had a name that grant covers. A version's hash
// covers its whole row, so a proof cannot redact them. Later names restrict nothing, because a rename could otherwise
// make a covered row unprovable.
type disclosureChecker struct {
	grant     httpapi.Grant
	store     *state.Store
	snapshot  *state.Snapshot
	coverages map[table.ID]tableCoverage
}

// tableCoverage says from when a grant covers a table.
type tableCoverage struct {
	// isComplete says that the grant covers the table's first name, or covered a table that this one replaced.
	isComplete bool
	// first is the oldest definition with a covered name, or nil. firstSnapshot is at the height of its start.
	first         *history.Definition
	firstSnapshot *state.Snapshot
	// formerName is the name before first, or the last name if first is nil.
	formerName history.Name
}

// checkVersion returns ErrForbidden if version has such a value. liveHeight is a height at which version is known to be
// the newest of its key, or 0.
func (checker *disclosureChecker) checkVersion(id table.ID, version state.Version, liveHeight proof.Height) error {
	return checker.checkTable(id, func(coverage tableCoverage) (bool, error) {
		return checker.hasValueLostBefore(coverage, version, liveHeight)
	})
}

// checkRangeProof returns ErrForbidden if an entry of rangeProof has such a value. Blocks are hashed as a whole, so that
// includes the entries outside the requested range.
func (checker *disclosureChecker) checkRangeProof(ctx context.Context, schema *table.Schema, index *table.Index, rangeProof *keyrun.RangeProof) error {
	return checker.checkTable(schema.ID, func(coverage tableCoverage) (bool, error) {
		var isLost bool
		var checkErr error
		err := rangeProof.VisitEntries(func(entry []byte, height proof.Height) {
			switch checkErr = cmp.Or(checkErr, ctx.Err()); {
			case isLost || checkErr != nil:
			case coverage.first == nil:
				isLost = true
			case height <= coverage.first.Start.Height:
				isLost, checkErr = checker.isEntryLostBefore(coverage, schema, index, entry)
			}
		})
		return isLost, cmp.Or(err, checkErr)
	})
}

// checkTable calls hasLostValue if the table had a name outside the grant before its first covered one.
func (checker *disclosureChecker) checkTable(id table.ID, hasLostValue func(tableCoverage) (bool, error)) error {
	if len(checker.grant.Tables) == 0 || id == catalog.TablesID || id == catalog.ErasureRequestsID {
		return nil
	}
	coverage, isLoaded := checker.coverages[id]
	if !isLoaded {
		var err error
		if coverage, err = checker.loadCoverage(id); err != nil {
			return err
		}
		checker.coverages[id] = coverage
	}
	if coverage.isComplete {
		return nil
	}
	isHidden, err := hasLostValue(coverage)
	if err == nil && isHidden {
		err = fmt.Errorf("%w: the proof would reveal values that were dropped, overwritten or deleted while the table had the name %q, which token %q does not cover; "+
			"use a token that covers that name too", ErrForbidden, coverage.formerName, checker.grant.Name)
	}
	return err
}

// isEntryLostBefore reports whether the row of an entry of index lacked that entry when coverage began, and in its next
// maxCheckedSuccessors versions.
func (checker *disclosureChecker) isEntryLostBefore(coverage tableCoverage, schema *table.Schema, index *table.Index, entry []byte) (isLost bool, err error) {
	key := entry
	if index.ID != table.PrimaryIndex {
		if _, key, err = table.SplitKey(entry, len(index.Columns)); err != nil {
			return false, err
		}
	}
	version, isFound, err := coverage.firstSnapshot.GetVersion(schema.ID, key)
	if !isFound {
		return false, err // The row is newer, which an entry of a base run does not show.
	}
	for err == nil && version.HasPrevious && history.GetMoment(&version.Version).Compare(coverage.first.Start) > 0 {
		version, err = checker.store.ReadVersion(schema.ID, version.Previous)
	}
	for successorCount := 0; err == nil && isFound && successorCount <= maxCheckedSuccessors; successorCount++ {
		if !version.IsTombstone {
			if index.ID == table.PrimaryIndex {
				return false, nil
			}
			if actual, err := schema.AppendIndexEntry(nil, index, key, version.Row); err != nil || bytes.Equal(actual, entry) {
				return false, err
			}
		}
		version, isFound, err = checker.store.FindSuccessor(schema.ID, version)
	}
	return true, err
}

// hasValueLostBefore reports whether version was superseded, or a column of it dropped, before coverage began.
// The only value of a tombstone is its key, which is lost unless it was inserted again.
func (checker *disclosureChecker) hasValueLostBefore(coverage tableCoverage, version state.Version, liveHeight proof.Height) (bool, error) {
	definition := coverage.first
	if definition == nil {
		return true, nil
	}
	if history.GetMoment(&version.Version).Compare(definition.Start) > 0 {
		return false, nil
	}
	if version.IsTombstone {
		return checker.isEntryLostBefore(coverage, definition.Schema, definition.Schema.GetIndex(table.PrimaryIndex), version.Key)
	}
	retained, err := definition.Schema.AppendMergedRow(nil, version.Row, nil)
	if hasDroppedField := len(retained) < len(version.Row); err != nil || hasDroppedField || liveHeight >= definition.Start.Height {
		return hasDroppedField, err
	}
	successor, isFound, err := checker.store.FindSuccessor(definition.Schema.ID, version)
	return isFound && history.GetMoment(&successor.Version).Compare(definition.Start) <= 0, err
}

func (checker *disclosureChecker) loadCoverage(id table.ID) (coverage tableCoverage, err error) {
	for definition, err := range checker.readLineage(id) {
		if err != nil {
			return coverage, err
		}
		switch name := history.GetName(definition.Schema); {
		case !checker.grant.AllowsTable(name.Database, name.Table):
			coverage.formerName = cmp.Or(coverage.formerName, name)
		case definition.Schema.ID != id:
			return tableCoverage{isComplete: true}, nil
		default:
			coverage = tableCoverage{first: definition}
		}
	}
	if coverage.first == nil {
		return coverage, nil
	}
	if coverage.formerName == (history.Name{}) {
		return tableCoverage{isComplete: true}, nil
	}
	coverage.firstSnapshot, err = checker.store.SnapshotAt(coverage.first.Start.Height)
	return coverage, err
}

// readLineage yields the definitions of a table and then of those that it replaced, from the newest. It stops after an error.
func (checker *disclosureChecker) readLineage(id table.ID) iter.Seq2[*history.Definition, error] {
	return func(yield func(*history.Definition, error) bool) {
		version, isFound, err := checker.snapshot.GetVersion(catalog.TablesID, catalog.EncodeTableKey(id))
		for isFound && err == nil {
			var predecessor table.ID
			if !version.IsTombstone {
				definition, err := history.DecodeDefinition(version.Index, &version.Version)
				if !yield(definition, err) || err != nil {
					return
				}
				predecessor = definition.Predecessor
			}
			if version.HasPrevious {
				version, err = checker.store.ReadVersion(catalog.TablesID, version.Previous)
			} else {
				version, isFound, err = checker.snapshot.GetVersion(catalog.TablesID, catalog.EncodeTableKey(predecessor))
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}
