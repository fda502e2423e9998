package differential

import (
	"fmt"
	"strings"
)

// orderedSuffix ends a query whose rows have a specified order.
const orderedSuffix = " /* ordered */"

func (source *generator) generateRow(id int) string {
	return fmt.Sprintf("(%d, %d, %s, %s, %s, %s)", id, source.IntN(7)-1, source.chooseNullable(source.IntN(6)),
		source.chooseNullable(float64(source.IntN(13)-4)/2), source.chooseNullable(source.chooseString()), source.chooseNullable(source.chooseDay()))
}

func (source *generator) generateInitialRows() (statements []string) {
	for index, rowCount := range []int{14, 40, 5} {
		rows := make([]string, rowCount)
		for id := range rows {
			rows[id] = source.generateRow(id)
		}
		statements = append(statements, fmt.Sprintf("INSERT INTO t%d VALUES %s", index+1, strings.Join(rows, ", ")))
	}
	return append(statements, "UPDATE t1 SET a = NULL WHERE id % 5 = 1", "UPDATE t3 SET a = NULL WHERE id = 1")
}

func (source *generator) generateFrom() (aliases []string, clauses string) {
	aliases, clauses = []string{"x"}, " FROM "+source.chooseTable()+" x"
	for _, alias := range []string{"y", "z", "w"}[:[]int{0, 0, 0, 1, 1, 1, 2, 2, 3}[source.IntN(9)]] {
		condition := source.choose(source.chooseColumn(aliases...)+" = "+source.chooseColumn(alias), source.choose(aliases...)+".a = "+alias+".id")
		if alias != "w" && source.IntN(3) == 0 {
			condition = source.choose(source.choose(aliases...)+".s = "+alias+".s", source.generateCondition(append(aliases, alias), 0))
		}
		aliases = append(aliases, alias)
		clauses += fmt.Sprintf(" %s %s %s ON %s%s", source.choose("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN"),
			source.choose("t1", "t2", "t3", "t1", "(SELECT * FROM t1 WHERE a > 0)"), alias, condition,
			source.choose("", "", " AND "+source.generateCondition(aliases, 0)))
	}
	if len(aliases) < 3 && source.IntN(8) == 0 {
		aliases, clauses = append(aliases, "c"), clauses+", "+source.choose("t1", "t3")+" c"
	}
	if source.IntN(5) > 0 {
		clauses += " WHERE " + source.generateCondition(aliases, 2)
	}
	return aliases, clauses
}

func (source *generator) generateQuery() string {
	aliases, from := source.generateFrom()
	column, number, direction := source.chooseColumn(aliases...), source.generateNumber(aliases, 1), source.choose("", " DESC")
	switch source.IntN(14) {
	case 0:
		return "SELECT DISTINCT " + number + ", x.s" + from
	case 1:
		return "SELECT " + source.choose("MIN(", "MAX(", "SUM(", "AVG(", "COUNT(", "COUNT(DISTINCT ") + column + ")" + from
	case 2, 3:
		group := source.choose(column, "x.s", "x.day")
		return fmt.Sprintf("SELECT %s, COUNT(*), SUM(%s), MAX(%s)%s GROUP BY %[1]s%[5]s", group, number, source.chooseColumn(aliases...), from, source.choose("", " HAVING COUNT(*) > 1"))
	case 4, 5:
		return fmt.Sprintf("SELECT %s%s ORDER BY %[1]s%[3]s LIMIT %d, 3%s", column, from, direction, source.IntN(2), orderedSuffix)
	case 6:
		return "SELECT " + number + ", " + source.generateScalarSubquery(aliases) + from
	case 7:
		return fmt.Sprintf("SELECT %s, x.s%s %s SELECT %s, u.s FROM %s u", column, from, source.choose("UNION", "UNION ALL", "INTERSECT", "EXCEPT"), source.chooseColumn("u"), source.chooseTable())
	case 8:
		return fmt.Sprintf("SELECT %s, %s OVER (%sORDER BY %[1]s%[4]s)%s", column, source.choose("SUM(x.d)", "COUNT(*)", "MAX(x.a)", "RANK()", "DENSE_RANK()"),
			source.choose("", "PARTITION BY x.s "), direction, from)
	case 9, 10:
		return source.generateSingleTableQuery()
	default:
		return "SELECT " + strings.Join(aliases, ".id, ") + ".id" + from
	}
}

// generateSingleTableQuery produces the forms of grouping and sorting that the fast path compiles.
func (source *generator) generateSingleTableQuery() string {
	from := " FROM " + source.chooseTable() + " x" + source.choose("", " WHERE "+source.generatePredicate([]string{"x"}, 0))
	aggregate := source.choose("MIN(", "MAX(", "SUM(", "AVG(", "COUNT(") + source.chooseColumn("x") + ")"
	aggregate = source.choose(aggregate, aggregate, source.choose("SUM(", "AVG(")+source.choose("x.a * x.d", "x.d * x.d - x.id", "x.a + x.id")+")")
	column, direction := source.choose(source.chooseColumn("x"), "x.day"), source.choose("", " DESC")
	having := source.choose("", " HAVING "+source.choose("COUNT(*)", "SUM(x.d)", "MAX(x.a)")+source.chooseComparison()+source.chooseNumber())
	return source.choose(
		fmt.Sprintf("SELECT COUNT(*), %s%s", aggregate, from),
		fmt.Sprintf("SELECT %s, %s%s GROUP BY %[1]s%[5]s ORDER BY %[1]s%[4]s", column, aggregate, from, direction, having),
		fmt.Sprintf("SELECT COUNT(*), MIN(x.id), %s AS total%s GROUP BY x.s, %s ORDER BY total%s, MIN(x.id)", aggregate, from, column, direction),
		fmt.Sprintf("SELECT DISTINCT %s%s ORDER BY %[1]s%[3]s", column, from, direction),
		fmt.Sprintf("SELECT x.id%s ORDER BY x.s%s, %s, x.id", from, direction, column),
	) + source.choose("", " LIMIT 2", " LIMIT 1, 3") + orderedSuffix
}

// generateAssignment produces at most one kind of invalid value, because the servers may
// report different errors of a statement that has several.
func (source *generator) generateAssignment(alias string) string {
	return alias + "." + source.choose(
		"a = "+alias+".id % 7", "b = "+source.chooseNumber(),
		"d = "+source.choose(alias+".a / 3", alias+".d + 0.25", "'1.55'", "'x'", "123456"),
		"s = "+source.choose(source.chooseString(), "UPPER("+alias+".s)", "CONCAT("+alias+".s, 'z')", "12"),
		"day = "+source.choose(source.chooseDay(), "'2027-02-30'", alias+".day + INTERVAL 1 DAY"))
}

func (source *generator) generateWrite(name string) string {
	id := source.IntN(45)
	where := " WHERE " + source.choose(fmt.Sprint("id = ", id), source.generateCondition([]string{name}, 1))
	switch source.IntN(16) {
	case 0, 1:
		return fmt.Sprintf("INSERT%s INTO %s VALUES %s, %s", source.choose("", " IGNORE"), name, source.generateRow(id), source.generateRow(source.IntN(45)))
	case 2:
		return fmt.Sprintf("INSERT INTO %s (id, a) VALUES (%d, %s)", name, id, source.chooseNumber())
	case 3, 4:
		return fmt.Sprintf("INSERT INTO %s VALUES %s ON DUPLICATE KEY UPDATE %s", name, source.generateRow(id), source.choose("d = COALESCE(d + VALUES(d), 0)", "s = VALUES(s)", source.generateAssignment(name)))
	case 5:
		// A random day makes the row differ. MariaDB counts the replacement of an equal row once.
		return fmt.Sprintf("REPLACE INTO %s (id, a, day) VALUES (%d, %d, '2030-01-01' + INTERVAL %d DAY)", name, id, source.IntN(5), source.IntN(1e6))
	case 6:
		return "DELETE FROM " + name + where + fmt.Sprint(" AND id % 3 = ", id%3)
	case 7:
		return fmt.Sprintf("UPDATE %s SET id = %d, d = id WHERE id = %d", name, source.IntN(45), id)
	case 8:
		return fmt.Sprintf("UPDATE %s m JOIN (SELECT a, MAX(d) AS d FROM t2 GROUP BY a) j ON j.a = m.a SET m.d = j.d WHERE %s", name, source.generateCondition([]string{"m"}, 0))
	case 9:
		return source.choose("BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT p", "ROLLBACK TO p")
	default:
		return "UPDATE " + name + " SET " + source.generateAssignment(name) + where
	}
}
