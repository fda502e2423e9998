// Package changelist supplies package history with the versions in a node's stores.
package changelist

import (
	"cmp"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Scanner finds the definitions with some names in the catalog's version log, which has no index by name.
// It is not safe for concurrent use.
type Scanner struct {
	ledger   *ledger.Store
	state    *state.Store
	snapshot *state.Snapshot
	// nextIndex is the first catalog version that has not been scanned.
	nextIndex proof.VersionIndex
	// named is keyed by folded name, and current holds those of its definitions that have not ended.
	named   map[history.Name][]*history.Definition
	current map[proof.VersionIndex]*history.Definition
	// databases has the folded names of those in which each name is added to named at its first definition.
	databases []string
}

// NewScanner returns a scanner that has read nothing.
func NewScanner(ledgerStore *ledger.Store, stateStore *state.Store, names ...history.Name) *Scanner {
	scanner := &Scanner{
		ledger: ledgerStore, state: stateStore,
		named: map[history.Name][]*history.Definition{}, current: map[proof.VersionIndex]*history.Definition{},
	}
	for _, name := range names {
		scanner.named[name.Fold()] = nil
	}
	return scanner
}

// AddDatabase selects every present, past and future name in a database. It must precede the first AdvanceTo.
func (scanner *Scanner) AddDatabase(name string) {
	scanner.databases = append(scanner.databases, table.FoldName(name))
}

// ListNames returns the folded names that a table has had up to the scanned height, in the order of their text.
func (scanner *Scanner) ListNames() []history.Name {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(scanner.named)), func(name history.Name) bool { return len(scanner.named[name]) == 0 })
	texts := make(map[history.Name]string, len(names))
	for _, name := range names {
		texts[name] = name.String()
	}
	slices.SortFunc(names, func(left, right history.Name) int { return cmp.Compare(texts[left], texts[right]) })
	return names
}

// LoadTimeline returns the whole history of a name up to snapshot, with that of renamed tables. It has no
// Definitions if no table ever had the name.
func LoadTimeline(ledgerStore *ledger.Store, stateStore *state.Store, snapshot *state.Snapshot, database, tableName string) (*history.Timeline, error) {
	name := history.Name{Database: database, Table: tableName}
	scanner := NewScanner(ledgerStore, stateStore, name)
	if err := scanner.AdvanceTo(snapshot); err != nil {
		return nil, err
	}
	return scanner.BuildTimeline(name, 1, true)
}

// AdvanceTo scans the versions up to snapshot, which must not be older than the last one. It invalidates
// the timelines built before.
func (scanner *Scanner) AdvanceTo(snapshot *state.Snapshot) error {
	for version, err := range scanner.state.ReadVersions(catalog.TablesID, scanner.nextIndex, proof.VersionIndex(snapshot.VersionCount(catalog.TablesID))) {
		if err == nil {
			err = scanner.addVersion(&version)
		}
		if err != nil {
			return err
		}
		scanner.nextIndex++
	}
	scanner.snapshot = snapshot
	return nil
}

func (scanner *Scanner) addVersion(version *state.Version) error {
	if ended := scanner.current[version.Previous]; version.HasPrevious && ended != nil {
		delete(scanner.current, version.Previous)
		if err := ended.SetSuccessor(&version.Version); err != nil {
			return err
		}
	}
	name, err := history.DecodeName(&version.Version)
	definitions, isSelected := scanner.named[name.Fold()]
	if err != nil || !isSelected && !slices.Contains(scanner.databases, name.Fold().Database) || version.IsTombstone {
		return err
	}
	definition, err := history.DecodeDefinition(version.Index, &version.Version)
	if err == nil {
		scanner.named[name.Fold()], scanner.current[version.Index] = append(definitions, definition), definition
	}
	return err
}

// HasFound reports whether a table has had one of the scanner's names up to the scanned height.
func (scanner *Scanner) HasFound(name history.Name) bool { return len(scanner.named[name.Fold()]) > 0 }

// BuildTimeline returns the timeline of one of the scanner's names, from firstHeight to the scanned height.
func (scanner *Scanner) BuildTimeline(name history.Name, firstHeight proof.Height, followsRenames bool) (*history.Timeline, error) {
	scope := history.Scope{FirstHeight: firstHeight, LastHeight: scanner.snapshot.Height(), FollowsRenames: followsRenames}
	return history.NewTimeline(storedCatalog{scanner}, scanner.named[name.Fold()], scope)
}

// storedCatalog implements history.Catalog at the scanned height.
type storedCatalog struct{ *Scanner }

func (stored storedCatalog) ReadDefinition(index proof.VersionIndex) (*history.Definition, error) {
	version, err := stored.state.ReadVersion(catalog.TablesID, index)
	if err != nil {
		return nil, err
	}
	definition, err := history.DecodeDefinition(index, &version.Version)
	if err != nil {
		return nil, err
	}
	successor, isFound, err := stored.state.FindSuccessor(catalog.TablesID, version)
	if isFound && err == nil {
		err = definition.SetSuccessor(&successor.Version)
	}
	return definition, err
}

func (stored storedCatalog) FindLastDefinition(id table.ID) (*history.Definition, error) {
	tombstone, isFound, err := stored.snapshot.GetVersion(catalog.TablesID, catalog.EncodeTableKey(id))
	if err != nil || !isFound {
		return nil, err
	}
	return stored.ReadDefinition(tombstone.Previous)
}

func (stored storedCatalog) IsJobStep(moment history.Moment) (bool, error) {
	header, err := stored.ledger.ReadHeader(moment.Height)
	return moment.Position < header.FirstPosition, err
}
