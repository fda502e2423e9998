package parse

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTextPatternMatchesOnlyInterpolatedTexts(t *testing.T) {
	for _, testCase := range []struct {
		pattern, text string
		expected      bool
	}{
		{"DO ?, ?, ?, ?, 1-?, DATE?", `DO NULL, -1.5E-7, _binary 'a\'?', 0x1e, 1--2, DATE'2027-01-01'`, true},
		{"/* ? */ INSERT t VALUES (?, '?') -- ?", "/* ? */ INSERT t VALUES (1, '?'), (2, '?') -- ?", true},
		{"INSERT t VALUES (ABS(?)) ON DUPLICATE KEY UPDATE a = 1", "INSERT t VALUES (ABS(1)), (ABS(2)), (ABS(')')) ON DUPLICATE KEY UPDATE a = 1", true},
		{"INSERT t VALUES (?)" + strings.Repeat(", (?)", maxPatternTokenCount), "INSERT t VALUES (1)" + strings.Repeat(", (2)", maxPatternTokenCount), true},
		{"UPDATE t SET a = ?;", "UPDATE t SET a = 1", true},
		{"UPDATE t SET a = ?", "UPDATE t SET a = 1;UPDATE t SET a = 2", true},
		{"SELECT 1; DELETE FROM t", "SELECT 1; DELETE FROM t", true},
		{"SELECT 1; DELETE FROM t", "SELECT 1", false},
		{"DELETE FROM t WHERE", "DELETE FROM t WHERE a = 1", false},
		{"DELETE FROM ?", "DELETE FROM t", false},
		{"INSERT t VALUES ?", "INSERT t VALUES (1)", false},
		{"INSERT t VALUES (1, ?)", "INSERT t VALUES (2, 1)", false},
		{"UPDATE t SET a = ?", "UPDATE t SET a = 1 WHERE b = 2", false},
		{"UPDATE t SET a = ?", "UPDATE t SET a = 1, b = 2", false},
		{"UPDATE t SET a = ?", "UPDATE t SET a = -", false},
	} {
		actual := NewTextPattern(testCase.pattern, Options{}).MatchesText(testCase.text, Options{})
		assert.Equal(t, testCase.expected, actual, "pattern=%.80q text=%.80q", testCase.pattern, testCase.text)
	}
}
