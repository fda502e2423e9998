package proof_test

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

func encodeBinaryRow(values ...[]byte) (row []byte) {
	for index, value := range values {
		row = table.AppendField(row, table.ColumnID(index+1), table.NewBytes(value))
	}
	return row
}

func TestLeafHashCoversLargeValuesThroughTheirHashes(t *testing.T) {
	large := bytes.Repeat([]byte("x"), table.MinSharedValueBytes)
	version := proof.Version{Key: []byte("key"), Row: encodeBinaryRow([]byte("before"), large, []byte("after")), Height: 1}
	version.ValueHashes = proof.HashLargeValues(version.Row, nil, nil)
	require.Equal(t, sha256.Sum256(large), [sha256.Size]byte(version.ValueHashes))
	encoded := version.Append(nil)
	decoded, err := proof.DecodeVersion(encoded)
	require.NoError(t, err)
	require.Equal(t, version, decoded)

	withoutValue, leafHash := bytes.Replace(encoded, large, nil, 1), proof.HashVersion(encoded)
	require.Equal(t, merkle.HashLeaf(withoutValue), leafHash)
	require.NotEqual(t, leafHash, proof.HashVersion(withoutValue))
	for offset := range encoded {
		altered := slices.Clone(encoded)
		altered[offset] ^= 4
		require.NotEqual(t, leafHash, proof.HashVersion(altered), "offset=%d", offset)
	}
	require.Nil(t, proof.HashLargeValues(encodeBinaryRow(large[1:], large[1:]), nil, nil))
}

func TestOnlyChangedLargeValuesAreHashed(t *testing.T) {
	first, second := bytes.Repeat([]byte("a"), 9000), bytes.Repeat([]byte("b"), 9000)
	// These are not the values' hashes, so the result shows which ones were reused.
	previousHashes := slices.Concat(bytes.Repeat([]byte{1}, sha256.Size), bytes.Repeat([]byte{2}, sha256.Size))
	actual, secondHash := proof.HashLargeValues(encodeBinaryRow(second, second), encodeBinaryRow(first, second), previousHashes), sha256.Sum256(second)
	require.Equal(t, slices.Concat(secondHash[:], previousHashes[sha256.Size:]), actual)
	require.Equal(t, slices.Repeat(secondHash[:], 2), proof.HashLargeValues(encodeBinaryRow(second, second), encodeBinaryRow(first, second), nil))
}
