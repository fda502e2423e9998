package relation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An earlier release accepted these defaults. The library binds only a default that is not resolved.
func TestDefaultWithRefusedFunctionNeedsNoBinding(t *testing.T) {
	for _, text := range []string{"(uuid_short())", "uuid_short()"} {
		described := describeDefault(text)
		require.True(t, described.Resolved())
		require.Equal(t, "(uuid_short())", described.String())
	}
}
