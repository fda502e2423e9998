// Package importer loads a CSV file into a table through ordinary SQL transactions.
//
// The file is read twice. The first pass checks every value and determines the file's notation
// for numbers and dates. The second one commits chunks of rows in file order. Each
// transaction also advances the import's progress row, so a repeated run continues an interrupted one.
package importer

import (
	"context"
	"database/sql"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/vinterhall/vinterdb/client"
	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/importprogress"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Options corresponds to the flags of `vinterdb import`. Only Table, Name and Progress are required.
type Options struct {
	// Table is TABLE or DATABASE.TABLE.
	Table string
	// Name identifies the import among the party's imports into Table.
	Name string
	// Columns replaces the header of a file that has none. An empty name ignores a field.
	Columns []string
	// Mapping gives the table column for a name in the header, or "" to ignore that field.
	Mapping map[string]string
	// Separator and the fields of Notation are determined from the file if they are empty.
	Separator string
	Notation
	// LastLine, unless 0, is the last line on which an imported row may start.
	LastLine int
	// AllowsMultiline accepts a quoted value whose lines look like rows.
	AllowsMultiline bool
	// UpdatesExisting overwrites the file's columns in a row that has the same key.
	UpdatesExisting bool
	// Restarts imports rows even if an earlier run committed them.
	Restarts bool
	// Continues skips the rows of an earlier run even if the table was replaced or the columns differ.
	Continues bool
	// IsHistorical inserts under the table's GRANT IMPORT instead of its policy, and labels the rows as imported.
	IsHistorical bool
	IsDryRun     bool
	Progress     *cli.Progress

	// chunkRows replaces defaultChunkRows.
	chunkRows int
	// retryTimeout replaces client.DefaultRetryTimeout.
	retryTimeout time.Duration
}

// Report describes a successful run.
type Report struct {
	Table    string `json:"table"`
	IsDryRun bool   `json:"dry_run"`
	// RowCount excludes ResumedRowCount, the rows that an earlier run committed.
	RowCount        int `json:"rows"`
	ResumedRowCount int `json:"rows_committed_earlier"`
	// Position and Height are those of the last transaction.
	Position proof.Position `json:"position,omitempty"`
	Height   proof.Height   `json:"height,omitempty"`
	Seconds  float64        `json:"seconds"`
	Notation
	Notes []string `json:"notes,omitempty"`
}

func (report *Report) String() string {
	summary := fmt.Sprintf("Imported %d rows into %s in %.1f s", report.RowCount, report.Table, report.Seconds)
	if report.IsDryRun {
		summary = fmt.Sprintf("Dry run: %d rows would be imported into %s", report.RowCount, report.Table)
	} else if report.RowCount > 0 && report.Position != 0 {
		summary += fmt.Sprintf(" (%.0f rows/s), up to position %d at height %d", float64(report.RowCount)/report.Seconds, report.Position, report.Height)
	}
	return strings.Join(append([]string{summary}, report.Notes...), ".\n") + "."
}

func (report *Report) addNote(format string, arguments ...any) {
	report.Notes = append(report.Notes, fmt.Sprintf(format, arguments...))
}

// Run imports file. Errors in its content are marked with cli.MarkCheckFailed.
func Run(ctx context.Context, dsn string, file *io.SectionReader, options Options) (*Report, error) {
	startTime := time.Now()
	if err := options.validate(); err != nil {
		return nil, err
	}
	config, err := mysql.ParseDSN(dsn)
	if err != nil {
		return nil, err
	} else if config.Params == nil {
		config.Params = map[string]string{}
	}
	// An ID of 0 in the file must stay 0. The server is strict in every mode.
	config.Params["sql_mode"] = "'NO_AUTO_VALUE_ON_ZERO'"
	if options.IsHistorical {
		config.Params[variable.HistoricalImport] = "1"
	}
	db, err := client.Open(ctx, client.Config{DSNs: []string{config.FormatDSN()}, RetryTimeout: options.retryTimeout})
	if err != nil {
		return nil, err
	}
	defer db.Close()
	destination, err := readTarget(ctx, db, options)
	if err != nil {
		return nil, err
	}
	report := &Report{Table: destination.name.Database + "." + destination.name.Table, IsDryRun: options.IsDryRun}
	source, err := openSource(file, destination, options, report)
	if err == nil {
		err = source.validateRows(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nNothing was imported", err)
	}
	report.DecimalMark, report.DateOrder = source.notation.DecimalMark, source.notation.DateOrder
	if report.DateOrder != options.DateOrder {
		report.addNote("Dates were read with --date-order %s", report.DateOrder)
	}
	if err := loadRows(ctx, db, config.FormatDSN(), source, report); err != nil {
		return nil, err
	}
	report.Seconds = time.Since(startTime).Seconds()
	return report, nil
}

// target is the table that receives the rows.
type target struct {
	name   ddl.Name
	schema *table.Schema
	// timeZone is the one in which the session reads a TIMESTAMP.
	timeZone         *time.Location
	referencesItself bool
	// initialStatus has the IDs of schema's table and columns.
	initialStatus importprogress.Status
}

func (destination *target) formatName() string {
	return table.FormatQualifiedName(destination.name.Database, destination.name.Table)
}

// readTarget uses a transaction, because that is repeated until the node is current.
func readTarget(ctx context.Context, db *client.Client, options Options) (*target, error) {
	destination := &target{}
	var zoneName, definition string
	_, err := db.RunTransaction(ctx, func(transaction *client.Transaction) (err error) {
		var defaultDatabase sql.NullString
		if err := transaction.QueryRow(ctx, "SELECT DATABASE(), @@time_zone").Scan(&defaultDatabase, &zoneName); err != nil {
			return err
		}
		name := &destination.name
		if name.Database, name.Table = table.SplitQualifiedName(options.Table, defaultDatabase.String); name.Database == "" {
			return fmt.Errorf("the DSN names no database, so --table %q must have the form DATABASE.TABLE", options.Table)
		} else if name.Table, definition, err = readCreateStatement(ctx, transaction, *name); err != nil {
			return err
		}
		destination.initialStatus, err = queryStatus(ctx, transaction, readProgressQuery, destination.formatName(), options.Name)
		return err
	})
	if err != nil {
		return nil, err
	} else if destination.timeZone, err = scalar.LoadTimeZone(zoneName); err != nil {
		return nil, err
	}
	destination.referencesItself = strings.Contains(definition, "REFERENCES "+parse.QuoteIdentifier(destination.name.Table))
	destination.schema, err = ddl.ParseColumnsAndKeys(definition)
	return destination, err
}

// readCreateStatement returns the table's name in its stored spelling, and its definition.
func readCreateStatement(ctx context.Context, transaction *client.Transaction, name ddl.Name) (storedName, definition string, _ error) {
	rows, err := transaction.Query(ctx, "SHOW CREATE TABLE "+name.String())
	if err != nil {
		return "", "", err
	}
	defer rows.Close()
	if rows.Columns()[0] == "View" {
		return "", "", fmt.Errorf("%s is a view, expected a table", name)
	}
	rows.Next() // Scan reports a failure.
	err = rows.Scan(&storedName, &definition)
	return storedName, definition, err
}

func newContentError(format string, arguments ...any) error {
	return cli.MarkCheckFailed(fmt.Errorf(format, arguments...))
}
