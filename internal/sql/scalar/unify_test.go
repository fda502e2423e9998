package scalar_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// JDBC converts a TINYINT(1) to a Boolean, and thus 7 to true.
func TestUnifiedIntegerHasNoDisplayWidth(t *testing.T) {
	flag := scalar.Type{Type: table.Type{Kind: table.TypeTinyInt, Length: 1}}
	unified, err := scalar.UnifyTypes(flag, flag)
	require.NoError(t, err)
	require.Equal(t, "tinyint", unified.String())
}
