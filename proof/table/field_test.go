package table

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// generateFieldBytes favors the bytes that decide the length and the validity of a field.
func generateFieldBytes(random *rand.Rand, length int) []byte {
	input := make([]byte, length)
	for index := range input {
		input[index] = []byte{0, 0x80, byte(random.IntN(16)), byte(random.Uint32()), byte(random.Uint32()) | 0x80}[random.IntN(5)]
	}
	return input
}

func TestWordDecodingEqualsByteDecoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 100_000 {
		input := generateFieldBytes(random, wordSize)
		word := binary.LittleEndian.Uint64(input)
		expected, end := readUvarintAt(input, 0)
		require.Equal(t, max(end, 0), measureUvarint(word), "%x", input)
		if end > 0 {
			require.Equal(t, expected, extractUvarint(word, end), "%x", input)
		}
	}
}

func TestSkipFieldsPassesOnlyValidFields(t *testing.T) {
	random, skippedCount := rand.New(rand.NewPCG(1, 0)), 0
	for range 100_000 {
		input, tag := generateFieldBytes(random, random.IntN(40)), random.Uint64N(40)
		offset, end := 0, skipFields(input, 0, tag)
		for ; offset < end; skippedCount++ {
			parsed := parseField(input, offset)
			require.True(t, parsed.end > 0 && parsed.tag < tag, "input=%x tag=%d", input, tag)
			offset = parsed.end
		}
		require.Equal(t, offset, end, "input=%x tag=%d", input, tag)
	}
	require.Greater(t, skippedCount, 10_000)
}
