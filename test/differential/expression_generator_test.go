package differential

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// generator builds statements over few distinct values, so that conditions often match.
type generator struct {
	*rand.Rand
	// usesFractions allows constants that the column they are compared with cannot hold.
	usesFractions bool
	subqueryCount int
}

func newGenerator(seed uint64) *generator { return &generator{Rand: rand.New(rand.NewPCG(seed, 0))} }

func (source *generator) choose(options ...string) string { return options[source.IntN(len(options))] }

func (source *generator) chooseTable() string { return source.choose("t1", "t2", "t3") }

func (source *generator) chooseString() string {
	return source.choose("'a'", "'A'", "'b'", "'ab'", "'B'", "'c'", "''")
}

func (source *generator) chooseDay() string { return fmt.Sprintf("'2027-03-0%d'", 1+source.IntN(4)) }

func (source *generator) chooseComparison() string {
	return source.choose(" = ", " = ", " < ", " > ", " <= ", " >= ", " <> ", " <=> ")
}

func (source *generator) chooseNegation() string { return source.choose(" ", " NOT ") }

func (source *generator) chooseNullable(value any) string {
	if source.IntN(5) == 0 {
		return "NULL"
	}
	return fmt.Sprint(value)
}

func (source *generator) chooseColumn(aliases ...string) string {
	return source.choose(aliases...) + source.choose(".id", ".a", ".a", ".b", ".d")
}

func (source *generator) chooseNumber() string {
	switch kind := source.IntN(12); {
	case kind == 0:
		return source.choose("NULL", "300")
	case kind < 3 && source.usesFractions:
		return fmt.Sprint(float64(source.IntN(17)-4) / 4)
	default:
		return fmt.Sprint(source.IntN(7) - 1)
	}
}

func (source *generator) generateNumber(aliases []string, depth int) string {
	signed := source.choose(aliases...) + source.choose(".a", ".d")
	switch kind := source.IntN(14); {
	case depth == 0 || kind > 3:
		return source.chooseColumn(aliases...)
	case kind == 0:
		return fmt.Sprintf("(%s %s %d)", signed, source.choose("+", "-", "*", "/", "DIV", "%"), 1<<source.IntN(3))
	case kind == 1:
		return fmt.Sprintf("%s(%s, %d)", source.choose("COALESCE", "IFNULL", "NULLIF", "GREATEST", "LEAST", "ROUND"), signed, source.IntN(3))
	case kind == 2:
		return fmt.Sprintf("%s(%s)", source.choose("ABS", "FLOOR", "CEIL", "-"), signed)
	default:
		return fmt.Sprintf("(CASE WHEN %s THEN %s ELSE 1 END)", source.generateCondition(aliases, 0), source.chooseColumn(aliases...))
	}
}

func (source *generator) generateCondition(aliases []string, depth int) string {
	switch kind := source.IntN(14); {
	case depth == 0 || kind > 9:
		return source.generatePredicate(aliases, depth)
	case kind < 6:
		return "(" + source.generateCondition(aliases, depth-1) + source.choose(" AND ", " AND ", " OR ") + source.generateCondition(aliases, depth-1) + ")"
	case kind == 6:
		return "(NOT (" + source.generateCondition(aliases, depth-1) + "))"
	default:
		return source.generateSubqueryCondition(aliases)
	}
}

func (source *generator) generatePredicate(aliases []string, depth int) string {
	column, alias := source.chooseColumn(aliases...), source.choose(aliases...)
	switch source.IntN(10) {
	case 0:
		return column + source.chooseComparison() + source.generateNumber(aliases, depth)
	case 1:
		return column + " IS" + source.chooseNegation() + "NULL"
	case 2:
		return fmt.Sprintf("%s%sIN (%s, %s, %s)", column, source.chooseNegation(), source.chooseNumber(), source.chooseNumber(), source.chooseNumber())
	case 3:
		return column + source.chooseNegation() + "BETWEEN " + source.chooseNumber() + " AND " + source.choose(source.chooseNumber(), source.chooseColumn(aliases...))
	case 4:
		return alias + ".s" + source.chooseComparison() + source.choose(source.chooseString(), source.choose(aliases...)+".s")
	case 5:
		return alias + ".s" + source.chooseNegation() + "LIKE " + source.choose("'a%'", "'_'", "'%B'")
	case 6:
		return alias + ".day" + source.chooseComparison() + source.choose(source.chooseDay(), source.choose(aliases...)+".day")
	case 7:
		// Both columns are of one table: MariaDB wrongly drops an outer join's row for (3, NULL) > (2, 5).
		return fmt.Sprintf("(%s, %s.id)%s(%d, %d)", source.chooseColumn(alias), alias, source.chooseComparison(), source.IntN(5), source.IntN(9))
	default:
		return source.generateNumber(aliases, depth) + source.chooseComparison() + source.chooseNumber()
	}
}

// generateSubquerySource returns a new alias, and the FROM and WHERE of a subquery that may be correlated.
func (source *generator) generateSubquerySource(outer []string) (alias, clauses string) {
	source.subqueryCount++
	alias = fmt.Sprint("q", source.subqueryCount)
	local := source.generateCondition([]string{alias}, 0)
	return alias, " FROM " + source.chooseTable() + " " + alias + " WHERE " + source.choose(local,
		source.chooseColumn(alias)+" = "+source.chooseColumn(outer...),
		source.chooseColumn(alias)+source.chooseComparison()+source.chooseColumn(outer...)+" AND "+local)
}

func (source *generator) generateScalarSubquery(outer []string) string {
	alias, clauses := source.generateSubquerySource(outer)
	return fmt.Sprintf("(SELECT %s(%s)%s)", source.choose("MIN", "MAX", "COUNT", "SUM"), source.chooseColumn(alias), clauses)
}

func (source *generator) generateSubqueryCondition(outer []string) string {
	alias, clauses := source.generateSubquerySource(outer)
	// Not b: MariaDB finds -1 NOT IN an unsigned column although that holds a NULL.
	operand, candidates := source.chooseColumn(outer...), alias+source.choose(".id", ".a", ".d")
	if strings.HasSuffix(operand, ".d") {
		candidates += " + 0" // MariaDB rounds a decimal operand to look it up in an integer index
	}
	return source.choose(
		source.chooseNegation()+"EXISTS (SELECT 1"+clauses+")",
		operand+source.chooseNegation()+"IN (SELECT "+candidates+clauses+")",
		source.chooseColumn(outer...)+source.chooseComparison()+source.generateScalarSubquery(outer))
}
