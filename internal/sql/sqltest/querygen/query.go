package querygen

import (
	"fmt"
	"slices"
	"strings"
)

// maxTableCount is the budget of a statement.
const maxTableCount = 5

type query struct {
	text    string
	columns []operand
	// isOrdered says that the query is sorted by all of its columns.
	isOrdered bool
}

// GenerateQuery returns a query, and whether the order of its rows is determined.
func (generator *Generator) GenerateQuery() (text string, isOrdered bool) {
	generator.beginStatement()
	generated := generator.generateQuery(nil, generator.chooseKinds())
	return generated.text, generated.isOrdered
}

func (generator *Generator) beginStatement() {
	generator.budget, generator.aliasCount = 1+generator.random.IntN(maxTableCount), 0
}

func (generator *Generator) generateAlias(prefix string) string {
	generator.aliasCount++
	return fmt.Sprint(prefix, generator.aliasCount)
}

// generateQuery returns a query with a column of each of kinds. It can refer to outer.
func (generator *Generator) generateQuery(outer []operand, kinds []valueKind) query {
	with := ""
	if generator.budget > 1 && generator.hasChance(12) {
		defer func(visible []relation) { generator.relations = visible }(generator.relations)
		with = generator.generateCommonTable()
	}
	generated := generator.generateBody(outer, kinds)
	generated.text, generated.isOrdered = with+generated.text, generator.hasChance(30)
	if generated.isOrdered {
		generated.text += generator.generateOrder(len(kinds)) + choose(generator, "", " LIMIT 1", " LIMIT 3", " LIMIT 2 OFFSET 1")
	}
	return generated
}

func (generator *Generator) generateOrder(columnCount int) string {
	var keys []string
	for _, index := range generator.random.Perm(columnCount) {
		keys = append(keys, fmt.Sprint(index+1, choose(generator, "", " DESC")))
	}
	return " ORDER BY " + strings.Join(keys, ", ")
}

func (generator *Generator) generateScalarQuery(outer []operand, kind valueKind) string {
	if generator.hasChance(40) {
		return generator.generateBody(outer, []valueKind{kind}).text + generator.generateOrder(1) + " LIMIT 1"
	}
	source, names := generator.generateSource(outer)
	return "SELECT " + generator.generateAggregate(names.local, kind, true) + source
}

// generateCommonTable returns a WITH clause, and makes its table a likely choice.
func (generator *Generator) generateCommonTable() string {
	name, recursive := generator.generateAlias("c"), ""
	definition := generator.generateSelect(nil, generator.chooseKinds())
	if generator.hasChance(35) {
		recursive, definition.columns = "RECURSIVE ", tableColumns[:3]
		definition.text = fmt.Sprintf("SELECT id, a, 0 AS b FROM t%d WHERE %s UNION %s SELECT x.id, x.a, r.b + 1 FROM %s r JOIN t%d x ON x.id = r.a WHERE r.b < 2",
			generator.random.IntN(len(tableDefinitions)), generator.generatePredicateOnTable(), choose(generator, "ALL", "DISTINCT"), name, generator.random.IntN(len(tableDefinitions)))
	}
	generator.relations = slices.Concat(generator.relations, slices.Repeat([]relation{{name, definition.columns}}, len(generator.relations)))
	return fmt.Sprintf("WITH %s%s AS (%s) ", recursive, name, definition.text)
}

// generatePredicateOnTable uses unqualified names, and therefore no subqueries.
func (generator *Generator) generatePredicateOnTable() string {
	defer func(budget int) { generator.budget = budget }(generator.budget)
	generator.budget = 0
	return generator.generatePredicate(scope{local: tableColumns})
}

// generateBody returns a SELECT or a set operation without ORDER BY.
func (generator *Generator) generateBody(outer []operand, kinds []valueKind) query {
	generated := generator.generateSelect(outer, kinds)
	for generator.budget > 0 && generator.hasChance(20) {
		operator := choose(generator, "UNION", "UNION", "UNION ALL", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL")
		generated.text += " " + operator + " " + generator.generateSelect(outer, kinds).text
	}
	return generated
}

// columnNames has for each kind the names of the tables' columns first.
var columnNames = [kindCount][]string{{"a", "id", "b", "n"}, {"amount", "d1", "d2", "d3"}, {"label", "s1", "s2", "s3"}, {"due", "e1", "e2", "e3"}}

func (generator *Generator) generateSelect(outer []operand, kinds []valueKind) (generated query) {
	source, names := generator.generateSource(outer)
	grouping, distinct := "", choose(generator, "", "", "", "", "DISTINCT ")
	if generator.hasChance(30) {
		grouping, names.local = generator.generateGrouping(names)
	}
	if generator.AvoidsMySQLDefects && !strings.HasPrefix(source, " FROM t") {
		grouping = strings.TrimSuffix(grouping, " WITH ROLLUP")
	}
	if generator.AvoidsMySQLDefects && strings.Contains(grouping, " HAVING ") {
		distinct = ""
	}
	hasWindows, usedCounts := generator.hasChance(15), [kindCount]int{}
	var items []string
	allowsTotalOrder := true
	for _, kind := range kinds {
		value, name := generator.generateValue(names, kind), columnNames[kind][usedCounts[kind]]
		if generator.AvoidsMySQLDefects && strings.HasSuffix(grouping, "ROLLUP") {
			value, distinct = generator.chooseOperand(names.local, kind), ""
		} else if hasWindows && generator.hasChance(60) {
			call, hasTotalOrder := generator.generateWindowCall(names.local, kind, allowsTotalOrder)
			value, allowsTotalOrder = call, allowsTotalOrder && !hasTotalOrder
		}
		usedCounts[kind]++
		items, generated.columns = append(items, value+" AS "+name), append(generated.columns, operand{name, kind})
	}
	generated.text = "SELECT " + distinct + strings.Join(items, ", ") + source + grouping
	return generated
}

// generateGrouping returns GROUP BY and HAVING, and the keys and aggregates that the select list may use.
func (generator *Generator) generateGrouping(names scope) (text string, grouped []operand) {
	var keys []string
	for range generator.random.IntN(3) {
		if key := choose(generator, names.local...); !slices.Contains(grouped, key) {
			keys, grouped = append(keys, key.text), append(grouped, key)
		}
	}
	for range 3 {
		kind := generator.chooseKind()
		grouped = append(grouped, operand{generator.generateAggregate(names.local, kind, true), kind})
	}
	count := operand{"COUNT(" + names.local[0].text + ")", kindInteger}
	grouped = append(grouped, count)
	condition := generator.generateCondition(scope{grouped, names.outer})
	if len(keys) == 0 {
		return " HAVING " + count.text + " >= 0" + choose(generator, "", "", " AND "+condition), grouped
	}
	rollup, having := choose(generator, "", "", "", "", " WITH ROLLUP"), choose(generator, "", "", " HAVING "+condition)
	if rollup != "" && generator.AvoidsMySQLDefects {
		having = ""
	}
	return " GROUP BY " + strings.Join(keys, ", ") + rollup + having, grouped
}
