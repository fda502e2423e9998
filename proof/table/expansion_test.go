package table

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The expected orders are those of MySQL 8.4.
func TestExpandingCollationsCompareAsMySQL(t *testing.T) {
	for _, collation := range []Collation{Collation0900AICI, CollationUnicodeCI, CollationUTF8MB3UnicodeCI} {
		for _, test := range []struct {
			left, right string
			expected    int
		}{
			{"Großhandel", "GROSSHANDEL", 0}, {"Œuvre", "oeuvre", 0}, {"ﬁn", "fin", 0}, {"e\u0301", "É", 0}, {"a\u200bb\x01", "ab", 0},
			{"ß", "s", 1}, {"ß", "st", -1}, {"ßa", "ssb", -1}, {"\u0301", "", 0},
		} {
			require.Equal(t, test.expected, collation.Compare(test.left, test.right), "%v %+v", collation, test)
			require.Equal(t, test.expected, bytes.Compare(collation.appendKey(nil, test.left), collation.appendKey(nil, test.right)), "%v %+v", collation, test)
		}
		previous := collation.ConvertToVersion(1)
		require.NotZero(t, previous.Compare("ß", "ss"), "stored keys of format version 1 keep their order")
		require.Equal(t, collation, previous.ConvertToVersion(2))
	}
	require.Zero(t, Collation0900AICI.Compare("Ærø", "aero"))
	require.NotZero(t, CollationUnicodeCI.Compare("æ", "ae"))
	require.Zero(t, Collation0900AICI.Compare("한", "\u1112\u1161\u11ab"))
}

func TestEqualStringsHaveEqualIndexPrefixes(t *testing.T) {
	for length := 1; length < 8; length++ {
		require.Zero(t, Collation0900AICI.Compare(Collation0900AICI.truncateText("Gro\u0308ßer", length), "grosser"[:length]))
	}
}

func TestVersion2WeightsAreFrozen(t *testing.T) {
	files := slices.Concat(encoded0900V2Weights, encoded0900V2Expansions, encodedUnicodeV2Weights, encodedUnicodeV2Expansions)
	require.Equal(t, "e200650597d24b5e8693971ec5b6ebcbeddf5900eb4d6dc1455387383d4cd5e1", fmt.Sprintf("%x", sha256.Sum256(files)))
}
