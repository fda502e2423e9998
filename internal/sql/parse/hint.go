package parse

import (
	"regexp"
	"strconv"
	"strings"
	"time"
)

// variableHintPattern matches a SET_VAR hint for a variable that changes the results or writes of a statement.
var variableHintPattern = regexp.MustCompile(`(?i)\bSET_VAR\s*\(\W*(auto_increment_increment|auto_increment_offset|cte_max_recursion_depth|` +
	`div_precision_increment|foreign_key_checks|group_concat_max_len|sql_auto_is_null|sql_mode|sql_safe_updates|sql_select_limit|time_zone|timestamp|` +
	`idempotency_key|ledger_\w+)\b`)

// timeoutHintPattern matches both hints that set max_execution_time, and captures the milliseconds.
var timeoutHintPattern = regexp.MustCompile(`(?i)\b(?:MAX_EXECUTION_TIME\s*\(|SET_VAR\s*\(\s*max_execution_time\s*=)\s*(\d+)\s*\)`)

// IsVariableHint reports whether the body of a comment sets Statement.HasVariableHint or Statement.Timeout in the
// position of an optimizer hint.
func IsVariableHint(body string) bool {
	return strings.HasPrefix(body, "+") && (containsName(body, "SET_VAR") || containsName(body, "MAX_EXECUTION_TIME")) &&
		(variableHintPattern.MatchString(body) || timeoutHintPattern.MatchString(body))
}

// readHint acts on the optimizer hint that follows keyword in text, if keyword starts a query or a write.
// previous is the token before keyword. isOutermost says that only parentheses of the whole statement enclose it.
func (statement *Statement) readHint(text string, previous, keyword token, isOutermost bool) {
	comment, isHint := strings.CutPrefix(strings.TrimLeft(text[keyword.getEnd():], " \t\r\n"), "/*+")
	if !isHint || !keyword.matchesAny("select", "insert", "replace", "update", "delete") || previous.matchesAny("for", "key", ".", "@") {
		return
	}
	body, _, _ := strings.Cut(comment, "*/")
	statement.HasVariableHint = statement.HasVariableHint || variableHintPattern.MatchString(body)
	isFirstOperand := !previous.matchesAny("union", "intersect", "except", "all", "distinct")
	if match := timeoutHintPattern.FindStringSubmatch(body); match != nil && isOutermost && isFirstOperand {
		milliseconds, _ := strconv.ParseInt(match[1], 10, 32) // It saturates.
		statement.Timeout = time.Duration(milliseconds) * time.Millisecond
	}
}
