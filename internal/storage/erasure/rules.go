// Package erasure derives which payloads the requests in a state have erased. docs/reference/erasure.md defines the result.
package erasure

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// instant orders all writes. A job's step has the position of the job, and precedes the transactions of its batch.
type instant struct {
	height   proof.Height
	position proof.Position
}

var never = instant{height: math.MaxUint64}

func getInstant(version *state.Version) instant { return instant{version.Height, version.Position} }

func (left instant) isBefore(right instant) bool {
	return cmp.Or(cmp.Compare(left.height, right.height), cmp.Compare(left.position, right.position)) < 0
}

func getEarlier(left, right instant) instant {
	if left.isBefore(right) {
		return left
	}
	return right
}

// definition is a schema with a rule, from start on.
type definition struct {
	start  instant
	schema *table.Schema
	rule   *table.ConfidentialRule
}

// tenure is the time for which one table has had a rule. The tenures of a rule do not overlap.
type tenure struct {
	table table.ID
	// definitions is not empty, and is in ascending order of start.
	definitions []definition
	end         instant
}

// findDefinition returns the definition in force at time, or the first one.
func (held *tenure) findDefinition(time instant) *definition {
	index := len(held.definitions) - 1
	for index > 0 && time.isBefore(held.definitions[index].start) {
		index--
	}
	return &held.definitions[index]
}

// ruleTable is a table that has or has had a rule, itself or in a table that it replaced.
type ruleTable struct {
	// name is the last one, and is folded.
	name      [2]string
	rules     []table.RuleID
	successor table.ID
}

// ruleIndex follows the version log of catalog.Tables. It is safe for concurrent use.
type ruleIndex struct {
	mutex     sync.Mutex
	readCount uint64
	tenures   map[table.RuleID][]tenure
	tables    map[table.ID]*ruleTable
}

func newRuleIndex() *ruleIndex {
	return &ruleIndex{tenures: map[table.RuleID][]tenure{}, tables: map[table.ID]*ruleTable{}}
}

// advance reads the definitions up to those of snapshot.
func (index *ruleIndex) advance(ctx context.Context, store *state.Store, snapshot *state.Snapshot) error {
	index.mutex.Lock()
	begin := index.readCount
	index.mutex.Unlock()
	for version, err := range store.ReadVersions(catalog.TablesID, proof.VersionIndex(begin), proof.VersionIndex(snapshot.VersionCount(catalog.TablesID))) {
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = index.addVersion(&version)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (index *ruleIndex) addVersion(version *state.Version) error {
	key, _, err := catalog.Tables.DecodeKey(catalog.Tables.GetIndex(table.PrimaryIndex), version.Key)
	described := &catalog.Table{Schema: new(table.Schema)}
	if err == nil && !version.IsTombstone {
		described, err = catalog.DecodeTable(slices.Clone(version.Row))
	}
	if err != nil {
		return err
	}
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if uint64(version.Index) == index.readCount { // Otherwise a concurrent call has added it.
		index.addTable(table.ID(key[0].Uint()), described, getInstant(version))
		index.readCount++
	}
	return nil
}

// addTable takes an empty schema for a table that no longer exists.
func (index *ruleIndex) addTable(id table.ID, described *catalog.Table, time instant) {
	schema, known, predecessor := described.Schema, index.tables[id], index.tables[described.Predecessor]
	if known == nil && predecessor == nil && !schema.HasConfidentialColumns() {
		return
	} else if known == nil {
		known = new(ruleTable)
		index.tables[id] = known
	}
	if predecessor != nil {
		predecessor.successor = id
	}
	if schema.Name != "" {
		known.name = foldName(schema.Database, schema.Name)
	}
	current := schema.Policy.ConfidentialRules
	for _, ruleID := range known.rules {
		if !slices.ContainsFunc(current, func(rule table.ConfidentialRule) bool { return rule.ID == ruleID }) {
			index.getTenure(ruleID, id).end = time
		}
	}
	known.rules = known.rules[:0]
	for ordinal := range current {
		held := index.getTenure(current[ordinal].ID, id)
		held.definitions, known.rules = append(held.definitions, definition{time, schema, &current[ordinal]}), append(known.rules, current[ordinal].ID)
	}
}

// getTenure adds the tenure if the table has not had the rule.
func (index *ruleIndex) getTenure(ruleID table.RuleID, id table.ID) *tenure {
	tenures := index.tenures[ruleID]
	for ordinal := len(tenures) - 1; ordinal >= 0; ordinal-- {
		if tenures[ordinal].table == id {
			return &tenures[ordinal]
		}
	}
	index.tenures[ruleID] = append(tenures, tenure{table: id, end: never})
	return &index.tenures[ruleID][len(tenures)]
}

func foldName(database, name string) [2]string {
	return [2]string{table.FoldName(database), table.FoldName(name)}
}

// getLastName returns the name of the table or of its last successor. It requires the mutex of an index that is shared.
func (index *ruleIndex) getLastName(id table.ID) [2]string {
	named := index.tables[id]
	for named.successor != 0 {
		named = index.tables[named.successor]
	}
	return named.name
}

// listTenures returns a copy, oldest first.
func (index *ruleIndex) listTenures(id table.RuleID) []tenure {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	return slices.Clone(index.tenures[id])
}

// Rule is a confidential rule, and the last schema that has had it.
type Rule struct {
	ID     table.RuleID
	Schema *table.Schema
}

// findRules returns, in ascending order, the rules that have had the column in a table whose present or last name is name.
func (index *ruleIndex) findRules(name [2]string, column string) (rules []Rule) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	hasColumn := func(defined definition) bool {
		ordinal := defined.schema.FindOrdinal(column)
		return ordinal >= 0 && slices.Contains(defined.rule.Columns, defined.schema.Columns[ordinal].ID)
	}
	for id, tenures := range index.tenures {
		last := &tenures[len(tenures)-1]
		if index.getLastName(last.table) == name && slices.ContainsFunc(tenures, func(held tenure) bool { return slices.ContainsFunc(held.definitions, hasColumn) }) {
			rules = append(rules, Rule{id, last.findDefinition(never).schema})
		}
	}
	slices.SortFunc(rules, func(left, right Rule) int {
		return cmp.Or(cmp.Compare(left.ID.Position, right.ID.Position), cmp.Compare(left.ID.Index, right.ID.Index))
	})
	return rules
}
