package parse

import (
	"slices"
	"strings"
)

func listTokens(text string, options Options) (tokens []token) {
	for cursor := newCursor(text, options); !cursor.isAtEnd(); {
		tokens = append(tokens, cursor.advance())
	}
	return tokens
}

// tokenList is a statement's tokens with its bracket structure.
type tokenList struct {
	tokens []token
	// closingIndexes maps the index of each "(" and CASE to that of its ")" or END.
	closingIndexes map[int]int
}

func newTokenList(text string, options Options) tokenList {
	list := tokenList{tokens: listTokens(text, options), closingIndexes: map[int]int{}}
	var openIndexes []int
	for index, current := range list.tokens {
		last := len(openIndexes) - 1
		if current.text == "(" || list.isKeyword(index, "case") {
			openIndexes = append(openIndexes, index)
		} else if last >= 0 && (current.text == ")" || list.isKeyword(index, "end") && list.isKeyword(openIndexes[last], "case")) {
			list.closingIndexes[openIndexes[last]], openIndexes = index, openIndexes[:last]
		}
	}
	return list
}

// getToken returns a token of the kind tokenEnd if index is out of range.
func (list tokenList) getToken(index int) token {
	if index < 0 || index >= len(list.tokens) {
		return token{}
	}
	return list.tokens[index]
}

func (list tokenList) isAdjacentToPrevious(index int) bool {
	return index > 0 && list.getToken(index-1).getEnd() == list.getToken(index).offset
}

// isKeyword reports whether the token at index is one of keywords, and not a part of a qualified name.
func (list tokenList) isKeyword(index int, keywords ...string) bool {
	return list.getToken(index).matchesAny(keywords...) && (list.getToken(index-1).text != "." || !list.isAdjacentToPrevious(index))
}

// skipGroup returns the index after the token at index, or after the bracket that closes it.
func (list tokenList) skipGroup(index int) int { return max(list.closingIndexes[index], index) + 1 }

func (list tokenList) isDoublePipe(index int) bool {
	return list.getToken(index).text == "|" && list.getToken(index+1).text == "|"
}

// ExtractViewQuery returns the text of the query in a CREATE VIEW statement that was parsed with options.
func (statement *Statement) ExtractViewQuery(options Options) string {
	for cursor, previous := newCursor(statement.Text, options), (token{}); !cursor.isAtEnd(); previous = cursor.advance() {
		if !previous.matchesAny(".", "@") && cursor.accept("AS") {
			return statement.Text[cursor.current.offset:]
		}
	}
	return ""
}

// NormalizeText returns a part of a Statement's Text on one line, without comments, and in a spelling that options
// do not affect. Clients pass such text on unchanged, also inside an executable comment. The operands of || are
// found without the grammar, so the caller must check the parsed result with HasSameStructure.
func NormalizeText(text string, options Options) string {
	list := newTokenList(text, options)
	list.tokens = listTokens(applyEdits(text, 0, len(text), list.listDoublePipeEdits(options)), options)
	var normalized strings.Builder
	for index, current := range list.tokens {
		previous := list.getToken(index - 1)
		if index > 0 && (!list.isAdjacentToPrevious(index) ||
			previous.kind != tokenSymbol && current.kind != tokenSymbol && (previous.text[0] == '"' || current.text[0] == '"')) {
			normalized.WriteByte(' ')
		}
		switch {
		case current.kind == tokenQuotedIdentifier:
			normalized.WriteString(QuoteIdentifier(unquote(current)))
		case current.kind == tokenString && (current.text[0] == '"' || needsEscapes(current.text)):
			normalized.WriteString(quoteEmbeddedString(unquote(current)))
		default:
			normalized.WriteString(current.text)
		}
	}
	return normalized.String()
}

func needsEscapes(text string) bool {
	return strings.ContainsAny(text, "\r\n\x00") || strings.Contains(text, "*/")
}

// quoteEmbeddedString is QuoteString for a literal inside an executable comment.
func quoteEmbeddedString(value string) string {
	return strings.ReplaceAll(QuoteString(value), "*/", `*\/`)
}

// AddAliases returns the statement's Text with an alias after each of the given elements of its select lists.
func (statement *Statement) AddAliases(aliasesByEndOffset map[int]string) string {
	var edits []edit
	tokens := listTokens(statement.Text, Options{})
	for endOffset, alias := range aliasesByEndOffset {
		quoted := QuoteIdentifier(alias)
		if needsEscapes(alias) {
			quoted = quoteEmbeddedString(alias)
		}
		nextIndex, _ := slices.BinarySearchFunc(tokens, endOffset, func(candidate token, offset int) int { return candidate.offset - offset })
		offset := tokens[max(nextIndex-1, 0)].getEnd()
		edits = append(edits, edit{offset, offset, " AS " + quoted})
	}
	return applyEdits(statement.Text, 0, len(statement.Text), edits)
}
