package parse

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzTransactionHints checks that the parser counts every hint that was read, and that removing a key changes nothing else.
func FuzzTransactionHints(f *testing.F) {
	f.Add("UPDATE /*+ IDEMPOTENCY_KEY('a''b') */ t SET a = 1")
	f.Add("select/*+ start_transaction() NO_ICP(t) idempotency_key(?) */ 1; DO 2")
	f.Add("START TRANSACTION /*+ IDEMPOTENCY_KEY(\"k\") */")
	f.Add("DELETE /*+ IDEMPOTENCY_KEY('")
	f.Add("/*! DELETE /*+ IDEMPOTENCY_KEY('k') */ FROM t */")
	f.Fuzz(func(t *testing.T, text string) {
		hints, err := ReadTransactionHints(text, Options{})
		if err != nil {
			return
		}
		withoutKey, err := ReadTransactionHints(hints.RemoveKey(text), Options{})
		require.NoError(t, err)
		require.Empty(t, withoutKey.Key)
		require.Equal(t, [3]bool{hints.HasKey, hints.StartsTransaction, hints.NeedsOwnTransaction},
			[3]bool{withoutKey.HasKey, withoutKey.StartsTransaction, withoutKey.NeedsOwnTransaction})
		if statement, _, err := ParseFirst(t.Context(), text, Options{}); err == nil {
			require.GreaterOrEqual(t, statement.TransactionHintCount, hints.CountComments())
		}
	})
}
