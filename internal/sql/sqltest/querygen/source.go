package querygen

import (
	"fmt"
	"slices"
)

// generateSource returns FROM and WHERE.
func (generator *Generator) generateSource(outer []operand) (string, scope) {
	text, columns := generator.generateJoin(outer, false)
	names := scope{columns, outer}
	return " FROM " + text + generator.generateWhere(names), names
}

func (generator *Generator) generateWhere(names scope) string {
	switch {
	case len(names.outer) > 0 && generator.hasChance(50):
		return " WHERE " + generator.generateJoinCondition(names.local, names.outer, names)
	case generator.hasChance(60):
		return " WHERE " + generator.generateCondition(names)
	default:
		return ""
	}
}

func (generator *Generator) generateJoinCondition(left, right []operand, names scope) string {
	kind := generator.chooseKind()
	equality := generator.chooseOperand(left, kind) + " = " + generator.chooseOperand(right, kind)
	switch roll := generator.random.IntN(100); {
	case roll < 55:
		return equality
	case roll < 80:
		return equality + " AND " + generator.generateCondition(names)
	default:
		return generator.generateCondition(names)
	}
}

func (generator *Generator) generateJoin(outer []operand, needsJoin bool) (string, []operand) {
	visible := outer
	if generator.AvoidsMySQLDefects {
		visible = nil
	}
	text, columns := generator.generateTable(visible, "")
	for ; needsJoin || generator.budget > 0 && generator.hasChance(45); needsJoin = false {
		operator := choose(generator, "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN")
		var right string
		var rightColumns []operand
		switch roll := generator.random.IntN(100); {
		case roll < 12 && operator != "RIGHT JOIN":
			right, rightColumns = generator.generateTable(slices.Concat(columns, visible), "LATERAL ")
		case roll < 30 && generator.budget > 1:
			right, rightColumns = generator.generateJoin(outer, true)
			right = "(" + right + ")"
		default:
			right, rightColumns = generator.generateTable(visible, "")
		}
		joined := slices.Concat(columns, rightColumns)
		text, columns = fmt.Sprintf("%s %s %s ON %s", text, operator, right, generator.generateJoinCondition(columns, rightColumns, scope{joined, outer})), joined
	}
	return text, columns
}

// generateTable returns a derived table if prefix is not empty.
func (generator *Generator) generateTable(outer []operand, prefix string) (string, []operand) {
	source := choose(generator, generator.relations...)
	if prefix != "" || generator.budget > 0 && generator.hasChance(20) {
		derived := generator.generateQuery(outer, generator.chooseKinds())
		source = relation{prefix + "(" + derived.text + ")", derived.columns}
	} else {
		generator.budget--
	}
	return generator.addAlias(source)
}

// addAlias returns the source with a new alias, and its qualified columns.
func (generator *Generator) addAlias(source relation) (text string, columns []operand) {
	alias := generator.generateAlias("x")
	for _, column := range source.columns {
		columns = append(columns, operand{alias + "." + column.text, column.kind})
	}
	return source.name + " " + alias, columns
}
