package replay_test

import (
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// addArbitrarySources turns the writes of a generated body into those of format version 2.
func (generator bodyGenerator) addArbitrarySources(encoded []byte) []byte {
	body, err := txbody.Decode(encoded)
	if err != nil {
		return encoded
	}
	encodeNode := func(node expr.Node) []byte { return node.AppendEncoding(nil, nil) }
	for _, access := range body.Tables {
		for i := range access.Writes {
			write := &access.Writes[i]
			if !write.Kind.HasKey() {
				write.Kind = chooseOne(generator, txbody.Upsert, txbody.DeferredInsert, txbody.Merge, txbody.Replace)
			}
			if !write.Kind.IsDeferred() || chooseOne(generator, true, false) {
				continue
			}
			source, value := chooseOne(generator, generator.listTables()...).Schema, encodeNode(expr.NewLookupValue(chooseOne(generator, 0, 0, 0, 1)))
			key := expr.NewConstant(chooseOne(generator, table.NewInt(1), table.NewInt(2), table.NewDecimal(15, 1), table.NewString("1"), table.Value{}))
			write.Source = &txbody.Source{Filter: chooseOne(generator, nil, value), Lookups: []txbody.Lookup{{
				Table: source.ID, Index: chooseOne(generator, source.ListIndexes()...).ID, Key: [][]byte{encodeNode(key)},
				Columns: []table.ColumnID{chooseOne(generator, source.Columns...).ID}, IsRequired: chooseOne(generator, true, false),
			}}, Initializers: []txbody.Assignment{{Column: chooseOne(generator, quantityColumn, labelColumn), Expression: value}}}
		}
	}
	return body.AppendEncoding(nil)
}
