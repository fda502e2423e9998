package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"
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
