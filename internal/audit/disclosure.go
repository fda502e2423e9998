package audit

import (
	"cmp"
	"fmt"
	"iter"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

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
	// isInherited says that the grant covered a table that this one replaced.
	isInherited bool
	// first is the oldest definition with a covered name, or nil.
	first *history.Definition
	// formerName is the name before first, or the last name if first is nil.
	formerName history.Name
}

// checkVersion returns ErrForbidden if version has such a value. liveHeight is a height at which version is known to be
// the newest of its key, or 0.
func (checker *disclosureChecker) checkVersion(id table.ID, version state.Version, liveHeight proof.Height) error {
	if len(checker.grant.Tables) == 0 || id == catalog.TablesID || version.IsTombstone {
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
	if coverage.isInherited {
		return nil
	}
	isHidden, err := checker.hasValueLostBefore(coverage.first, version, liveHeight)
	if err == nil && isHidden {
		err = fmt.Errorf("%w: the proof would reveal values that were dropped, overwritten or deleted while the table had the name %q, which token %q does not cover; "+
			"use a token that covers that name too", ErrForbidden, coverage.formerName, checker.grant.Name)
	}
	return err
}

// hasValueLostBefore reports whether version was superseded, or a column of it dropped, before definition began.
func (checker *disclosureChecker) hasValueLostBefore(definition *history.Definition, version state.Version, liveHeight proof.Height) (bool, error) {
	if definition == nil {
		return true, nil
	}
	if history.GetMoment(&version.Version).Compare(definition.Start) > 0 {
		return false, nil
	}
	retained, err := definition.Schema.AppendMergedRow(nil, version.Row, nil)
	if hasDroppedField := len(retained) < len(version.Row); err != nil || hasDroppedField || liveHeight >= definition.Start.Height {
		return hasDroppedField, err
	}
	successor, isFound, err := checker.store.FindSuccessor(definition.Schema.ID, version)
	return isFound && history.GetMoment(&successor.Version).Compare(definition.Start) <= 0, err
}

func (checker *disclosureChecker) loadCoverage(id table.ID) (coverage tableCoverage, _ error) {
	for definition, err := range checker.readLineage(id) {
		if err != nil {
			return coverage, err
		}
		switch name := history.GetName(definition.Schema); {
		case !checker.grant.AllowsTable(name.Database, name.Table):
			coverage.formerName = cmp.Or(coverage.formerName, name)
		case definition.Schema.ID != id:
			return tableCoverage{isInherited: true}, nil
		default:
			coverage = tableCoverage{first: definition}
		}
	}
	return coverage, nil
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
