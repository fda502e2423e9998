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

func TestWriteStatementIsRecognizedAfterAWithClause(t *testing.T) {
	for text, expected := range map[string]bool{
		"WITH RECURSIVE a (n) AS (SELECT (1)), b AS (SELECT ')') delete FROM t": true,
		"WITH a AS (SELECT 1) UPDATE t SET":                                     true,
		"WITH a AS (SELECT 1) (SELECT * FROM t) FOR UPDATE":                     false,
		"WITH a AS (SELECT 1; DELETE FROM t":                                    false,
	} {
		require.Equal(t, expected, IsWriteStatement(text), text)
	}
}
