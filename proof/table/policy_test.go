package table

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExtendedPoliciesHaveOneEncodingInVersion2(t *testing.T) {
	for _, policy := range []Policy{
		{BindsOwner: true},
		{References: &Permission{}, QuorumControlled: true},
		{References: new(RestrictTo(7, 2)), Checks: [...]PolicyCheck{WriteDelete: {Expression: "\x01\xff", SQL: "FALSE"}}},
	} {
		schema := &Schema{Database: "trade", Name: "deals", Policy: policy}
		schema.PrimaryKey = []ColumnID{schema.AddColumn(Column{Name: "id", Type: Type{Kind: TypeInt}})}
		require.NoError(t, schema.Finalize())
		encoded := schema.AppendEncoding(nil)
		decoded, err := DecodeSchema(encoded)
		require.NoError(t, err)
		require.Equal(t, policy, decoded.Policy)
		require.EqualValues(t, 2, encoded[0])
		_, err = DecodeSchema(slices.Concat([]byte{1}, encoded[1:]))
		require.Error(t, err)
	}
}
