package table

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreKeyPrefersStoredSpelling(t *testing.T) {
	schema := &Schema{Database: "trade", Name: "companies"}
	schema.PrimaryKey = []ColumnID{schema.AddColumn(Column{Name: "name", Type: Type{Kind: TypeVarChar, Length: 20, Collation: Collation0900AICI}})}
	require.NoError(t, schema.Finalize())
	for stored, equivalent := range map[string]string{"株式会社": "株式会社", "Москва": "москва", "Müller-7": "muller-7", "Σοφία": "σοφια"} {
		row, otherRow := []Value{NewString(stored)}, []Value{NewString("other")}
		key := schema.AppendPrimaryKey(nil, row)
		values, isExact := schema.RestoreKey(schema.GetIndex(PrimaryIndex), key, nil, otherRow, row)
		require.Equal(t, row, values)
		require.True(t, isExact)
		values, isExact = schema.RestoreKey(schema.GetIndex(PrimaryIndex), key, otherRow)
		require.Equal(t, []Value{NewString(equivalent)}, values)
		require.False(t, isExact)
	}
}
