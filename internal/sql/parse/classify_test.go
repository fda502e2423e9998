package parse

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRedactedStatementHasNoPassword(t *testing.T) {
	for text, expected := range map[string]string{
		"SELECT ';', identified FROM t; SET PASSWORD = 'secret'": "SELECT ';', identified FROM t",
		"/* rotation */ ALTER USER a IDENTIFIED BY 'secret":      "(account statement)",
		"SET PASSWORD = 'secret'":                                "(account statement)",
		"PREPARE s FROM 'SET PASSWORD = ''secret'''":             "(account statement)",
	} {
		require.Equal(t, expected, RedactFirstStatement(text, Options{}))
	}
}
