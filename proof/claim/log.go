package claim

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// LogProof proves the requested versions of one version log. Exactly one field is set.
type LogProof struct {
	Range   *VersionRange `json:"range,omitempty"`
	History *RowHistory   `json:"history,omitempty"`
	// Absence proves that the key has no version up to the last height.
	Absence *keyrun.RangeProof `json:"absence,omitempty"`
	// Later proves the same where a base run has the key, without its first height.
	Later *LaterRow `json:"later,omitempty"`
}

// LaterRow is the first version of a key, above the last height.
type LaterRow struct {
	// Table is at the statement's last height.
	Table TableProof   `json:"table"`
	First VersionProof `json:"first"`
}

// StateRange holds the states before the first height, unless that is 1, and at the last height. It is
// empty for the changes of one key.
type StateRange struct {
	StartState *StateProof `json:"start_state,omitempty"`
	EndState   *StateProof `json:"end_state,omitempty"`
}

// VersionRange holds all versions between the version counts in a StateRange, or a Part of them.
type VersionRange struct {
	Start    *TableProof   `json:"start,omitempty"`
	End      TableProof    `json:"end"`
	Versions []proof.Bytes `json:"versions,omitempty"`
	Path     []proof.Hash  `json:"path,omitempty"`
}

// RowHistory is a chain of versions of one key.
type RowHistory struct {
	// Table is at the statement's last height.
	Table  TableProof `json:"table"`
	Newest RowProof   `json:"newest"`
	// Earlier follows the previous indexes from Newest to the key's first version, or to its last one
	// before the first height.
	Earlier []VersionProof `json:"earlier,omitempty"`
}

// logScope is the question that a LogProof must answer.
type logScope struct {
	*Anchor
	StateRange
	firstHeight, lastHeight proof.Height
	// key is empty for all rows.
	key  []byte
	part Part
}

// provenLog is the content of an authentic LogProof.
type provenLog struct {
	// versions are those in the scope, oldest first.
	versions []proof.Version
	// byIndex holds versions, and the proven ones before the scope.
	byIndex map[proof.VersionIndex]proof.Version
	// start is the table before the scope or, for a Part, at its end. It is set only for a VersionRange.
	start proof.TableSummary
}

func (scope logScope) verifyStates() error {
	isWholeTable, statement := len(scope.key) == 0, &scope.Statement.Statement
	switch {
	case isWholeTable != (scope.EndState != nil) || (isWholeTable && scope.firstHeight > 1) != (scope.StartState != nil):
		return proof.NewInvalidError(`the members "start_state" and "end_state" do not match "key" and "from_height"`)
	case !isWholeTable:
		return nil
	case scope.StartState != nil:
		if err := scope.StartState.verify(statement, scope.firstHeight-1); err != nil {
			return err
		}
	}
	return scope.EndState.verify(statement, scope.lastHeight)
}

// verifyLog requires that verifyStates has succeeded.
func (scope logScope) verifyLog(log LogProof, schema *table.Schema) (proven *provenLog, err error) {
	proven = &provenLog{byIndex: map[proof.VersionIndex]proof.Version{}}
	switch hasKey := len(scope.key) > 0; {
	case !hasKey && log.Range != nil && log == LogProof{Range: log.Range}:
		err = scope.verifyRange(proven, log.Range, schema.ID)
	case hasKey && log.History != nil && log == LogProof{History: log.History}:
		err = scope.verifyHistory(proven, log.History, schema.ID)
	case hasKey && log.Absence != nil && log == LogProof{Absence: log.Absence}:
		err = scope.verifyAbsence(log.Absence, schema)
	case hasKey && log.Later != nil && log == LogProof{Later: log.Later}:
		err = scope.verifyLaterRow(log.Later, schema.ID)
	default:
		err = proof.NewInvalidError(`expected the member "range" for a table, and "history", "absence" or "later" for a key`)
	}
	if err != nil {
		return nil, fmt.Errorf("changes of table=%d: %w", schema.ID, err)
	}
	return proven, nil
}

func (scope logScope) verifyRange(proven *provenLog, versionRange *VersionRange, id table.ID) error {
	if (versionRange.Start == nil) != (scope.StartState == nil) {
		return proof.NewInvalidError(`the member "start" does not match "start_state"`)
	}
	end, err := scope.EndState.verifyTable(&versionRange.End, id)
	if err == nil && versionRange.Start != nil {
		proven.start, err = scope.StartState.verifyTable(versionRange.Start, id)
	}
	if err != nil {
		return err
	}
	beginIndex, endIndex := scope.part.SelectIndexes(proven.start.VersionCount, end.VersionCount)
	if expected := endIndex - beginIndex; uint64(len(versionRange.Versions)) != expected {
		return proof.NewInvalidError("expected %d versions, actual %d", expected, len(versionRange.Versions))
	}
	if !scope.part.IsWhole() {
		proven.start = end
	}
	firstIndex := proof.VersionIndex(beginIndex)
	proven.versions, err = verifyAdjacentVersions(end, firstIndex, versionRange.Versions, versionRange.Path)
	for offset, version := range proven.versions {
		proven.byIndex[firstIndex+proof.VersionIndex(offset)] = version
	}
	return err
}

func verifyAdjacentVersions(summary proof.TableSummary, firstIndex proof.VersionIndex, encodings []proof.Bytes, path []proof.Hash) (versions []proof.Version, err error) {
	versions = make([]proof.Version, len(encodings))
	hashes := make([]proof.Hash, len(encodings))
	for index, encoded := range encodings {
		hashes[index] = proof.HashVersion(encoded)
		versions[index], err = proof.DecodeVersion(encoded)
		if err != nil {
			return nil, err
		}
	}
	return versions, merkle.VerifyRange(hashes, uint64(firstIndex), summary.VersionCount, path, summary.VersionRoot)
}

func (scope logScope) verifyHistory(proven *provenLog, chain *RowHistory, id table.ID) error {
	summary, err := scope.State.verifyTable(&chain.Table, id)
	if err != nil {
		return err
	}
	version, err := chain.Newest.verifyAt(summary, scope.lastHeight)
	if err != nil {
		return err
	}
	if !bytes.Equal(version.Key, scope.key) {
		return proof.NewInvalidError("expected key %x, actual %x", scope.key, version.Key)
	}
	earlier := chain.Earlier
	proven.byIndex[chain.Newest.Index] = version
	for version.Height >= scope.firstHeight {
		proven.versions = append(proven.versions, version)
		if !version.HasPrevious {
			break
		}
		if len(earlier) == 0 || earlier[0].Index != version.Previous {
			return proof.NewInvalidError("version index=%d is missing from the history", version.Previous)
		}
		if version, err = earlier[0].verify(summary); err != nil {
			return err
		}
		proven.byIndex[earlier[0].Index] = version
		earlier = earlier[1:]
	}
	if len(earlier) > 0 {
		return proof.NewInvalidError("the history has %d surplus versions", len(earlier))
	}
	slices.Reverse(proven.versions)
	return nil
}

func (scope logScope) verifyAbsence(absence *keyrun.RangeProof, schema *table.Schema) error {
	selection, isSingleKey, err := KeyRange{From: scope.key, To: scope.key}.Resolve(schema, scope.lastHeight)
	if err != nil {
		return err
	}
	candidates, err := absence.Verify(scope.Statement.KeyIndexRoot, selection)
	if err == nil && (!isSingleKey || len(candidates.Keys)+len(candidates.UndatedKeys) > 0) {
		return proof.NewInvalidError("key=%x is incomplete or has versions", scope.key)
	}
	return err
}

func (scope logScope) verifyLaterRow(later *LaterRow, id table.ID) error {
	summary, err := scope.State.verifyTable(&later.Table, id)
	if err != nil {
		return err
	}
	key, err := later.First.verifyFirstAfter(summary, scope.lastHeight)
	if err == nil && !bytes.Equal(key, scope.key) {
		err = proof.NewInvalidError("expected key %x, actual %x", scope.key, key)
	}
	return err
}
