package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestUserCommandLabelsStaleResult(t *testing.T) {
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	for _, arguments := range [][]string{{"list"}, {"show", sqltest.AdminUser}} {
		for _, isStale := range []bool{false, true} {
			node.IsStale.Store(isStale)
			var output, messages strings.Builder
			command := newUserCommand()
			command.SetOut(&output)
			command.SetErr(&messages)
			command.SetArgs(append(arguments, "--dsn", node.FormatDSN(sqltest.AdminUser, sqltest.AdminPassword)))
			require.NoError(t, command.ExecuteContext(t.Context()))
			require.Contains(t, output.String(), sqltest.AdminUser)
			require.Equal(t, isStale, strings.Contains(messages.String(), "Stale read"), arguments)
		}
	}
}

func TestUserCommandLabelsStaleFailure(t *testing.T) {
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	node.IsStale.Store(true)
	var messages strings.Builder
	command := newUserCommand()
	command.SilenceErrors, command.SilenceUsage = true, true
	command.SetErr(&messages)
	command.SetArgs([]string{"show", "missing", "--dsn", node.FormatDSN(sqltest.AdminUser, sqltest.AdminPassword)})
	require.ErrorContains(t, command.ExecuteContext(t.Context()), "no such grant")
	require.Regexp(t, `^Warning: Stale read.*\n$`, messages.String())
}
