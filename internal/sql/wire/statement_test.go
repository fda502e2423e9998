package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlaceholdersAreIntegersOnlyForMysql2(t *testing.T) {
	require.Equal(t, TypeBigInt, describePlaceholder(&Login{ClientName: "Node-MySQL-2"}).Type)
	require.Equal(t, TypeVarString, describePlaceholder(&Login{ClientName: "libmysql"}).Type)
}
