package sql_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
)

// ruleGenerator draws SQL expressions that mean the same in a policy and in a query.
type ruleGenerator struct {
	*rand.Rand
	// rows are the qualifiers of the rows that have the columns of ruleColumns.
	rows          []string
	subqueryDepth int
}

// ruleTemplates has the forms of each type. A placeholder in braces names a type, or is {row} for a qualifier.
var ruleTemplates = map[string][]string{
	"int": {
		"{row}.a", "{row}.a", "{small}", "({int} + {int})", "({int} - {int})", "({int} * {small})", "({int} DIV {int})", "({int} % {int})", "-({int})", "ABS({int})",
		"({bool})", "COALESCE({int}, {int})", "IF({bool}, {int}, {int})", "CASE {int} WHEN {int} THEN {int} END", "NULLIF({int}, {int})", "LEAST({int}, {int})",
		"LENGTH({text})", "CHAR_LENGTH({text})", "DATEDIFF({date}, {date})", "TIMESTAMPDIFF({unit}, {date}, {date})", "{field}({date})", "EXTRACT(DAY FROM {date})",
		"{scalar:int}", "{count}", "{extremum:int}",
	},
	"number": {
		"{row}.b", "{int}", "1.25", "({number} + {number})", "({number} * {small})", "ROUND({row}.b, 1)", "GREATEST({number}, {number})", "CAST({number} AS DECIMAL(40,1))",
		"{scalar:number}", "{sum}", "{sum}", "{extremum:number}",
	},
	"text": {
		"{row}.s", "{row}.s", "{word}", "{row}.e", "CONCAT({text}, {text})", "CONCAT({row}.b, {text})", "LEFT({text}, {int})", "RIGHT({text}, {int})",
		"SUBSTRING({text}, {int})", "SUBSTRING({text}, {int}, {int})", "UPPER(HEX({text}))", "LOWER({row}.e)", "SHA2(IFNULL({row}.s, {text}), {bits})", "HEX(UNHEX(IFNULL({row}.s, {text})))",
		"HEX(LEFT(CAST({text} AS BINARY), {int}))", "TRIM({text})", "IFNULL({text}, {text})", "{scalar:text}", "{extremum:text}",
	},
	"date": {
		"{row}.d", "{row}.d", "TIMESTAMP({time})", "({date} + INTERVAL ({int}) {unit})", "DATE_SUB({date}, INTERVAL {small} {unit})", "DATE({date})", "{scalar:date}", "{extremum:date}",
	},
	"bool": {
		"{row}.a {order} {small}", "{row}.s {order} {word}", "{number} {order} {number}", "{text} {order} {text}", "{date} {order} {date}", "{row}.d {order} {time}",
		"({bool} AND {bool})", "({bool} OR {bool})", "(({bool}) XOR ({bool}))", "(NOT ({bool}))", "{number} IS NULL", "({bool}) IS NOT TRUE", "({bool}) IS FALSE",
		"{int} BETWEEN {int} AND {int}", "{int} NOT IN ({int}, {int})", "{text} LIKE {pattern}", "({int}, {text}) <=> ({int}, {text})", "{exists}",
	},
	"small":   {"0", "1", "2", "3", "-2"},
	"word":    {"'a'", "'A'", "'ab'", "'åb'", "''", "'it''s'", `'\\'`, "'0f'", "'a\tb'"},
	"time":    {"'2024-01-31 00:00:00'", "'2024-02-29 12:30:15'", "'2023-12-31 23:59:59'", "'1969-03-31 06:00:00'", "'2025-02-28 12:30:15'"},
	"member":  {"'a'", "'Ab'", "'open'"},
	"pattern": {"'a%'", "'_b'", "'%'", `'\\\\'`},
	"order":   {"=", "<>", "<", "<=", ">", ">=", "<=>"},
	"unit":    {"SECOND", "MINUTE", "HOUR", "DAY", "WEEK", "MONTH", "QUARTER", "YEAR"},
	"field":   {"YEAR", "QUARTER", "MONTH", "DAY", "HOUR", "MINUTE", "SECOND", "WEEKDAY"},
	"bits":    {"0", "224", "256", "384", "512", "1"},
}

// The keys of the subqueries, for the tables of TestRulesAgreeWithQueries. # is the alias.
var (
	uniqueKeyTemplates = []string{"others # WHERE #.id = {int}", "others # WHERE {number} = #.u", "pairs # WHERE #.id = {int} AND #.u = {int}", "checked # WHERE #.id = {int}"}
	prefixTemplates    = []string{
		"others # WHERE #.a = {int}", "others # WHERE #.s = {text} AND #.a = {int}", "others # WHERE #.e = {text}", "others # WHERE #.d = {date}",
		"pairs # WHERE #.id = {int}", "checked # WHERE #.a = {int}", "checked # WHERE #.s = {text}", "checked # WHERE #.b = {number}",
	}
	placeholderPattern = regexp.MustCompile(`\{[a-z:]+\}`)
)

func (generator ruleGenerator) choose(options []string) string {
	return options[generator.IntN(len(options))]
}

func (generator ruleGenerator) expand(template string, depth int) string {
	return placeholderPattern.ReplaceAllStringFunc(template, func(placeholder string) string {
		return generator.draw(strings.Trim(placeholder, "{}"), depth)
	})
}

// draw returns an expression of the given type, with about depth levels.
func (generator ruleGenerator) draw(typeName string, depth int) string {
	if typeName == "row" {
		return generator.choose(generator.rows)
	} else if templates := ruleTemplates[typeName]; templates != nil {
		if depth <= 0 && strings.Contains(templates[0], "{") {
			templates = templates[:2]
		}
		return generator.expand(generator.choose(templates), depth-1)
	}
	return generator.drawSubquery(typeName, depth)
}

func (generator ruleGenerator) drawSubquery(form string, depth int) string {
	form, valueType, _ := strings.Cut(form, ":")
	if generator.subqueryDepth >= 3 {
		return generator.draw(map[string]string{"scalar": valueType, "extremum": valueType, "count": "int", "sum": "number", "exists": "bool"}[form], 0)
	}
	generator.subqueryDepth++
	alias, isUnique := fmt.Sprint("q", generator.subqueryDepth), form == "scalar" || generator.IntN(4) == 0
	source := generator.choose(prefixTemplates)
	if isUnique {
		source = generator.choose(uniqueKeyTemplates)
	}
	source = generator.expand(strings.ReplaceAll(source, "#", alias), depth-1)
	// Only the row of a unique key may be the input of another subquery.
	inner := ruleGenerator{generator.Rand, append([]string{alias, alias}, generator.rows...), generator.subqueryDepth}
	if !isUnique {
		inner.subqueryDepth = 3
	}
	switch generator.IntN(4) {
	case 0:
		source += inner.expand(" AND ({bool})", depth)
	case 1:
		source += generator.expand(" AND "+alias+".b {order} {number}", depth)
	}
	// A query takes an aggregate without a column of its own table as that of the outer query.
	inner.rows = []string{alias}
	ownValue := map[string]string{"int": "{row}.a + {int}", "number": "{row}.b - {number}", "text": "CONCAT({row}.s, {text})", "date": "{row}.d"}
	selected := map[string]string{
		"scalar": "{" + valueType + "}", "extremum": generator.choose([]string{"MIN", "MAX"}) + "(" + ownValue[valueType] + ")", "exists": "1",
		"count": generator.choose([]string{"COUNT(*)", "COUNT({row}.b)"}), "sum": generator.choose([]string{"SUM(" + ownValue["number"] + ")", "COALESCE(SUM({row}.a), 0) - COUNT(*)"}),
	}[form]
	subquery := "(SELECT " + inner.expand(selected, depth-1) + " FROM " + source + ")"
	if form == "exists" {
		return "(EXISTS " + subquery + ")"
	}
	return subquery
}

// drawRow returns the values of the columns a, b, s, e and d.
func (generator ruleGenerator) drawRow() []string {
	values := strings.Split(generator.expand("{small}|{small}.25|{word}|{member}|{time}", 0), "|")
	if index := generator.IntN(3 * len(values)); index < len(values) {
		values[index] = "NULL"
	}
	return values
}
