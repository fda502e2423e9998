package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestVersion1RefusesWhatItCannotValidate(t *testing.T) {
	database := newDatabase(t, narrowColumnIDs, nil)
	child := database.schema.Clone()
	child.ForeignKeys = []table.ForeignKey{{Name: "parent", Columns: narrowColumnIDs[4:], ParentTable: child.ID, ParentColumns: child.PrimaryKey}}
	for _, command := range []txbody.Command{txbody.AlterDatabase{Name: "trade"}, txbody.AlterTable{Schema: child}} {
		require.ErrorIs(t, database.beginSession(Options{Rules: format.NewRules(1)}).transaction.AddCommand(command), format.ErrInactive)
		require.NoError(t, database.beginSession(Options{}).transaction.AddCommand(command))
	}
	lister := database.beginSession(Options{Rules: format.NewRules(1)})
	lister.transaction.ReadCatalog()
	lister.runCommand("insert 1 0 0 0 0")
	_, err := lister.transaction.EncodeBody()
	require.ErrorIs(t, err, format.ErrInactive)
}
