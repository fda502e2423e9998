package replay

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestKeyMapEqualsMap(t *testing.T) {
	type mapKey struct {
		scope keyScope
		key   string
	}
	var actual keyMap
	rapid.Check(t, func(t *rapid.T) {
		actual.reset()
		expected := map[mapKey]int{}
		for value := range rapid.IntRange(0, 300).Draw(t, "count") {
			scope := keyScope{rapid.Uint64Range(0, 2).Draw(t, "table") << 32, rapid.Uint64Range(0, 2).Draw(t, "index")}
			key := rapid.SliceOfN(rapid.ByteRange(0, 3), 0, 3).Draw(t, "key")
			if expectedValue, isFound := expected[mapKey{scope, string(key)}]; isFound {
				require.Equal(t, &expectedValue, actual.find(scope, key))
				continue
			}
			require.Nil(t, actual.find(scope, key))
			actual.add(scope, key, value)
			expected[mapKey{scope, string(key)}] = value
		}
	})
}
