package override

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryReplacedFunctionExistsInTheLibrary(t *testing.T) {
	for _, name := range slices.AppendSeq(slices.Clone(stringFunctions), maps.Keys(replacedFunctions)) {
		require.NotPanics(t, func() { findBuiltIn(name) }, name)
	}
}
