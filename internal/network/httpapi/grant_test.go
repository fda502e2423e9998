package httpapi_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

func TestGrantFoldsNamesAsTheCatalogDoes(t *testing.T) {
	grant := httpapi.Grant{Tables: []string{"trade.łódź"}}
	require.True(t, grant.AllowsTable("Trade", "łÓDź"))
	require.False(t, grant.AllowsTable("trade", "Łódź"))
}
