package lsm

import (
	"bytes"

	"github.com/vinterhall/vinterdb/internal/storage/state/baserun"
)

// ListBaseLeaves returns the leaves of base runs that another node reads for search. That node has the filters of a space
// with random keys. Of any other space it knows only the gaps that earlier results of ListBaseLeaves have shown it.
func (db *DB) ListBaseLeaves(space Space, search *baserun.Search) (leaves []baserun.Leaf, err error) {
	base := db.getBaseSpace(space)
	if base == nil || base.index.IsAfterLastKey(search.Lower) {
		return nil, nil
	} else if db.hasRandomKeys(space) {
		leaves, _, err = base.index.ListLeaves(search, true)
		return leaves, db.reportDamage(err)
	}
	known, isInGap, shouldProbe := base.witnessedGaps.lookUpGap(search.Lower)
	if isInGap && known.extendsTo(search.Upper) {
		return nil, nil
	}
	leaves, hasEntry, err := base.index.ListLeaves(search, false)
	if err != nil || !shouldProbe {
		return leaves, db.reportDamage(err)
	} else if hasEntry {
		base.witnessedGaps.refundProbe()
		return leaves, nil
	}
	reader := base.acquireReader(nil)
	next, err := reader.FindNextKey(search.Lower)
	if err == nil && (next == nil || bytes.Compare(search.Lower, next) < 0) {
		base.witnessedGaps.addGap(search.Lower, next)
	}
	return leaves, db.releaseReader(base, reader, err)
}
