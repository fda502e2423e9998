package scalar

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof/table"
)

func TestSearchForSeveralMatchesIsCanceled(t *testing.T) {
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	ctx := &Context{Statement: &Statement{Cancel: canceled}}
	arguments := []table.Value{table.NewString(strings.Repeat("a", 100_000)), table.NewString("a{1,100}b")}
	node, err := new(Binder).newFunctionCall("regexp_substr", regexpFunctions["regexp_substr"], NewLiteral(arguments[0]), NewLiteral(arguments[1]))
	require.NoError(t, err)
	ctx.findRegexpMatches(node, arguments, 2, 4, 0)
	require.ErrorIs(t, ctx.Err(), context.Canceled)
}
