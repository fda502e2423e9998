package parse

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// The library's trees have no source positions, and its formatter loses clauses and escapes. To replace a node in the
// text, each span that could be the node gets a numbered label, and the tree of the labeled text shows which span it is.

const (
	labelPrefix = "_label_"
	// maxLabeledSize limits the total length of the texts that one call of ReplaceNodes parses.
	maxLabeledSize = 16 << 20
)

// Replacements maps nodes to their new text. A node is a column, a star, a string literal, an *ast.AliasedTableExpr,
// whose table name is replaced, a TableAlias, or a natural join or a join with USING, whose condition is replaced.
type Replacements map[ast.SQLNode]string

// TableAlias stands for the alias of a table, or for the name of a common table expression.
type TableAlias struct{ *ast.AliasedTableExpr }

// span is a part of the text that may be a node of Replacements.
type span struct {
	start, end int
	// labelFormat makes a node of the same type from a label.
	labelFormat string
	// removal is the edit that removes NATURAL, or empty.
	removal edit
	// isTableKeyword says that the span is the keyword of a TABLE query, whose star has no token.
	isTableKeyword bool
}

func (replaced span) appendEdits(edits []edit, text, replacement string) []edit {
	if replaced.isTableKeyword {
		replacement = "SELECT " + replacement + " FROM"
	}
	if !strings.ContainsRune(" (", rune(text[max(replaced.start-1, 0)])) {
		replacement = " " + replacement
	}
	if replaced.end < len(text) && !strings.ContainsRune(" ,)", rune(text[replaced.end])) {
		replacement += " "
	}
	return append(edits, replaced.removal, edit{replaced.start, replaced.end, replacement})
}

// listNodes returns the nodes of the tree in preorder, with nil after the children of each.
func (statement *Statement) listNodes() (nodes []ast.SQLNode) {
	_ = Walk(&statement.Tree, Visitor{ // Enter returns no error.
		Enter: func(node ast.SQLNode) error {
			nodes = append(nodes, node)
			if source, isTable := node.(*ast.AliasedTableExpr); isTable {
				nodes = append(nodes, TableAlias{source})
			}
			return nil
		},
		Leave: func(node ast.SQLNode) ast.SQLNode {
			nodes = append(nodes, nil)
			return node
		},
	})
	return nodes
}

func haveSameTypes(left, right []ast.SQLNode) bool {
	return slices.EqualFunc(left, right, func(left, right ast.SQLNode) bool { return reflect.TypeOf(left) == reflect.TypeOf(right) })
}

// HasSameStructure reports whether both trees have nodes of the same types at the same positions. No other goroutine may use them.
func (statement *Statement) HasSameStructure(other *Statement) bool {
	return haveSameTypes(statement.listNodes(), other.listNodes())
}

// getNodeName returns the part of a node that holds its label. isReplaceable is false for the types that Replacements cannot have.
func getNodeName(node ast.SQLNode) (name string, isReplaceable bool) {
	switch node := node.(type) {
	case *ast.ColName:
		return node.Name.String(), true
	case *ast.StarExpr:
		return node.TableName.Name.String(), true
	case *ast.SQLVal:
		return string(node.Val), true
	case *ast.AliasedTableExpr:
		tableName, _ := node.Expr.(ast.TableName)
		return tableName.Name.String(), true
	case TableAlias:
		return node.As.String(), true
	case *ast.JoinTableExpr:
		if len(node.Condition.Using) > 0 {
			name = node.Condition.Using[0].String()
		}
		return name, true
	}
	return "", false
}

// nodeLocator finds the spans of a statement's nodes.
type nodeLocator struct {
	text        string
	nodes       []ast.SQLNode
	spansByNode map[ast.SQLNode]span
	labeledSize int
}

// ReplaceNodes returns the statement's Text with replacements applied. The statement must have been parsed with the
// default Options, and no other goroutine may use it.
func (statement *Statement) ReplaceNodes(replacements Replacements) (string, error) {
	if len(replacements) == 0 {
		return statement.Text, nil
	}
	isReplacedName := map[string]bool{}
	for node := range replacements {
		name, _ := getNodeName(node)
		isReplacedName[strings.ToLower(name)] = true
	}
	locator := nodeLocator{text: statement.Text, nodes: statement.listNodes(), spansByNode: map[ast.SQLNode]span{}}
	locator.locateNodes(newTokenList(statement.Text, Options{}).listSpans(isReplacedName))
	var edits []edit
	for _, node := range locator.nodes {
		if name, isReplaceable := getNodeName(node); isReplaceable && replacements[node] != "" {
			located, isLocated := locator.spansByNode[node]
			if !isLocated {
				return "", sqlerror.NewNotSupportedError("this use of a natural join or of the name '%.64s' in a view; join with ON, and quote or qualify the name", name)
			}
			edits = located.appendEdits(edits, statement.Text, replacements[node])
		}
	}
	return applyEdits(statement.Text, 0, len(statement.Text), edits), nil
}

// locateNodes labels all of spans. A label in the position of a keyword changes the tree, so it then bisects them.
func (locator *nodeLocator) locateNodes(spans []span) {
	locator.labeledSize += len(locator.text)
	if locator.labeledSize > maxLabeledSize {
		return
	}
	var edits []edit
	for index, labeled := range spans {
		edits = labeled.appendEdits(edits, locator.text, fmt.Sprintf(labeled.labelFormat, labelPrefix+strconv.Itoa(index)))
	}
	var labeledNodes []ast.SQLNode
	if labeled, err := Parse(applyEdits(locator.text, 0, len(locator.text), edits), Options{}); err == nil {
		labeledNodes = labeled.listNodes()
	}
	if !haveSameTypes(locator.nodes, labeledNodes) {
		if len(spans) > 1 {
			locator.locateNodes(spans[:len(spans)/2])
			locator.locateNodes(spans[len(spans)/2:])
		}
		return
	}
	for index, node := range locator.nodes {
		name, _ := getNodeName(node)
		label, _ := getNodeName(labeledNodes[index])
		if spanIndex, err := strconv.ParseUint(strings.TrimPrefix(label, labelPrefix), 10, 31); err == nil && label != name && int(spanIndex) < len(spans) {
			locator.spansByNode[node] = spans[spanIndex]
		}
	}
}

// listSpans returns the stars and join conditions, and the strings and qualified names whose last part, in lower case, is in isReplacedName.
func (list tokenList) listSpans(isReplacedName map[string]bool) (spans []span) {
	nameStart := 0
	for index, current := range list.tokens {
		previous, next := list.getToken(index-1), list.getToken(index+1)
		isQualified := previous.text == "." && !isNumberPart(list.getToken(index-2).text)
		if current.text != "." && !isQualified {
			nameStart = current.offset
		}
		switch {
		case list.isKeyword(index, "natural"):
			end := list.tokens[list.skipJoin(index)-1].getEnd()
			spans = append(spans, span{start: end, end: end, labelFormat: "USING (%s)", removal: edit{current.offset, max(next.offset, current.getEnd()), ""}})
		case list.isKeyword(index, "using") && next.text == "(":
			spans = append(spans, span{start: current.offset, end: list.tokens[list.skipGroup(index+1)-1].getEnd(), labelFormat: "USING (%s)"})
		case list.isKeyword(index, "table"):
			spans = append(spans, span{start: current.offset, end: current.getEnd(), labelFormat: "%s.*", isTableKeyword: true})
		case current.text == "*" && next.matchesAny(",", "from"):
			spans = append(spans, span{start: nameStart, end: current.getEnd(), labelFormat: "%s.*"})
		case current.kind == tokenSymbol || next.text == "." || !isReplacedName[strings.ToLower(unquote(current))]:
		case next.text == "(" && !list.isCommonTableBody(list.skipGroup(index+1)): // A function.
		case len(spans) > 0 && spans[len(spans)-1].start <= nameStart && nameStart < spans[len(spans)-1].end: // A name in USING.
		case current.kind == tokenString:
			spans = append(spans, span{start: current.offset, end: current.getEnd(), labelFormat: "'%s'"})
		default:
			spans = append(spans, span{start: nameStart, end: current.getEnd(), labelFormat: "%s"})
		}
	}
	return spans
}

func (list tokenList) isCommonTableBody(index int) bool {
	return list.isKeyword(index, "as") && list.getToken(index+1).text == "("
}

// tableTerminators are the tokens that can follow a table with its alias and hints.
var tableTerminators = strings.Fields(`, ) join inner cross left right natural straight_join on using where group having window order limit
	union except intersect for lock`)

// skipJoin returns the index after the right operand of the join whose first keyword is at index.
func (list tokenList) skipJoin(index int) int {
	for list.isKeyword(index, "natural", "inner", "left", "right", "outer", "join") {
		index++
	}
	for index < len(list.tokens) && (!list.isKeyword(index, tableTerminators...) || list.isKeyword(index, "for") && list.isKeyword(index+1, "system_time", "version")) {
		index = list.skipGroup(index)
	}
	return index
}
