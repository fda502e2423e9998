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

func TestGrantTellsDotInDatabaseFromDotInTable(t *testing.T) {
	for pattern, expected := range map[string][2]bool{"`a.b`.c": {true, false}, "`a.b`.*": {true, false}, "a.b.c": {false, true}, "a.*": {false, true}, "a.`*`": {}} {
		grant := httpapi.Grant{Tables: []string{pattern}}
		require.Equal(t, expected, [2]bool{grant.AllowsTable("a.b", "c"), grant.AllowsTable("a", "b.c")}, pattern)
	}
}
