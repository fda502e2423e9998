package requestrecord

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

func getNothing(table.ID, []byte) ([]byte, error) { return nil, nil }

func TestRecordOpensOnlyUnderItsKeyAndSecret(t *testing.T) {
	record := &Record{User: "clerk", Statements: []Statement{{Fingerprint: Fingerprint{7}}}}
	writer, sibling, stranger := NewCipher(1, []byte("secret")), NewCipher(1, []byte("secret")), NewCipher(1, []byte("other"))
	requireRecord := func(expected *Record, reader Cipher, key string, encrypted []byte) {
		actual, err := reader.Decrypt(getNothing, key, encrypted)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for _, version := range []uint32{3, 4} {
		for _, height := range []proof.Height{1, periodHeightCount, 1 << 50, 1} {
			encrypted := writer.Encrypt(format.NewRules(version), height, "order", record)
			requireRecord(record, sibling, "order", encrypted)
			requireRecord(nil, sibling, "another order", encrypted)
			requireRecord(nil, stranger, "order", encrypted)
			for index := range encrypted {
				altered := slices.Clone(encrypted)
				altered[index] ^= 1
				requireRecord(nil, sibling, "order", altered)
				requireRecord(nil, sibling, "order", encrypted[:index])
			}
		}
	}
}

func TestVersion3RecordHasTheKeyOfThePreviousRelease(t *testing.T) {
	encrypted := NewCipher(1, []byte("secret")).Encrypt(format.NewRules(3), 1, "order", &Record{})
	_, err := newAEAD(deriveKey([]byte("secret"), "vinterdb request records"), "record:order").Open(nil, nil, encrypted, nil)
	require.NoError(t, err)
}
