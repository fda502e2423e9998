package keyring_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

func getRule(schema *table.Schema) *table.ConfidentialRule {
	return &schema.Policy.ConfidentialRules[0]
}

func dropColumn(schema *table.Schema, id table.ColumnID) {
	schema.Columns = slices.DeleteFunc(schema.Columns, func(column table.Column) bool { return column.ID == id })
	getRule(schema).Columns = slices.DeleteFunc(getRule(schema).Columns, func(listed table.ColumnID) bool { return listed == id })
}

func TestSchemaRefusesPublicUsesOfConfidentialColumns(t *testing.T) {
	for expected, edit := range map[string]func(*table.Schema){
		"a key or index": func(s *table.Schema) { s.AddIndex(table.Index{Name: "i", Columns: []table.ColumnID{priceColumn}}) },
		"two SELECT rules": func(s *table.Schema) {
			s.Policy.ConfidentialRules = append(s.Policy.ConfidentialRules, table.ConfidentialRule{CellColumn: s.AddCellColumn(), Columns: getRule(s).Columns, IsPublic: true})
		},
		"declare a primary key":   func(s *table.Schema) { s.AddHiddenPrimaryKey() },
		"either readers or ALL":   func(s *table.Schema) { getRule(s).IsPublic = true },
		"public character string": func(s *table.Schema) { getRule(s).Readers.Columns = []table.ColumnID{termsColumn} },
		"hidden column":           func(s *table.Schema) { s.Policy.ConfidentialRules = nil },
		"all or none": func(s *table.Schema) {
			s.Policy.UpdateColumns = table.ColumnPermission{Restricted: true, Columns: []table.ColumnID{priceColumn}}
		},
		"CASCADE or SET NULL": func(s *table.Schema) {
			s.ForeignKeys = []table.ForeignKey{{Name: "k", Columns: []table.ColumnID{buyerColumn}, ParentTable: 70, ParentColumns: []table.ColumnID{1}, OnUpdate: table.ActionCascade}}
		},
	} {
		schema := newOffers()
		edit(schema)
		require.ErrorContains(t, schema.Finalize(), expected)
	}
}

func TestNoSchemaChangeAddsAReader(t *testing.T) {
	m := newMarket(t, newOffers())
	for _, test := range []struct {
		expected string
		edit     func(*table.Schema)
	}{
		{"readers of a SELECT rule", func(s *table.Schema) { getRule(s).Readers.Parties = []table.PartyID{1} }},
		{"leave it only when", func(s *table.Schema) { getRule(s).Columns = getRule(s).Columns[:1] }},
		{"only when it is added", func(s *table.Schema) { getRule(s).Columns = append(getRule(s).Columns, noteColumn) }},
		{"price can only be widened", func(s *table.Schema) { s.GetColumn(priceColumn).Name = "cost" }},
		{"price can only be widened", func(s *table.Schema) { s.GetColumn(priceColumn).Type = textType }},
		{"price can only be widened", func(s *table.Schema) { s.GetColumn(priceColumn).Nullable = false }},
		{"buyer can only be widened", func(s *table.Schema) { s.GetColumn(buyerColumn).Default = "'party1'" }},
		{"primary key", func(s *table.Schema) { s.GetColumn(idColumn).Type.Unsigned = true }},
		{"owner alone", func(s *table.Schema) { s.Policy.BindsOwner = false }},
		{"owner alone", func(s *table.Schema) { s.Policy.BindsOwner, s.Policy.Approvers = false, []table.PartyID{1} }},
		{"was confidential", func(s *table.Schema) { s.GetColumn(noteColumn).Name = "PRICE"; dropColumn(s, priceColumn) }},
		{"CHECK constraint", func(s *table.Schema) {
			s.Checks = []table.Check{{Name: "c", Expression: new(expr.NewColumn(s, int(priceColumn-1))).AppendEncoding(nil, nil)}}
		}},
	} {
		requireAbort(t, proof.OutcomeInvalidSchemaChange, test.expected, m.alterTable(test.edit))
	}
}

func TestValuesSurviveSchemaChanges(t *testing.T) {
	m := newMarket(t, newOffers())
	m.insertRow(2, newOffer(1, "party2", nil, 1))
	id, cell := getRule(m.getSchema()).ID, m.readCell(1)
	require.NotZero(t, id)
	m.RequireCommitted(m.alterTable(func(s *table.Schema) {
		s.GetColumn(priceColumn).Type.Kind, s.GetColumn(noteColumn).Type = table.TypeBigInt, table.Type{Kind: table.TypeInt}
		getRule(s).Columns = append(getRule(s).Columns, s.AddColumn(table.Column{Name: "added", Type: textType, Fill: table.NewString("fill")}))
		getRule(s).ID = table.RuleID{}
	}))
	require.Equal(t, table.TypeInt, m.getSchema().GetColumn(noteColumn).Type.Kind)
	require.Equal(t, id, getRule(m.getSchema()).ID)
	require.Equal(t, cell, m.readCell(1))
	require.False(t, m.getSchema().Policy.NeedsColumnList)
	m.requireReaders(1, `[1 "secret terms" "fill"]`, 2)

	m.RequireCommitted(m.alterTable(func(s *table.Schema) { dropColumn(s, termsColumn) }))
	require.True(t, m.getSchema().Policy.NeedsColumnList)
	m.requireReaders(1, `[1 "fill"]`, 2)
	m.updateRow(2, 1, assignments{priceColumn: 1})
	require.NotEqual(t, cell.PayloadID, m.readCell(1).PayloadID, "an assignment removes the dropped value")
}

func TestRowsFromBeforeTheRuleHaveFillValues(t *testing.T) {
	schema := newOffers()
	schema.Columns, schema.Policy.ConfidentialRules = schema.Columns[:buyerColumn], nil
	m := newMarket(t, schema)
	m.insertRow(2, assignments{idColumn: 1, sellerColumn: "party2", buyerColumn: "a former party"})
	var added table.ColumnID
	m.RequireCommitted(m.alterTable(func(s *table.Schema) {
		added = s.AddColumn(table.Column{Name: "price", Type: textType, Fill: table.NewString("fill")})
		s.Policy.ConfidentialRules = []table.ConfidentialRule{{CellColumn: s.AddCellColumn(), Columns: []table.ColumnID{added}, Readers: getRule(newOffers()).Readers}}
	}))
	m.updateRow(4, 1, assignments{sellerColumn: "party3"})
	m.requireReaders(1, `["fill"]`, 1, 2, 3, 4)
	m.updateRow(3, 1, assignments{added: "secret"})
	m.requireReaders(1, `["secret"]`, 3)
}

func TestNameOfASharedTableStaysConfidential(t *testing.T) {
	newPublicOffers := func() *table.Schema {
		schema := newOffers()
		schema.Columns, schema.Policy.ConfidentialRules = schema.Columns[:noteColumn], nil
		return schema
	}
	m := newMarket(t, newOffers())
	createTable := func(schema *table.Schema) proof.Outcome {
		require.NoError(t, schema.Finalize())
		return m.RunCommands(1, txbody.CreateTable{Schema: schema})
	}
	dropTable := func() { m.RequireCommitted(m.voteForCommands(txbody.DropTable{Table: m.getSchema().ID})) }
	dropTable()
	wider, other, moved := newOffers(), newPublicOffers(), newOffers()
	getRule(wider).Readers.Parties, other.Name = []table.PartyID{1}, "other"
	requireAbort(t, proof.OutcomeInvalidSchemaChange, "was confidential", createTable(wider))
	requireAbort(t, proof.OutcomeInvalidSchemaChange, "was confidential", createTable(newPublicOffers()))
	requireAbort(t, proof.OutcomeInvalidSchemaChange, "was confidential",
		m.voteForCommands(txbody.RenameTable{Table: m.CreateTable(1, other).ID, Database: "trade", Name: "OFFERS"}))
	requireAbort(t, proof.OutcomeInvalidSchemaChange, "view", m.RunCommands(1, txbody.PutView{Database: "trade", Name: "offers"}))
	moved.Columns[termsColumn-1], moved.Columns[noteColumn-1] = moved.Columns[noteColumn-1], moved.Columns[termsColumn-1]
	require.True(t, m.CreateTable(1, moved).Policy.NeedsColumnList)
	dropTable()
	require.False(t, m.CreateTable(1, newOffers()).Policy.NeedsColumnList)

	private := newOffers()
	private.Policy.Insert, private.Policy.Update = table.RestrictTo(1), table.RestrictTo(1)
	m = newMarket(t, private)
	dropTable()
	public := newPublicOffers()
	require.NoError(t, public.Finalize())
	requireAbort(t, proof.OutcomeInvalidSchemaChange, "was confidential", m.RunCommands(2, txbody.CreateTable{Schema: public}))
	m.RequireCommitted(createTable(public))
}

func TestPolicyComparesPayloadsAndNotReaders(t *testing.T) {
	newCheck := func(operator expr.Operator) func(*table.Schema) {
		return func(s *table.Schema) {
			inputs := s.BuildPolicyInputs()
			condition := expr.NewOperation(operator, expr.NewColumn(inputs, inputs.FindOrdinal("NEW.price")), expr.NewColumn(inputs, inputs.FindOrdinal("OLD.price")))
			s.Policy.Checks[table.WriteUpdate] = table.PolicyCheck{Expression: string(condition.AppendEncoding(nil, nil)), IsPrinted: true}
		}
	}
	for expected, edit := range map[string]func(*table.Schema){
		"update check": newCheck(expr.OpNullSafeEqual),
		"update columns: price": func(s *table.Schema) {
			s.Policy.UpdateColumns = table.ColumnPermission{Restricted: true, Columns: []table.ColumnID{buyerColumn}}
		},
	} {
		m := newMarket(t, newOffers())
		requireAbort(t, proof.OutcomeInvalidSchemaChange, "malformed", m.alterTable(newCheck(expr.OpLess)))
		m.RequireCommitted(m.alterTable(edit))
		m.insertRow(2, newOffer(1, "party2", nil, 1))
		m.updateRow(2, 1, assignments{buyerColumn: "party3"})
		transaction := m.begin(3)
		require.NoError(t, m.bufferUpdate(transaction, 1, assignments{termsColumn: "other"}))
		requireAbort(t, proof.OutcomePermissionDenied, expected, m.commit(3, transaction))
	}
}

func TestWritesDuringAJobKeepTheirCells(t *testing.T) {
	for _, isRewrite := range []bool{false, true} {
		m := newMarket(t, newOffers())
		limits := m.Genesis.Limits
		limits.SchemaStepRows = 2
		m.ApplyAction(proof.ConfigAction{SetLimits: &limits})
		for id := 1; id <= 6; id++ {
			m.insertRow(2, newOffer(id, "party2", nil, id))
		}
		target := m.getSchema().Clone()
		target.AddIndex(table.Index{Name: "by_buyer", Columns: []table.ColumnID{buyerColumn}})
		added := target.AddColumn(table.Column{Name: "fee", Type: textType, Nullable: true})
		target.Policy.ConfidentialRules = append(target.Policy.ConfidentialRules,
			table.ConfidentialRule{CellColumn: target.AddCellColumn(), Columns: []table.ColumnID{added}, Readers: table.PartyList{Parties: []table.PartyID{2}}})
		if isRewrite {
			target.GetColumn(noteColumn).Type = table.Type{Kind: table.TypeInt}
		}
		require.NoError(t, target.Finalize())
		for party := proof.PartyID(1); !m.Store.Snapshot().Catalog().HasJobs(); party++ {
			m.RequireCommitted(m.RunCommands(party, txbody.AlterTable{Schema: target}))
		}
		m.RunJobStep()
		m.updateRow(2, 1, assignments{buyerColumn: "party3"})
		m.insertRow(2, newOffer(0, "party2", nil, 9))
		require.True(t, m.Store.Snapshot().Catalog().HasJobs())
		m.FinishJobs()
		m.updateRow(2, 6, assignments{added: "secret fee"})
		m.requireReaders(0, `[9 "secret terms"]`, 2)
		m.requireReaders(1, `[1 "secret terms"]`, 2, 3)
		m.requireReaders(6, `[6 "secret terms"]`, 2)
	}
}
