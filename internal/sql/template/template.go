// Package template replaces the literals of a text statement by placeholders, so that statements
// that differ only in their values share a cached plan.
//
// The scanner recognizes only common syntax. It need not reject invalid SQL, because the template is
// parsed, and a statement whose template is invalid runs as written.
package template

import (
	"bytes"
	"unsafe"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

// MaxLength limits the text of a template.
const MaxLength = 64 << 10

// maxRepeatedParameters bounds the memory that Scan allocates.
const maxRepeatedParameters = 2 << 20

// Template is the result of Scan. The zero value is ready to use, and Scan reuses its memory.
type Template struct {
	Text       []byte
	Parameters []scalar.Parameter
	// RepeatedRowCount is the number of rows of an INSERT that Text omits because they have the form
	// of its only row. RepeatedParameters holds their values. Each placeholder of that row is a whole cell.
	RepeatedRowCount   int
	RepeatedParameters []scalar.Parameter
	// SavepointName, unless empty, replaces the name after SAVEPOINT in Text. ORMs generate a new one for each use.
	SavepointName string
	// TransactionHintCount is the number of comments that satisfy parse.IsTransactionHint. Text omits them.
	TransactionHintCount int
	// Remainder holds the statements after the first one.
	Remainder string

	scanner
	// outerLevels has an element for each open parenthesis.
	outerLevels []level
}

// scanner is the state of one pass over a statement.
type scanner struct {
	level
	input           string // the unread part
	previousKeyword keywordSet
	ansiQuotes      bool
	namesSavepoint  bool
	isInsert        bool
	// isConservative keeps the literals of all select lists and the text of all rows. needsConservativePass asks for that.
	isConservative, needsConservativePass bool
	hasSelectedParameter                  bool
	firstRow                              []byte
	// hasNestedParameter is set by a placeholder that is only a part of a cell of VALUES.
	hasNestedParameter bool
}

// level is the state within one pair of parentheses.
type level struct {
	clause        clause
	keepsLiterals bool
	// start is that of the current element of a select list, or the current row.
	start    mark
	hasAlias bool
}

type mark struct {
	input                      string
	textLength, parameterCount int
}

type clause uint8

const (
	clauseOther clause = iota
	clauseSelectList
	clauseInsertTarget
	clauseValues
	// clauseKeys is GROUP BY, ORDER BY or a window, where a literal can be a position.
	clauseKeys
)

// Scan reports whether the first statement of text has a template.
func (template *Template) Scan(text string, options parse.Options) bool {
	hasTemplate := template.scanPass(scanner{input: text, ansiQuotes: options.AnsiQuotes})
	if hasTemplate || !template.needsConservativePass {
		return hasTemplate
	}
	return template.scanPass(scanner{input: text, ansiQuotes: options.AnsiQuotes, isConservative: true})
}

// MeasureRepeatedRows returns the bytes that RepeatedParameters occupies.
func (template *Template) MeasureRepeatedRows() int {
	return len(template.RepeatedParameters) * int(unsafe.Sizeof(scalar.Parameter{}))
}

// Reset empties the template and drops its references to the statement's text.
func (template *Template) Reset() {
	clear(template.Parameters)
	clear(template.RepeatedParameters)
	if len(template.Text) == 0 && template.RepeatedRowCount == 0 {
		template.Parameters, template.input, template.TransactionHintCount = template.Parameters[:0], "", 0
		return
	}
	clear(template.outerLevels[:cap(template.outerLevels)])
	*template = Template{
		Text: template.Text[:0], Parameters: template.Parameters[:0], RepeatedParameters: template.RepeatedParameters[:0],
		outerLevels: template.outerLevels[:0],
	}
}

func (template *Template) scanPass(initial scanner) bool {
	template.Reset()
	template.scanner = initial
	for template.input != "" {
		if !template.scanToken() || template.needsConservativePass || len(template.Text) > MaxLength || len(template.RepeatedParameters) > maxRepeatedParameters {
			return false
		}
	}
	template.finishSelectElement()
	return len(template.Text) > 0 && len(template.Text) <= MaxLength && len(template.outerLevels) == 0
}

func (template *Template) getMark() mark {
	return mark{template.input, len(template.Text), len(template.Parameters)}
}

func (template *Template) truncateOutput(start mark) {
	clear(template.Parameters[start.parameterCount:])
	template.Text, template.Parameters = template.Text[:start.textLength], template.Parameters[:start.parameterCount]
}

// finishSelectElement restores the text of an element without an alias, because that is its column's name.
func (template *Template) finishSelectElement() {
	switch start := template.start; {
	case template.clause != clauseSelectList:
	case !template.isConservative && (template.hasAlias || template.isInsert && len(template.outerLevels) == 0):
		template.hasSelectedParameter = template.hasSelectedParameter || len(template.Parameters) > start.parameterCount
	default:
		template.truncateOutput(start)
		template.Text = append(template.Text, start.input[:min(len(start.input)-len(template.input), MaxLength+1)]...)
	}
}

// copyKeyword copies a word, and follows the clause that it starts.
func (template *Template) copyKeyword(word string, keyword keywordSet) {
	next := template.clause
	switch {
	case template.getLastByte() == '.':
	case next == clauseInsertTarget && keyword.isIn(keywordValues):
		next = clauseValues
	case keyword.isIn(keywordSelect):
		next = clauseSelectList
	case keyword.isIn(keywordsBeforeKeys):
		next = clauseKeys
	case keyword.isIn(keywordGroup):
		// An expression of the select list must remain equal to its repetition in a later clause.
		template.needsConservativePass = !template.isConservative && template.hasSelectedParameter
	case next == clauseKeys && keyword.isIn(keywordHaving) && template.previousKeyword.isIn(keywordRollup):
		// An expression of HAVING is NULL in a subtotal only if it remains equal to a key.
	case next == clauseOther, next == clauseInsertTarget && keyword.isIn(keywordInto):
	case next == clauseSelectList && keyword.isIn(keywordAs):
		template.hasAlias = true
	case next == clauseValues, keyword.isIn(keywordsAfterClause):
		next = clauseOther
	}
	if next == template.clause {
		template.copyInput(len(word))
	} else {
		template.finishSelectElement()
		template.copyInput(len(word))
		template.clause, template.start, template.hasAlias = next, template.getMark(), false
	}
	template.previousKeyword = keyword
}

func (template *Template) copyComma() {
	template.finishSelectElement()
	template.copyInput(1)
	template.start, template.hasAlias = template.getMark(), false
}

func (template *Template) openParenthesis() bool {
	// The grammar or the result's type needs literals in these parentheses.
	inner := level{keepsLiterals: template.keepsLiterals || template.clause == clauseKeys || template.previousKeyword.isIn(keywordsBeforeLiteralArguments)}
	if template.clause == clauseValues {
		template.start = template.getMark()
	}
	template.outerLevels, template.level = append(template.outerLevels, template.level), inner
	template.copyInput(1)
	return len(template.outerLevels) <= parse.MaxParenthesisDepth
}

func (template *Template) closeParenthesis() bool {
	last := len(template.outerLevels) - 1
	if last < 0 {
		return false
	}
	template.finishSelectElement()
	template.outerLevels, template.level = template.outerLevels[:last], template.outerLevels[last]
	template.copyInput(1)
	if template.clause != clauseValues || template.isConservative {
		return true
	}
	return template.finishRow()
}

// finishRow removes a row after the first one, with its comma.
func (template *Template) finishRow() bool {
	row := template.Text[template.start.textLength:]
	if template.firstRow == nil {
		template.firstRow = row
		return true
	}
	template.needsConservativePass = template.hasNestedParameter || !bytes.Equal(row, template.firstRow)
	template.RepeatedParameters = append(template.RepeatedParameters, template.Parameters[template.start.parameterCount:]...)
	template.RepeatedRowCount++
	template.truncateOutput(template.start)
	prefix, hasComma := bytes.CutSuffix(template.Text, []byte(","))
	template.Text = bytes.TrimRight(prefix, " ")
	return hasComma
}

// isAtCellStart reports whether the next token is the first of a cell of VALUES.
func (template *Template) isAtCellStart() bool {
	last := template.getLastByte()
	return len(template.outerLevels) == 1 && template.outerLevels[0].clause == clauseValues && (last == '(' || last == ',')
}
