package parse

import (
	"regexp"
	"strings"
)

// variableHintPattern matches a SET_VAR hint for a variable that changes the results or writes of a statement.
var variableHintPattern = regexp.MustCompile(`(?i)\bSET_VAR\s*\(\W*(auto_increment_increment|auto_increment_offset|cte_max_recursion_depth|` +
	`div_precision_increment|foreign_key_checks|group_concat_max_len|sql_auto_is_null|sql_mode|sql_safe_updates|sql_select_limit|time_zone|timestamp|` +
	`idempotency_key|ledger_\w+)\b`)

// IsVariableHint reports whether the body of a comment sets Statement.HasVariableHint in the position of an optimizer hint.
func IsVariableHint(body string) bool {
	return strings.HasPrefix(body, "+") && variableHintPattern.MatchString(body)
}

// precedesVariableHint reports whether keyword starts a query or a write, and is followed in text by a SET_VAR hint.
// previous is the token before keyword.
func precedesVariableHint(text string, previous, keyword token) bool {
	comment, isComment := strings.CutPrefix(strings.TrimLeft(text[keyword.getEnd():], " \t\r\n"), "/*")
	if !isComment || !keyword.matchesAny("select", "insert", "replace", "update", "delete") || previous.matchesAny("for", "key", ".", "@") {
		return false
	}
	body, _, _ := strings.Cut(comment, "*/")
	return IsVariableHint(body)
}
