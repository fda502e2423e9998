package wire

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCachedColumnsEqualFreshOnes(t *testing.T) {
	columns := []Column{{Database: "trade", Table: "café", Name: "id", Type: TypeInt}, {Name: "größe", Type: TypeVarString, CollationID: CollationUTF8, MaxLength: 40}}
	shared, random := &ColumnSet{Columns: columns}, rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		label := Label{LabelField(random.IntN(4)), []byte([]string{"@7", "@8", "@10", "@8:stale"}[random.IntN(4)])}
		sequence, encoding, isBinary := byte(1+random.IntN(5)/4), Encoding(random.IntN(5)/4), random.IntN(5) == 0
		encode := func(set *ColumnSet) []byte {
			conn := &Conn{sequence: sequence, ResultEncoding: encoding, HasBinaryResults: isBinary}
			conn.BeginResultSet(set, label)
			return conn.output
		}
		require.Equal(t, encode(&ColumnSet{Columns: columns}), encode(shared))
	}
}
