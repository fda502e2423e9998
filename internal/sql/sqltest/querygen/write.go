package querygen

import (
	"fmt"
	"slices"
	"strings"
)

// GenerateWrite returns a statement that changes rows or controls the transaction. Its effect does not depend on the
// order in which it visits rows, and it has at most one kind of invalid value. It needs the schema with indexes.
func (generator *Generator) GenerateWrite() string {
	defer func(all []relation) { generator.relations = all }(generator.relations)
	tables := slices.Clone(generator.relations[:len(tableDefinitions)])
	targetIndex := generator.random.IntN(len(tables))
	target := tables[targetIndex]
	// MySQL refuses a subquery on the table that a statement changes.
	generator.relations, generator.budget, generator.aliasCount = slices.Delete(tables, targetIndex, targetIndex+1), 1, 0
	switch roll := generator.random.IntN(100); {
	case roll < 5:
		return choose(generator, "BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT p", "ROLLBACK TO p")
	case roll < 35:
		return generator.generateInsert(target.name)
	case roll < 55:
		return generator.generateMultiTableWrite(target, choose(generator, generator.relations...))
	}
	var names scope
	for _, column := range tableColumns {
		names.local = append(names.local, operand{target.name + "." + column.text, column.kind})
	}
	key := fmt.Sprint("id = ", generator.generateID())
	where := " WHERE " + choose(generator, key, key+" AND %s", "%s", "%s")
	where = strings.Replace(where, "%s", generator.generateCondition(names), 1)
	limit := " ORDER BY amount DESC, id, a LIMIT 2"
	switch roll := generator.random.IntN(100); {
	case roll < 15:
		return "DELETE FROM " + target.name + where + limit
	case roll < 25:
		return fmt.Sprintf("UPDATE %s SET id = %d, amount = id WHERE %s", target.name, generator.generateID(), key)
	case roll < 40:
		return "UPDATE " + target.name + " SET amount = " + generator.generateValue(names, kindDecimal) + " % 50" + where
	}
	return "UPDATE " + target.name + " SET " + generator.generateAssignment() + where + choose(generator, "", "", limit)
}

func (generator *Generator) generateID() int { return generator.random.IntN(12) }

func (generator *Generator) generateAssignment() string {
	return choose(generator,
		"b = id % 5", "b = b + 1", "b = NULL",
		"amount = "+choose(generator, "a / 3", "amount + 0.25", "amount - 1e0", "amount * 0.5", "'1.55'", "'x'", "12345678"),
		"label = "+choose(generator, generator.generateLiteral(kindText), "UPPER(label)", "CONCAT(label, 'zz')", "12"),
		"due = "+choose(generator, generator.generateLiteral(kindDate), "'2027-02-30'", "due + INTERVAL 1 DAY"))
}

func (generator *Generator) generateInsert(name string) string {
	var rows []string
	for len(rows) < 2 {
		rows = generator.generateRows(true)
	}
	row, otherRow := rows[0], rows[1]
	update := choose(generator, "amount = COALESCE(amount + VALUES(amount), 0)", "label = VALUES(label)", generator.generateAssignment())
	return choose(generator,
		"INSERT INTO "+name+" VALUES "+row+", "+otherRow,
		"INSERT IGNORE INTO "+name+" VALUES "+row+", "+otherRow,
		fmt.Sprintf("INSERT INTO %s (id, a) VALUES (%d, %s)", name, generator.generateID(), choose(generator, "1", "NULL", "300")),
		"INSERT INTO "+name+" VALUES "+row+choose(generator, "", ", "+otherRow)+" ON DUPLICATE KEY UPDATE "+update,
		// A random date makes the row differ. MySQL counts the replacement of an equal row once.
		fmt.Sprintf("REPLACE INTO %s (id, a, due) VALUES (%d, 1, '2030-01-01' + INTERVAL %d DAY)", name, generator.generateID(), generator.random.IntN(1e6)))
}

func (generator *Generator) generateMultiTableWrite(target, other relation) string {
	generator.budget = 0
	left, leftColumns := generator.addAlias(target)
	right, rightColumns := generator.addAlias(other)
	names := scope{local: slices.Concat(leftColumns, rightColumns)}
	join := left + choose(generator, " JOIN ", " LEFT JOIN ", " RIGHT JOIN ") + right + " ON " + generator.generateJoinCondition(leftColumns, rightColumns, names)
	where := generator.generateWhere(names)
	return choose(generator,
		fmt.Sprintf("UPDATE %s JOIN (SELECT a, MAX(amount) AS amount FROM %s GROUP BY a) x2 USING (a) SET x1.amount = x2.amount", left, other.name),
		"UPDATE "+join+" SET x1.amount = x1.amount + 1"+where,
		"UPDATE "+join+" SET x1.b = x1.id, x2.label = "+generator.generateLiteral(kindText)+where,
		"DELETE "+choose(generator, "x1", "x2", "x1, x2")+" FROM "+join+where,
		fmt.Sprintf("INSERT IGNORE INTO %s (id, a, amount) SELECT DISTINCT COALESCE(x2.id, 0), COALESCE(x1.b, 0), x2.amount FROM %s%s ORDER BY 1, 2, 3",
			target.name, join, where))
}

// FormatContentQuery returns a query for the exact content of all tables.
func FormatContentQuery() string {
	var queries []string
	for index := range tableDefinitions {
		queries = append(queries, fmt.Sprintf("SELECT %d, id, a, b, amount, HEX(label), due FROM t%[1]d", index))
	}
	return strings.Join(queries, " UNION ALL ")
}
