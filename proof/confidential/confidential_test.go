package confidential

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof/table"
)

func newTestSchema(t testing.TB, types ...table.Type) (*table.Schema, *table.ConfidentialRule) {
	schema := &table.Schema{Database: "trade", Name: "offers"}
	schema.PrimaryKey = []table.ColumnID{schema.AddColumn(table.Column{Name: "id", Type: table.Type{Kind: table.TypeInt}})}
	rule := table.ConfidentialRule{IsPublic: true}
	for index, columnType := range types {
		rule.Columns = append(rule.Columns, schema.AddColumn(table.Column{Name: string(rune('a' + index)), Type: columnType, Nullable: true}))
	}
	rule.CellColumn = schema.AddCellColumn()
	schema.Policy.ConfidentialRules = []table.ConfidentialRule{rule}
	require.NoError(t, schema.Finalize())
	return schema, &schema.Policy.ConfidentialRules[0]
}

var (
	priceType = table.Type{Kind: table.TypeDecimal, Precision: 18, Scale: 2}
	textType  = table.Type{Kind: table.TypeBlob, Length: table.BlobLength}
)

func TestKeyDerivationIsHKDFExpand(t *testing.T) {
	key, salt := PayloadKey{1, 2, 3, 15: 0xff}, bytes.Repeat([]byte{7}, SaltLength)
	for length := range 300 {
		context := bytes.Repeat([]byte{byte(length)}, length)
		expected, err := hkdf.Expand(sha512.New, key[:], infoPrefix+string(salt)+string(context), sha512.Size)
		require.NoError(t, err)
		actual := deriveMessageKeys(&key, salt, context)
		require.Equal(t, expected, actual[:])
	}
}

// The values are those of RFC 3394, section 4.3.
func TestKeyWrapIsAESKeyWrap(t *testing.T) {
	var wrappingKey [SetKeyLength]byte
	var key PayloadKey
	for index := range wrappingKey {
		wrappingKey[index], key[index%len(key)] = byte(index), byte(index%len(key)*0x11)
	}
	actual := NewSetKey(wrappingKey).WrapKey(key)
	require.Equal(t, "64e8c3f9ce0f5ba263e9777905818a2a93c8191e7d6e8ae7", hex.EncodeToString(actual[:]))
}

func TestPayloadOpensOnlyUnchangedWithItsKeyAndAuthor(t *testing.T) {
	authorship := Authorship{NetworkID: [32]byte{1}, Author: 2}
	for _, length := range []int{0, 32, chunkLength - 1, chunkLength, 2*chunkLength + 1} {
		expected := bytes.Repeat([]byte{9}, length)
		payload, key := authorship.Encrypt(expected)
		actual, err := authorship.Decrypt(payload, key)
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		for _, other := range []Authorship{{Author: 2}, {NetworkID: authorship.NetworkID, Author: 3}} {
			_, err = other.Decrypt(payload, key)
			require.ErrorIs(t, err, ErrWrongKey)
		}
		for offset := 0; offset < len(payload); offset += 1 + offset/50 {
			damaged := slices.Clone(payload)
			damaged[offset] ^= 1
			_, err = authorship.Decrypt(damaged, key)
			require.Error(t, err)
		}
		for _, changed := range [][]byte{payload[:len(payload)-1], payload[:len(payload)-tagLength], append(slices.Clone(payload), 0)} {
			_, err = authorship.Decrypt(changed, key)
			require.ErrorIs(t, err, ErrInvalidPayload)
		}
		key[0] ^= 1
		_, err = authorship.Decrypt(payload, key)
		require.ErrorIs(t, err, ErrWrongKey)
	}
}

func TestWrappedKeysAreBoundToTheirSet(t *testing.T) {
	privateKey, members := GeneratePrivateKey(), []SetMember{{Party: 1, KeyNumber: 1}, {Party: 2, KeyNumber: 1}}
	context, publicKey := NewSetContext([32]byte{1}, 1, members), privateKey.DerivePublicKey()
	require.Len(t, publicKey, PublicKeyLength)
	wrappedSetKey := context.WrapSetKey([SetKeyLength]byte{5}, publicKey)
	setKey, err := context.UnwrapSetKey(wrappedSetKey, privateKey)
	require.NoError(t, err)
	for _, other := range []SetContext{NewSetContext([32]byte{2}, 1, members), NewSetContext([32]byte{1}, 2, members), NewSetContext([32]byte{1}, 1, members[:1])} {
		_, err = other.UnwrapSetKey(wrappedSetKey, privateKey)
		require.Error(t, err)
	}
	require.Empty(t, context.WrapSetKey([SetKeyLength]byte{5}, bytes.Repeat([]byte{0xff}, PublicKeyLength)))
	require.Empty(t, context.WrapSetKey([SetKeyLength]byte{5}, make([]byte, PublicKeyLength)))

	expected := PayloadKey{3}
	wrappedKey := NewSetKey([SetKeyLength]byte{5}).WrapKey(expected)
	actual, isValid := setKey.UnwrapKey(&wrappedKey)
	require.True(t, isValid)
	require.Equal(t, expected, actual)
	_, isValid = PublicSetKey.UnwrapKey(&wrappedKey)
	require.False(t, isValid)
}

func TestPlaintextLengthHidesNumbersAndNulls(t *testing.T) {
	for precision := uint8(1); precision <= table.MaxDecimalPrecision; precision++ {
		decimalType := table.Type{Kind: table.TypeDecimal, Precision: precision, Scale: min(precision-1, table.MaxDecimalScale)}
		smallest, err := decimalType.Parse("-" + strings.Repeat("9", int(precision-decimalType.Scale)) + "." + strings.Repeat("9", int(decimalType.Scale)))
		require.NoError(t, err)
		require.LessOrEqual(t, len(smallest.AppendEncoding(nil)), measureLargestEncoding(&decimalType, table.Value{}), precision)
	}
	schema, rule := newTestSchema(t, table.Type{Kind: table.TypeBigInt}, table.Type{Kind: table.TypeDouble}, table.Type{Kind: table.TypeTime}, textType)
	for _, expected := range [][]table.Value{{{}, {}, {}, {}}, {table.NewInt(math.MinInt64), table.NewFloat64(-1), table.NewTime(-1e12), table.NewString("")}} {
		actual := make([]table.Value, len(schema.Columns))
		plaintext := AppendPlaintext(nil, schema, rule, slices.Concat(actual[:1], expected))
		require.Len(t, plaintext, 64)
		require.NoError(t, DecodePlaintext(actual, schema, rule, rule.GetLastColumn(), plaintext))
		require.Equal(t, expected, actual[1:5])
	}
	for length, expected := range map[int]int{1: 32, 32: 32, 33: 64, 513: 544, 1024: 1024, 1025: 1088, 65537: 69632} {
		require.Equal(t, expected, padLength(length))
	}
}

func TestPlaintextFollowsSchemaChanges(t *testing.T) {
	schema, rule := newTestSchema(t, priceType, textType, priceType)
	values := []table.Value{{}, table.NewDecimal(4150, 2), table.NewString("terms"), table.NewDecimal(7, 2), {}}
	plaintext := AppendPlaintext(nil, schema, &table.ConfidentialRule{Columns: rule.Columns[:2]}, values)
	schema.Columns[3].Fill = table.NewDecimal(9, 2)
	later, actual := &table.ConfidentialRule{Columns: rule.Columns[1:]}, make([]table.Value, len(values))
	require.NoError(t, DecodePlaintext(actual, schema, later, rule.Columns[1], plaintext))
	require.Equal(t, []table.Value{{}, {}, values[2], table.NewDecimal(9, 2), {}}, actual)
	require.True(t, HasDroppedColumn(later, plaintext))
	require.False(t, HasDroppedColumn(rule, plaintext))

	require.ErrorIs(t, DecodePlaintext(actual, schema, later, rule.Columns[1], AppendPlaintext(nil, schema, rule, values)), ErrInvalidPayload, "a planted value")
	require.ErrorIs(t, DecodePlaintext(actual, schema, rule, rule.GetLastColumn(), append(plaintext, 1)), ErrInvalidPayload)
	schema.Columns[1].Type.Precision = 3
	err := DecodePlaintext(actual, schema, rule, rule.GetLastColumn(), plaintext)
	require.ErrorIs(t, err, ErrInvalidPayload)
	require.NotContains(t, err.Error(), "41")
}

func FuzzDecodePlaintext(f *testing.F) {
	schema, rule := newTestSchema(f, priceType, textType)
	f.Add(AppendPlaintext(nil, schema, rule, []table.Value{{}, table.NewDecimal(4150, 2), table.NewString("terms")}))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		expected, actual := make([]table.Value, len(schema.Columns)), make([]table.Value, len(schema.Columns))
		if DecodePlaintext(expected, schema, rule, 9, plaintext) == nil {
			require.NoError(t, DecodePlaintext(actual, schema, rule, 9, AppendPlaintext(nil, schema, rule, expected)))
			require.Equal(t, expected, actual)
		}
	})
}

func BenchmarkPayload(b *testing.B) {
	schema, rule := newTestSchema(b, priceType, textType)
	values := []table.Value{{}, table.NewDecimal(4150, 2), table.NewString(strings.Repeat("t", 100)), {}}
	authorship, setKey := Authorship{Author: 2}, NewSetKey([SetKeyLength]byte{5})
	plaintext := AppendPlaintext(nil, schema, rule, values)
	payload, key := authorship.Encrypt(plaintext)
	hash := sha256.Sum256(payload)
	wrappedKey := setKey.WrapKey(key)
	for name, run := range map[string]func(){
		"derive":  func() { deriveMessageKeys(&key, payload[:SaltLength], hash[:]) },
		"hkdf":    func() { _, _ = hkdf.Expand(sha512.New, key[:], infoPrefix+string(payload[:56]), sha512.Size) },
		"encrypt": func() { authorship.Encrypt(plaintext) },
		"decrypt": func() { _, _ = authorship.Decrypt(payload, key) },
		"unwrap":  func() { setKey.UnwrapKey(&wrappedKey) },
		"decode":  func() { _ = DecodePlaintext(values, schema, rule, 9, plaintext) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				run()
			}
		})
	}
}
