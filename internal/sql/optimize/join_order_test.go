package optimize

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestStarJoinDoesNotHashLargeTable(t *testing.T) {
	schema := &table.Schema{Database: "trade", Name: "joined"}
	schema.PrimaryKey = []table.ColumnID{schema.AddColumn(table.Column{Name: "id", Type: table.Type{Kind: table.TypeInt}})}
	schema.AddColumn(table.Column{Name: "seller", Type: table.Type{Kind: table.TypeInt}})
	require.NoError(t, schema.Finalize())
	keyType := scalar.NewColumnType(&schema.Columns[0])
	for offerCount, expectedDrivingAlias := range map[uint64]string{100_000: "sellers", 1_000_000: "offers", 2_000_000_000: "offers"} {
		sellers := &plan.Table{Schema: schema, Alias: "sellers", KeySlot: 2, SizeClass: plan.ClassifySize(1000)}
		offers := &plan.Table{Schema: schema, Alias: "offers", FirstSlot: 3, KeySlot: 5, SizeClass: plan.ClassifySize(offerCount)}
		sellerID, offerSeller := scalar.NewColumn(sellers.FirstSlot, keyType), scalar.NewColumn(offers.FirstSlot+1, keyType)
		equality, err := scalar.NewComparison(scalar.OpEqual, sellerID, offerSeller)
		require.NoError(t, err)
		join := &plan.Join{Left: plan.NewFullScan(sellers), Right: plan.NewFullScan(offers)}
		query := &plan.Query{Root: plan.AddFilter(join, []*scalar.Expr{equality}), SlotCount: offers.KeySlot + 1, Tables: []*plan.Table{sellers, offers}}

		require.NoError(t, Optimize(t.Context(), query))
		require.Equal(t, expectedDrivingAlias, plan.FindDrivingScan(query.Root).Table.Alias, "driving table for offerCount %d", offerCount)
	}
}
