package expr

import (
	"testing"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/proof/table"
)

func TestPatternSearchSkipsNoEqualCharacter(t *testing.T) {
	for _, latest := range table.ListCollations() {
		for _, collation := range []table.Collation{latest, latest.ConvertToVersion(1)} {
			for pair := range utf8.RuneSelf * utf8.RuneSelf {
				expected, actual := byte(pair/utf8.RuneSelf), byte(pair%utf8.RuneSelf)
				if areDifferentLetters(expected, actual) && collation.Compare(string(expected), string(actual)) == 0 {
					t.Errorf("%v equates %q and %q", collation, expected, actual)
				}
			}
		}
	}
}
