package catalog

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

// IDs of the system tables of bases.
const (
	BasesID table.ID = iota + 35
	RunReportsID
	RunsID
)

var (
	// Bases has a row for each Boundary. No row changes, so the table's version count is the number of boundaries.
	Bases = defineTable(BasesID, "bases", 1, defineNumber("number"), defineNumber("height"), defineNumber("stored_mib"))
	// RunReports has the runs that each party has reported, and that could still take effect at its last report.
	RunReports = defineTable(RunReportsID, "run_reports", 1, defineNumber("party"), defineBytes("runs"))
	// Runs has one row, with the base runs that are in effect.
	Runs = defineTable(RunsID, "runs", 1, defineNumber("id"), defineBytes("runs"))
)

// Boundary is the last height of a base.
type Boundary struct {
	Number uint64
	Height proof.Height
	// StoredMiB is the sum of all parties' stored bytes at Height, rounded down.
	StoredMiB uint64
}

// EncodeRows returns the boundary's row of Bases, and the row of Counters for ReadLastBoundary.
func (boundary Boundary) EncodeRows() []Row {
	return []Row{
		encodeRow(Bases, newNumber(boundary.Number), newNumber(boundary.Height), newNumber(boundary.StoredMiB)),
		EncodeCounterRow(BasesID, boundary.Number+1),
	}
}

// ReadBoundary returns the boundary of a base, if it has been reached.
func ReadBoundary(get Getter, number uint64) (_ Boundary, isFound bool, _ error) {
	values, isFound, err := readRow(get, Bases, newNumber(number))
	return Boundary{number, proof.Height(values[1].Uint()), values[2].Uint()}, isFound, err
}

// ReadLastBoundary returns the newest boundary, or the zero value if there is none.
func ReadLastBoundary(get Getter) (_ Boundary, isFound bool, _ error) {
	count, err := ReadCounter(get, BasesID)
	if err != nil {
		return Boundary{}, false, err
	}
	return ReadBoundary(get, count-1)
}

// EncodeRunsRow returns the only row of Runs.
func EncodeRunsRow(runs []keyrun.BaseRun) Row {
	return encodeRow(Runs, table.NewUint(0), table.NewBytes(keyrun.AppendBaseRuns(nil, runs)))
}

// ReadRuns returns the base runs that are in effect, oldest first.
func ReadRuns(get Getter) ([]keyrun.BaseRun, error) { return readRunList(get, Runs, table.NewUint(0)) }

// EncodeRunReportsRow returns a row of RunReports.
func EncodeRunReportsRow(party proof.PartyID, runs []keyrun.BaseRun) Row {
	return encodeRow(RunReports, newNumber(party), table.NewBytes(keyrun.AppendBaseRuns(nil, runs)))
}

// ReadRunReports returns a party's row of RunReports.
func ReadRunReports(get Getter, party proof.PartyID) ([]keyrun.BaseRun, error) {
	return readRunList(get, RunReports, newNumber(party))
}

func readRunList(get Getter, schema *table.Schema, key table.Value) ([]keyrun.BaseRun, error) {
	values, isFound, err := readRow(get, schema, key)
	if !isFound {
		return nil, err
	}
	reader := canon.NewReader(values[1].Bytes())
	runs := keyrun.ReadBaseRuns(&reader)
	return runs, reader.Finish()
}
