package replay

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPackedRowsEqualSortedMap(t *testing.T) {
	t.Parallel()
	random, expected := rand.New(rand.NewPCG(1, 1)), map[string][]byte{}
	rows := newPackedRows(nil, []byte("value"))
	for step := range 3000 {
		entry := bytes.Repeat([]byte{byte(random.IntN(6))}, 1+random.IntN(3))
		if delete(expected, string(entry)); random.IntN(2) == 0 {
			expected[string(entry)] = bytes.Repeat([]byte{byte(step)}, 1+random.IntN(300))
		}
		rows = rows.putRow(entry, 1, expected[string(entry)])
		start := rows.getStart()
		for _, entry := range slices.Sorted(maps.Keys(expected)) {
			row := rows.readRow(start)
			require.Equal(t, packedRow{[]byte(entry), []byte(entry[len(entry)-1:]), expected[entry], row.end}, row)
			start = row.end
		}
		require.Equal(t, rows.getEnd(), start)
	}
	require.Equal(t, "value", string(rows.getValue()))
}
