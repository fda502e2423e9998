package account

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestDirectory() Directory {
	clerk := &Account{Name: "clerk", IsLocked: true, Grants: []Grant{{Scope: NewScope("Trade", "prices"), Privileges: Select}}}
	return Directory{"clerk": clerk, "owner": NewAdministrator("owner", "secret")}
}

func TestRecordOpensOnlyUnchangedAndWithItsSecret(t *testing.T) {
	own, err := NewCipher(bytes.Repeat([]byte{1}, SecretSize))
	require.NoError(t, err)
	other, err := NewCipher(bytes.Repeat([]byte{2}, SecretSize))
	require.NoError(t, err)
	require.NotEqual(t, own.RecordName(), other.RecordName())

	expected := newTestDirectory()
	record := own.Encrypt(expected)
	actual, err := own.Decrypt(record)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	_, err = other.Decrypt(record)
	require.Error(t, err)
	for index := range record {
		altered := bytes.Clone(record)
		altered[index]++
		_, err = own.Decrypt(altered)
		require.Error(t, err, "byte %d", index)
	}
	_, err = NewCipher([]byte("short"))
	require.Error(t, err)
}

func FuzzDecodeDirectory(f *testing.F) {
	f.Add(encodeDirectory(newTestDirectory()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if expected, err := decodeDirectory(encoded); err == nil {
			actual, err := decodeDirectory(encodeDirectory(expected))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
