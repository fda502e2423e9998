package querygen

import (
	"fmt"
	"slices"
	"strings"
)

// scope has the operands of the current query and those of the enclosing ones.
type scope struct{ local, outer []operand }

// listOuterOperands returns the operands that a subquery within names can refer to.
func (generator *Generator) listOuterOperands(names scope) []operand {
	return slices.DeleteFunc(slices.Concat(names.local, names.outer), func(visible operand) bool {
		// An aggregate without a column would belong to the subquery.
		return strings.Contains(visible.text, "(") && (generator.AvoidsMySQLDefects || !strings.Contains(visible.text, "x"))
	})
}

func (generator *Generator) generateValue(names scope, kind valueKind) string {
	switch roll := generator.random.IntN(100); {
	case roll < 55:
		return generator.chooseOperand(names.local, kind)
	case roll < 70:
		return generator.chooseOperand(names.outer, kind)
	case roll < 78:
		return generator.generateLiteral(kind)
	case roll < 83 && kind <= kindDecimal:
		return fmt.Sprintf("(%s %s %s)", generator.generateValue(names, kind), choose(generator, "+", "-", "*"), generator.generateValue(names, kindInteger))
	case roll < 88:
		return fmt.Sprintf("COALESCE(%s, %s)", generator.generateValue(names, kind), generator.generateValue(names, kind))
	case roll < 91:
		return fmt.Sprintf("CASE WHEN %s THEN %s END", generator.generateCondition(names), generator.generateValue(names, kind))
	case roll < 94 && kind == kindInteger:
		return "(" + generator.generateCondition(names) + ") /* integer */" // The comment marks a cast that other dialects need.
	case generator.budget > 0:
		return "(" + generator.generateScalarQuery(generator.listOuterOperands(names), kind) + ")"
	default:
		return generator.chooseOperand(names.local, kind)
	}
}

func (generator *Generator) chooseComparison() string {
	return choose(generator, "=", "=", "=", "<>", "<", "<=", ">", ">=")
}

// generateComparand returns a value that can be compared with one of the kind.
func (generator *Generator) generateComparand(names scope, kind valueKind) string {
	if kind <= kindDecimal && generator.hasChance(15) {
		kind = kindDecimal - kind
	}
	if generator.hasChance(40) {
		return generator.chooseOperand(names.outer, kind)
	}
	return generator.generateValue(names, kind)
}

func (generator *Generator) generateCondition(names scope) string {
	switch roll := generator.random.IntN(100); {
	case roll < 22:
		return fmt.Sprintf("(%s %s %s)", generator.generateCondition(names), choose(generator, "AND", "OR", "OR"), generator.generateCondition(names))
	case roll < 26:
		return "(NOT (" + generator.generateCondition(names) + "))"
	case roll < 50 && generator.budget > 0:
		return generator.generateSubqueryCondition(names)
	default:
		return generator.generatePredicate(names)
	}
}

func (generator *Generator) generatePredicate(names scope) string {
	kind, negation := generator.chooseKind(), choose(generator, "", "", "NOT ")
	column := generator.chooseOperand(names.local, kind)
	generateOther := func() string { return generator.generateComparand(names, kind) }
	generatePair := func() string {
		return "(" + generateOther() + ", " + generator.generateComparand(names, kindInteger) + ")"
	}
	switch roll := generator.random.IntN(100); {
	case roll < 12:
		return column + " IS " + negation + "NULL"
	case roll < 22:
		return fmt.Sprintf("%s %sIN (%s, %s, %s)", column, negation, generateOther(), generateOther(), choose(generator, "NULL", generateOther(), generateOther()))
	case roll < 30:
		return fmt.Sprintf("%s %sBETWEEN %s AND %s", column, negation, generateOther(), generateOther())
	case roll < 35:
		return fmt.Sprintf("%s %sLIKE %s", generator.chooseOperand(names.local, kindText), negation, choose(generator, "'a%'", "'%a'", "'A_'", "'b'", "'%'"))
	case roll < 44 && generator.AvoidsMySQLDefects:
		return fmt.Sprintf("(%s, COALESCE(%s, 0)) = %s", column, generator.chooseOperand(names.local, kindInteger), generatePair())
	case roll < 40:
		return fmt.Sprintf("(%s, %s) %s %s", column, generator.chooseOperand(names.local, kindInteger), generator.chooseComparison(), generatePair())
	case roll < 44:
		return fmt.Sprintf("(%s, %s) IN (%s, %s)", column, generator.chooseOperand(names.local, kindInteger), generatePair(), generatePair())
	case roll < 48:
		return column + " <=> " + generateOther()
	case roll < 60:
		return generator.generateValue(names, kind) + " " + generator.chooseComparison() + " " + generateOther()
	default:
		return column + " " + generator.chooseComparison() + " " + generateOther()
	}
}

func (generator *Generator) generateSubqueryCondition(names scope) string {
	kinds, negation := []valueKind{generator.chooseKind()}, choose(generator, "", "NOT ")
	left, operator := generator.generateValue(names, kinds[0]), negation+"IN"
	switch roll := generator.random.IntN(100); {
	case roll < 40:
		text := generator.generateQuery(generator.listOuterOperands(names), kinds).text
		if generator.AvoidsMySQLDefects {
			text = strings.TrimSuffix(text, " OFFSET 1")
		}
		return negation + "EXISTS (" + text + ")"
	case roll < 55:
		operator = generator.chooseComparison() + choose(generator, " ANY", " ALL")
	case roll < 67:
		kinds, left = append(kinds, kindInteger), "("+left+", "+generator.generateValue(names, kindInteger)+")"
	}
	text := generator.generateQuery(generator.listOuterOperands(names), kinds).text
	if strings.Contains(text, " LIMIT ") || strings.Contains(text, " OVER ") {
		if generator.AvoidsMySQLDefects {
			return generator.generatePredicate(names)
		}
		text = "SELECT * FROM (" + text + ") " + generator.generateAlias("x") // MySQL allows neither directly.
	}
	return fmt.Sprintf("%s %s (%s)", left, operator, text)
}

// generateAggregate returns a call whose argument reads one of columns, so that it belongs to their query.
func (generator *Generator) generateAggregate(columns []operand, kind valueKind, allowsDistinct bool) string {
	distinct := ""
	if allowsDistinct && generator.hasChance(20) {
		distinct = "DISTINCT "
	}
	switch {
	case kind == kindInteger && generator.hasChance(30):
		return "COUNT(*)"
	case kind == kindInteger && generator.hasChance(40):
		return "COUNT(" + distinct + generator.chooseOperand(columns, generator.chooseKind()) + ")"
	case kind == kindDecimal && generator.hasChance(70):
		return "SUM(" + distinct + generator.chooseOperand(columns, choose(generator, kindInteger, kindDecimal)) + ")"
	default:
		return choose(generator, "MIN(", "MAX(") + generator.chooseOperand(columns, kind) + ")"
	}
}

// generateWindowCall orders by all of operands where the result would otherwise depend on the order of peers.
// Such a call still gives duplicate rows different values, and how two of them pair those values is unspecified.
func (generator *Generator) generateWindowCall(operands []operand, kind valueKind, allowsTotalOrder bool) (text string, hasTotalOrder bool) {
	key := choose(generator, operands...)
	partition, order := "", "ORDER BY "+key.text+choose(generator, "", " DESC")
	if generator.hasChance(50) {
		partition = "PARTITION BY " + choose(generator, operands...).text + " "
	}
	var totalOrder strings.Builder
	totalOrder.WriteString(order)
	for _, tiebreaker := range operands {
		totalOrder.WriteString(", " + tiebreaker.text)
	}
	call, value := generator.generateAggregate(operands, kind, false), generator.chooseOperand(operands, kind)
	switch roll := generator.random.IntN(100); {
	case roll < 20 && kind == kindInteger:
		call = choose(generator, "RANK()", "DENSE_RANK()")
	case roll < 65 && !allowsTotalOrder:
	case roll < 30 && kind == kindInteger:
		call, order = choose(generator, "ROW_NUMBER()", "NTILE(3)"), totalOrder.String()
	case roll < 40:
		call = fmt.Sprintf("%s(%s%s)", choose(generator, "LAG", "LEAD"), value, choose(generator, "", ", 0", ", 2", ", 1, "+generator.chooseOperand(operands, kind)))
		order = totalOrder.String()
	case roll < 65:
		call = choose(generator, call, call, "FIRST_VALUE("+value+")", "LAST_VALUE("+value+")", "NTH_VALUE("+value+", 2)")
		order = totalOrder.String() + " ROWS " + generator.generateFrame("%d")
	case roll < 85 && key.kind != kindText:
		order += " RANGE " + generator.generateFrame([kindCount]string{kindInteger: "%d", kindDecimal: "%d", kindDate: "INTERVAL %d DAY"}[key.kind])
	case roll < 92:
		order = ""
	}
	text = fmt.Sprintf("%s OVER (%s%s)", call, partition, order)
	if kind == kindInteger {
		text = "CAST(" + text + " AS SIGNED)" // Arithmetic on an unsigned rank could overflow.
	}
	return text, strings.HasPrefix(order, totalOrder.String())
}

func (generator *Generator) generateFrame(offsetFormat string) string {
	near, far := fmt.Sprintf(offsetFormat, 1), fmt.Sprintf(offsetFormat, 3)
	bounds := []string{"UNBOUNDED PRECEDING", far + " PRECEDING", near + " PRECEDING", "CURRENT ROW", near + " FOLLOWING", far + " FOLLOWING", "UNBOUNDED FOLLOWING"}
	if middle := len(bounds) / 2; generator.AvoidsMySQLDefects {
		return "BETWEEN " + choose(generator, bounds[:middle+1]...) + " AND " + choose(generator, bounds[middle:]...)
	}
	start := generator.random.IntN(len(bounds) - 1)
	return "BETWEEN " + bounds[start] + " AND " + choose(generator, bounds[max(start, 1):]...)
}
