package account

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
)

func newTestDirectory() Directory {
	clerk := &Account{Name: "clerk", IsLocked: true, Grants: []Grant{{Scope: NewScope("Trade", "prices"), Privileges: Select}}}
	clerk.Roles, clerk.TLS = []RoleGrant{{"reader", true}}, parse.TLSRequirement{Level: parse.RequireX509, Subject: "/CN=clerk", Issuer: "/CN=farm"}
	return Directory{"clerk": clerk, "reader": {Name: "reader", IsRole: true, IsLocked: true}, "owner": NewAdministrator("owner", "secret")}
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

// Release 0.4.0 reads only plainRecordVersion.
func TestRecordHasTheOldestVersionThatHoldsItsAccounts(t *testing.T) {
	cipher, err := NewCipher(bytes.Repeat([]byte{1}, SecretSize))
	require.NoError(t, err)
	for account, expectedVersion := range map[*Account]byte{
		NewAdministrator("name", "secret"):                                 plainRecordVersion,
		{Name: "name", IsRole: true, IsLocked: true}:                       extendedRecordVersion,
		{Name: "name", TLS: parse.TLSRequirement{Level: parse.RequireSSL}}: extendedRecordVersion,
	} {
		record := cipher.Encrypt(Directory{"name": account})
		require.Equal(t, expectedVersion, record[0])
		actual, err := cipher.Decrypt(record)
		require.NoError(t, err)
		require.Equal(t, account, actual["name"])
	}
}

func FuzzDecodeDirectory(f *testing.F) {
	f.Add(encodeDirectory(newTestDirectory(), extendedRecordVersion))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if expected, err := decodeDirectory(encoded, extendedRecordVersion); err == nil {
			actual, err := decodeDirectory(encodeDirectory(expected, extendedRecordVersion), extendedRecordVersion)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
