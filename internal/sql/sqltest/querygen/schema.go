// Package querygen generates tables and queries for differential tests. The result of each query is determined by
// the SQL standard, up to the case of strings and, without an outermost ORDER BY, the order of rows.
package querygen

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// Generator is a seeded source of statements.
type Generator struct {
	// AvoidsMySQLDefects omits the forms for which MySQL 8.4 often contradicts the standard and its own manual:
	//   - a subquery, DISTINCT, a window or a computed column together with ROLLUP; the first can crash the server
	//   - a frame without the current row, if the optimizer knows that there is only one row
	//   - a comparison of rows, which it takes to reject the NULLs of an outer join, or whose types it mixes up
	//   - a derived table that refers to an enclosing query, which it does not always recompute
	//   - an enclosing query's aggregate inside a subquery
	//   - DISTINCT together with HAVING, which can lose all rows
	//   - ROLLUP of a derived table, whose totals it omits if that has one row
	//   - OFFSET in EXISTS, where it ignores DISTINCT
	//   - IN on all columns of a derived table, whose NULLs it mishandles
	AvoidsMySQLDefects bool

	random *rand.Rand
	// relations are the tables, views and visible common table expressions.
	relations  []relation
	aliasCount int
	// budget is the number of tables that the current statement may still add, which bounds its running time.
	budget int
}

type valueKind int

const (
	kindInteger valueKind = iota
	kindDecimal
	kindText
	kindDate
	kindCount
)

// operand is a column or another expression.
type operand struct {
	text string
	kind valueKind
}

type relation struct {
	name    string
	columns []operand
}

// All tables have the same column names, so that a name that is resolved in the wrong table changes the result.
var tableColumns = []operand{{"id", kindInteger}, {"a", kindInteger}, {"b", kindInteger}, {"amount", kindDecimal}, {"label", kindText}, {"due", kindDate}}

var tableDefinitions = []struct{ columns, indexes string }{
	{"id INT NOT NULL, a INT, b INT, amount DECIMAL(8,2), label VARCHAR(8), due DATE", "PRIMARY KEY (id), KEY (a), KEY (label), KEY (due)"},
	{"id BIGINT NOT NULL, a SMALLINT NOT NULL, b INT, amount DECIMAL(9,3), label VARCHAR(8), due DATE", "PRIMARY KEY (a, id), KEY (b, amount), KEY (label(1))"},
	{"id INT NOT NULL, a INT, b BIGINT, amount DECIMAL(6,1), label CHAR(4), due DATE", "UNIQUE KEY (id), KEY (a, b), KEY (amount)"},
	{"id INT NOT NULL, a TINYINT, b INT, amount DECIMAL(8,2), label VARCHAR(9), due DATE", "PRIMARY KEY (id), UNIQUE KEY (b, id), KEY (label, a)"},
}

// New returns a generator. Its first call must be GenerateSchema.
func New(seed uint64) *Generator { return &Generator{random: rand.New(rand.NewPCG(seed, 0))} }

// GenerateSchema returns the statements that create and fill the tables, and create views. hasIndexes changes nothing but the keys.
func (generator *Generator) GenerateSchema(hasIndexes bool) (statements []string) {
	for index, definition := range tableDefinitions {
		name, elements := fmt.Sprint("t", index), definition.columns
		if hasIndexes {
			elements += ", " + definition.indexes
		}
		statements = append(statements, fmt.Sprintf("CREATE TABLE %s (%s)", name, elements))
		if rows := generator.generateRows(strings.Contains(elements, "a SMALLINT NOT NULL")); len(rows) > 0 {
			statements = append(statements, fmt.Sprintf("INSERT INTO %s VALUES %s", name, strings.Join(rows, ", ")))
		}
		generator.relations = append(generator.relations, relation{name, tableColumns})
	}
	for index := range 2 {
		generator.budget = 2
		query := generator.generateQuery(nil, generator.chooseKinds())
		statements = append(statements, fmt.Sprintf("CREATE VIEW v%d AS %s", index, query.text))
		defer func() {
			generator.relations = append(generator.relations, relation{fmt.Sprint("v", index), query.columns})
		}()
	}
	return statements
}

func (generator *Generator) generateRows(isSecondColumnRequired bool) (rows []string) {
	const maxRowCount = 9
	for _, id := range generator.random.Perm(maxRowCount)[:choose(generator, 0, 1, 4, 5, 6, 7, 7, 8, 8, maxRowCount)] {
		values := []string{fmt.Sprint(id)}
		for index, column := range tableColumns[1:] {
			value := generator.generateLiteral(column.kind)
			if generator.hasChance(20) && (index > 0 || !isSecondColumnRequired) {
				value = "NULL"
			}
			values = append(values, value)
		}
		rows = append(rows, "("+strings.Join(values, ", ")+")")
	}
	return rows
}

func (generator *Generator) hasChance(percent int) bool { return generator.random.IntN(100) < percent }

func choose[T any](generator *Generator, alternatives ...T) T {
	return alternatives[generator.random.IntN(len(alternatives))]
}

func (generator *Generator) chooseKind() valueKind {
	return choose(generator, kindInteger, kindInteger, kindInteger, kindDecimal, kindText, kindDate)
}

func (generator *Generator) chooseKinds() []valueKind {
	kinds := []valueKind{kindInteger}
	for range generator.random.IntN(4) {
		kinds = append(kinds, generator.chooseKind())
	}
	return kinds
}

func (generator *Generator) generateLiteral(kind valueKind) string {
	switch kind {
	case kindInteger:
		return fmt.Sprint(generator.random.IntN(6) - 1)
	case kindDecimal:
		return choose(generator, "-1.5", "0.0", "0.5", "1.0", "2.0", "2.5")
	case kindText:
		return choose(generator, "''", "'a'", "'A'", "'ab'", "'Ab'", "'b'", "'ba'")
	default:
		return fmt.Sprintf("DATE('2027-01-0%d')", 1+generator.random.IntN(5))
	}
}

// chooseOperand returns a literal if no operand has the kind.
func (generator *Generator) chooseOperand(operands []operand, kind valueKind) string {
	operands = slices.DeleteFunc(slices.Clone(operands), func(candidate operand) bool { return candidate.kind != kind })
	if len(operands) == 0 {
		return generator.generateLiteral(kind)
	}
	return choose(generator, operands...).text
}
