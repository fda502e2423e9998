package dml

import (
	"cmp"
	"context"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// CheckNewAutoIncrement fails if target adds AUTO_INCREMENT to an existing column in which a row has 0.
// MySQL generates a value for that row, which replay cannot do. The scan records no read, so writes cannot abort the schema change.
func (writer Writer) CheckNewAutoIncrement(ctx context.Context, target *table.Schema) error {
	current, ordinal := writer.Transaction.Catalog().GetSchema(target.ID), FindAutoIncrement(target)
	if ordinal < 0 {
		return nil
	}
	column := current.GetColumn(target.Columns[ordinal].ID)
	if column == nil || column.AutoIncrement {
		return nil
	}
	currentOrdinal := current.FindOrdinal(column.Name)
	rows := writer.Transaction.Snapshot().Scan(current.ID, state.Range{Index: table.PrimaryIndex})
	defer rows.Close()
	for ctx.Err() == nil && rows.Next() {
		value, err := current.DecodeValue(rows.Row().Data, currentOrdinal)
		if err != nil {
			return err
		}
		isZero := value.IsExactNumber() && value.Sign() == 0 || value.IsFloat() && value.Float64() == 0
		if value.Kind() == table.KindString {
			number, err := strconv.ParseFloat(strings.TrimSpace(value.Text()), 64)
			isZero = err == nil && number == 0
		}
		if isZero {
			return sqlerror.NewNotSupportedError("AUTO_INCREMENT on column '%s' while a row has the value 0; update that row, or keep it with the sql_mode NO_AUTO_VALUE_ON_ZERO", column.Name)
		}
	}
	return cmp.Or(ctx.Err(), rows.Err())
}
