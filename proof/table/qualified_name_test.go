package table_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof/table"
)

func TestQualifiedNameRoundTrips(t *testing.T) {
	parts := []string{"a", "a.b", "`a`", "a`b", "`", "a.`b`", ".", "`a`.b", "a\n.b"}
	for _, database := range parts {
		for _, name := range parts {
			actualDatabase, actualName := table.SplitQualifiedName(table.FormatQualifiedName(database, name), "")
			require.Equal(t, []string{database, name}, []string{actualDatabase, actualName})
		}
	}
	for text, expected := range map[string][2]string{"a.b.c": {"a", "b.c"}, "`a.b`": {"default", "a.b"}, "`a.b`.`c`": {"a.b", "c"}, "": {"default", ""}} {
		database, name := table.SplitQualifiedName(text, "default")
		require.Equal(t, expected, [2]string{database, name})
	}
}
