package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

// oldRowBounds separates the rows of reused tables from those of this run.
type oldRowBounds struct{ height, groupCount int64 }

func findOldRowBounds(conn *sqlclient.Conn, groupCount int64) (*oldRowBounds, error) {
	height, err := conn.QueryInt("SELECT LEDGER_HEIGHT()")
	return &oldRowBounds{height, groupCount}, err
}

// listNewKeyRanges returns the conditions for the keys that this run has loaded, and for those that its clients have inserted.
func (o *oldRowBounds) listNewKeyRanges(table tableID, runNumber int64, nodeCount int) []string {
	firstID := (o.groupCount + 1) * tradesPerGroup
	if table == offers {
		firstID *= 2
	}
	const format = "id >= %d AND id < %d"
	conditions := []string{fmt.Sprintf(format, firstID, int64(1)<<runNumberShift)}
	firstID = runNumber << runNumberShift
	for range nodeCount - 1 {
		conditions = append(conditions, fmt.Sprintf(format, firstID, firstID+1<<nodeIndexShift))
		firstID += 1 << nodeIndexShift
	}
	return append(conditions, fmt.Sprint("id >= ", firstID))
}

// addOldRowChanges moves the goods of each old row that the run has updated from its earlier status to the new one. The old rows
// balanced before the run, so checkGoods then needs only these differences.
func (b *Benchmark) addOldRowChanges(ctx context.Context, dsns []string, actual *content) error {
	var mutex sync.Mutex // protects actual.goods
	for _, table := range []tableID{asks, contracts} {
		sources, err := listChangeSources(ctx, dsns, tableDefinitions[table].name, b.oldRows.height+1)
		if err != nil {
			return err
		}
		err = b.shareQueryTasks(ctx, "changes of old rows", dsns, len(sources), func(index int, conn *sqlclient.Conn) error {
			var decodingErr error
			query := "SELECT quantity, status, ledger_old_row FROM " + sources[index] + " AND ledger_operation = 'update' AND id < ?"
			_, err := conn.Query(query, func(row *sqlclient.Row) {
				var oldRow struct{ Status string }
				decodingErr = errors.Join(decodingErr, json.Unmarshal(row.Bytes(2), &oldRow))
				mutex.Lock()
				defer mutex.Unlock()
				actual.addRows(table, rowSummary{}, map[goodsKey]goodsTotal{{table, oldRow.Status}: {-1, -row.Int(0)}})
				actual.addRows(table, rowSummary{}, map[goodsKey]goodsTotal{{table, row.Text(1)}: {1, row.Int(0)}})
			}, (b.oldRows.groupCount+1)*tradesPerGroup)
			return errors.Join(err, decodingErr)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
