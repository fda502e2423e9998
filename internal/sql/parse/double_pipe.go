package parse

import "strings"

// expressionKeywords are the reserved words that an expression can follow.
var expressionKeywords = strings.Fields(`select distinct distinctrow all straight_join sql_calc_found_rows from join lateral on where by having as of
	union except intersect and or xor not is in like regexp rlike between escape div when then else interval leading trailing both for`)

// listDoublePipeEdits returns the edits that replace each || with OR or, under PIPES_AS_CONCAT, with a call of CONCAT.
func (list tokenList) listDoublePipeEdits(options Options) (edits []edit) {
	// chainStarts maps the index of each || to the index at which its left operand starts.
	chainStarts := map[int]int{}
	for index, current := range list.tokens {
		switch {
		case !list.isDoublePipe(index):
			if options.PipesAsConcat && list.canStartOperand(index) {
				end := list.skipOperand(index)
				if _, hasStart := chainStarts[end]; !hasStart && list.isDoublePipe(end) {
					chainStarts[end] = index
				}
			}
		case options.PipesAsConcat:
			end := list.skipOperand(index + 2)
			chainStarts[end] = chainStarts[index]
			startOffset, endOffset := list.tokens[chainStarts[index]].offset, list.tokens[min(end, len(list.tokens))-1].getEnd()
			edits = append(edits, edit{startOffset, startOffset, " CONCAT("}, edit{current.offset, list.tokens[index+1].getEnd(), ","}, edit{endOffset, endOffset, ")"})
		default:
			edits = append(edits, edit{current.offset, list.tokens[index+1].getEnd(), " OR "})
		}
	}
	return edits
}

func (list tokenList) canStartOperand(index int) bool {
	current, previous := list.tokens[index], list.getToken(index-1)
	if current.matchesAny("-", "+", "mod") { // After an operand, these are binary operators.
		return previous.kind == tokenSymbol && !previous.matchesAny(")", ".") || list.isKeyword(index-1, expressionKeywords...) || list.isKeyword(index-1, "case", "mod")
	}
	return current.matchesAny("(", "~", "!", ".") || current.kind != tokenSymbol && !list.isKeyword(index, expressionKeywords...)
}

// skipOperand returns the index after the operand of || that starts at index.
func (list tokenList) skipOperand(index int) int {
	for index = list.skipPrimary(index); ; {
		switch current := list.getToken(index); {
		case current.text == "^":
			index = list.skipPrimary(index + 1)
		case current.matches("collate"), current.matches("over"):
			index = list.skipGroup(index + 1)
		case current.text == "-" && list.getToken(index+1).text == ">":
			if index += 2; list.getToken(index).text == ">" {
				index++
			}
			index = list.skipPrimary(index)
		default:
			return index
		}
	}
}

// skipPrimary skips a literal, name, call or bracketed expression with its unary operators.
func (list tokenList) skipPrimary(index int) int {
	for list.getToken(index).matchesAny("-", "+", "~", "!", "binary") {
		index++
	}
	if _, isBracket := list.closingIndexes[index]; isBracket {
		return list.skipGroup(index)
	} else if first := list.getToken(index); first.kind == tokenSymbol && first.text != "." {
		return index
	}
	for index++; list.continuesValue(index); {
		index++
	}
	if list.getToken(index).text == "(" {
		return list.skipGroup(index)
	}
	return index
}

// continuesValue reports whether the token at index belongs to the same name, number or string as the previous one.
func (list tokenList) continuesValue(index int) bool {
	previous, current := list.getToken(index-1), list.getToken(index)
	switch {
	case current.kind == tokenEnd:
		return false
	case current.kind == tokenString:
		return previous.kind == tokenString || previous.text[0] == '_' || previous.matchesAny("x", "b") && list.isAdjacentToPrevious(index)
	case previous.text[0] == '_' && list.getToken(index+1).kind == tokenString:
		return current.matchesAny("x", "b")
	}
	return current.text == "." || list.isAdjacentToPrevious(index) && (previous.text == "." || list.isExponentSign(index) || list.isExponentSign(index-1))
}

func (list tokenList) isExponentSign(index int) bool {
	digits, hasExponent := strings.CutSuffix(strings.ToLower(list.getToken(index-1).text), "e")
	return hasExponent && digits != "" && isNumberPart(digits) && list.getToken(index).matchesAny("-", "+")
}
