package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/proof"
)

func expectWrongError(t *testing.T, result, wrongError string) {
	t.Helper()
	var violation error
	if strings.Contains(result, wrongError) {
		violation = fmt.Errorf("the repetition of a committed request returned %q", result)
	}
	bugtest.ExpectFailure(t, "journal/bugs/memory-limit-fails-repetition.md", violation)
}

func TestMemoryLimitSettlesTheKeyOfAWriteWithACommonTableExpression(t *testing.T) {
	update := "WITH one AS (SELECT 1) UPDATE orders SET amount = amount + 1 WHERE id IN (1" + strings.Repeat(", 1000", 60_000) + ")"
	network, first := connectOrderClient(t, proof.FormatVersion)
	require.Equal(t, "affected 1", first.runRequest("payment", update))
	expectWrongError(t, connectLimitedSibling(t, network).runRequest("payment", update), "error 3170")
}

func TestRepetitionOfATransactionThatContinuedAfterTheMemoryLimit(t *testing.T) {
	statements := []string{"BEGIN", oversizedInsert, "INSERT INTO payments VALUES (1)", "COMMIT"}
	network, unlimited := connectOrderClient(t, proof.FormatVersion)
	require.Equal(t, "affected 0; error 3170; affected 1; affected 0", connectLimitedSibling(t, network).runRequest("payment", statements...))
	expectWrongError(t, unlimited.runRequest("payment", statements...), "error 1440")
}
