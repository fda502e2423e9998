package canon_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof/canon"
)

func reencode(input []byte) ([]byte, error) {
	reader := canon.NewReader(input)
	output := canon.AppendUvarint(nil, reader.ReadUvarint())
	output = canon.AppendVarint(output, reader.ReadVarint())
	output = canon.AppendBool(output, reader.ReadBool())
	output = canon.AppendBytes(output, reader.ReadBytes())
	output = canon.AppendUint32(output, reader.ReadUint32())
	return output, reader.Finish()
}

var validInput = []byte{0xac, 0x02, 0x03, 1, 2, 'h', 'i', 0, 0, 1, 0}

func TestReaderDecodesKnownBytes(t *testing.T) {
	reader := canon.NewReader(validInput)
	require.Equal(t, uint64(300), reader.ReadUvarint())
	require.Equal(t, int64(-2), reader.ReadVarint())
	require.True(t, reader.ReadBool())
	require.Equal(t, "hi", reader.ReadString())
	require.Equal(t, uint32(256), reader.ReadUint32())
	require.NoError(t, reader.Finish())
}

func TestReaderRejectsNonCanonicalInput(t *testing.T) {
	for name, input := range map[string][]byte{
		"empty":          {},
		"padded uvarint": {0x81, 0x00, 0, 0, 0, 0, 0, 0, 0},
		"bool above 1":   {0, 0, 2, 0, 0, 0, 0, 0},
		"length too big": {0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01},
		"truncated":      validInput[:len(validInput)-1],
		"trailing byte":  {0, 0, 0, 0, 0, 0, 0, 0, 0},
	} {
		_, err := reencode(input)
		require.ErrorIs(t, err, canon.ErrMalformed, name)
	}
}

func FuzzAcceptedInputIsCanonical(f *testing.F) {
	f.Add(validInput)
	f.Fuzz(func(t *testing.T, input []byte) {
		if output, err := reencode(input); err == nil {
			require.Equal(t, input, output)
		}
	})
}
