package catalog

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (catalog *Catalog) indexReferences() {
	catalog.references = map[table.ID][]Reference{}
	for _, id := range slices.Sorted(maps.Keys(catalog.tables)) {
		child := catalog.tables[id].Schema
		for i := range child.ForeignKeys {
			key := &child.ForeignKeys[i]
			catalog.references[key.ParentTable] = append(catalog.references[key.ParentTable], Reference{Child: child, ForeignKey: key})
		}
	}
}

// replaceReferences makes keys the references of child to each of its parents. It copies what it changes, which
// earlier catalogs share. It does nothing before indexReferences.
func (catalog *Catalog) replaceReferences(child *table.Schema, keys []table.ForeignKey) {
	if catalog.references == nil || len(child.ForeignKeys) == 0 {
		return
	}
	added := map[table.ID][]Reference{}
	for _, key := range child.ForeignKeys {
		added[key.ParentTable] = nil
	}
	for i, key := range keys {
		added[key.ParentTable] = append(added[key.ParentTable], Reference{Child: child, ForeignKey: &keys[i]})
	}
	catalog.references = maps.Clone(catalog.references)
	for parent, references := range added {
		existing := catalog.references[parent]
		start := sort.Search(len(existing), func(i int) bool { return existing[i].Child.ID >= child.ID })
		end := sort.Search(len(existing), func(i int) bool { return existing[i].Child.ID > child.ID })
		catalog.references[parent] = slices.Concat(existing[:start], references, existing[end:])
		if len(catalog.references[parent]) == 0 {
			delete(catalog.references, parent)
		}
	}
}

// ListReaders returns the tables whose policy has a source with the given name, in order of ID.
func (catalog *Catalog) ListReaders(database, name string) (readers []*table.Schema) {
	for _, stored := range catalog.tables {
		if policy.FindSource(stored.Schema, database, name) != nil {
			readers = append(readers, stored.Schema)
		}
	}
	slices.SortFunc(readers, func(left, right *table.Schema) int { return cmp.Compare(left.ID, right.ID) })
	return readers
}
