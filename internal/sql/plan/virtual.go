package plan

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// VirtualTable is a table or table function whose rows are computed.
type VirtualTable struct {
	Database, Name string
	Columns        []table.Column
	// IndexedColumnCount is the number of leading columns that each have an ordered index. Column 0 is then unique,
	// except in a table function.
	IndexedColumnCount int
	IsAscendingOnly    bool
	// HasIdentifiers sets scalar.Type.IsIdentifier for the VARCHAR columns.
	HasIdentifiers bool
	// ConfidentialColumns is indexed by ordinal.
	ConfidentialColumns map[int]ConfidentialColumn
	// Scan calls emit with each row, which emit does not retain. It may produce more rows than request selects.
	Scan func(ctx *scalar.Context, request VirtualRequest, emit func(row []table.Value) error) error
}

// ConfidentialColumn describes a column of a VirtualTable.
type ConfidentialColumn struct {
	Secrecy Secrecy
	// Sealed is nil if the table produces only plaintext in the column.
	Sealed *SealedColumn
}

// VirtualRequest selects rows of a VirtualTable.
type VirtualRequest struct {
	// Arguments are those of a table function.
	Arguments     []table.Value
	ArgumentTypes []*scalar.Type
	// Ordinal is the indexed column by which the rows must be ordered if IsOrdered. Lower and Upper are its
	// inclusive bounds, or NULL for none.
	Ordinal              int
	Lower, Upper         table.Value
	IsOrdered, IsReverse bool
	// Equalities has for each column the value that it must equal, or NULL if it may have any.
	Equalities []table.Value
	// IsRead says for each column whether the result of the query depends on it.
	IsRead []bool
}

// VirtualScan produces the rows of a VirtualTable. Its expressions give the fields of a VirtualRequest, and are nil for NULL.
type VirtualScan struct {
	Table                *VirtualTable
	FirstSlot            int
	Arguments            []*scalar.Expr
	Ordinal              int
	Lower, Upper         *scalar.Expr
	IsOrdered, IsReverse bool
	Equalities           []*scalar.Expr
}

// GetParts implements Node.
func (scan *VirtualScan) GetParts() Parts {
	return Parts{
		Expressions: appendNonNil(appendNonNil(slices.Clone(scan.Arguments), scan.Lower, scan.Upper), scan.Equalities...),
		Slots:       listSlotRange(scan.FirstSlot, len(scan.Table.Columns)),
	}
}
