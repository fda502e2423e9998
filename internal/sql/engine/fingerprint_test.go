package engine_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
)

func TestRowCountAndLiteralFormArePartOfTheRequest(t *testing.T) {
	_, client := connectOrderClient(t, 3)
	client.runRequest("create", "CREATE TABLE tickets (id BIGINT AUTO_INCREMENT PRIMARY KEY, number BIGINT)")
	const insert = "INSERT INTO tickets (number) VALUES "
	for first, other := range map[string]string{"(DEFAULT), (DEFAULT)": "(DEFAULT), (DEFAULT), (DEFAULT)", "(0x31)": "('1')"} {
		expected := client.runRequest(first, insert+first)
		require.Equal(t, expected, client.runRequest(first, insert+first))
		require.Contains(t, client.runRequest(first, insert+other), "1440", other)
	}
}

// A retry can reach a node of another release, so the expected values, which release 2eb96b3 computes, never change.
func TestFingerprintsAreThoseOfThePreviousRelease(t *testing.T) {
	_, client := connectOrderClient(t, 3)
	client.requireResult("affected 0", "SET @fee = 3, time_zone = '+01:00'")
	cipher := requestrecord.NewCipher(1, bytes.Repeat([]byte{1}, account.SecretSize))
	for index, test := range []struct {
		expected, text string
		arguments      []any
	}{
		{"c02693ed3403c83e", "UPDATE orders SET amount = amount + 1, created = NOW() WHERE id = 1 AND name <> 'elm'", nil},
		{"c63c09077b99e79a", "UPDATE orders SET amount = amount + ? WHERE id = ? OR name = ?", []any{2.5, 1, strings.Repeat("a", 9000)}},
		{"1ea8abaf6d726e28", "REPLACE INTO payments VALUES (1), (2), (3)", nil},
		{"e126726a95c0173a", "UPDATE orders SET amount = amount + @fee + LAST_INSERT_ID() WHERE id = 1", nil},
		{"df51075e2592f5aa", "UPDATE orders SET amount = amount + 1 /*! WHERE id IN (1" + strings.Repeat(", 2", 3000) + ") */", nil},
	} {
		for attempt := range 2 { // The second one finds the statement in the cache.
			key := fmt.Sprint(index, "/", attempt)
			client.runRequest(key)
			require.NotContains(t, client.runStatement(test.text, test.arguments...), "error")
			batch, err := client.Ledger().ReadBatch(client.Store().Height())
			require.NoError(t, err)
			body, err := txbody.Decode(batch.Submissions[0].Transactions[0].Body)
			require.NoError(t, err)
			record, err := cipher.Decrypt(client.Store().Snapshot().GetData, key, body.RequestRecord)
			require.NoError(t, err)
			assert.Equal(t, test.expected, fmt.Sprintf("%x", record.Statements[0].Fingerprint), test.text[:40])
		}
	}
}
