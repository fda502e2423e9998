package bench

import (
	"context"
	"database/sql/driver"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

const (
	loadConnectionCount = 24
	maintenanceTimeout  = 5 * time.Minute
)

func dialForMaintenance(ctx context.Context, dsn string) (*sqlclient.Conn, error) {
	conn, err := sqlclient.Dial(ctx, dsn, sqlclient.Options{Timeout: maintenanceTimeout, UseTextProtocol: true, CloseWithContext: true})
	if err == nil {
		// Galera then waits for earlier commits of other nodes. Other servers reject the variable.
		_, _ = conn.Exec("SET SESSION wsrep_sync_wait = 7")
	}
	return conn, err
}

// recreateTables replaces the tables whose names start definitions. A parent precedes the tables that refer to it.
func recreateTables(conn *sqlclient.Conn, definitions ...string) error {
	var queries []string
	for _, definition := range definitions {
		name, _, _ := strings.Cut(definition, " ")
		queries = append(slices.Insert(queries, 0, "DROP TABLE IF EXISTS "+name), "CREATE TABLE "+definition)
	}
	for _, query := range queries {
		if _, err := conn.Exec(query); err != nil {
			statement, _, _ := strings.Cut(query, " (")
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return nil
}

// tableRows holds the column values of consecutive rows.
type tableRows struct {
	// target is the table's name, with a column list unless the rows have all columns.
	target      string
	columnCount int
	values      []driver.Value
}

func insertRows(conn *sqlclient.Conn, rows tableRows) error {
	const rowsPerStatement = 500
	for chunk := range slices.Chunk(rows.values, rowsPerStatement*rows.columnCount) {
		if _, err := conn.Exec(rows.formatInsert(len(chunk)/rows.columnCount), chunk...); err != nil {
			return fmt.Errorf("insert into %s: %w", rows.target, err)
		}
	}
	return nil
}

func (r tableRows) formatInsert(rowCount int) string {
	placeholders := "(?" + strings.Repeat(", ?", r.columnCount-1) + ")"
	return fmt.Sprintf("INSERT INTO %s VALUES %s%s", r.target, placeholders, strings.Repeat(", "+placeholders, rowCount-1))
}

// loadInParallel commits transactionCount transactions. generateRows gets the index of one and the party that sends it.
func (b *Benchmark) loadInParallel(ctx context.Context, transactionCount int64, generateRows func(index int64, party string) []tableRows) error {
	dsns := b.target.listDSNs()
	workers, ctx := errgroup.WithContext(ctx)
	for firstIndex := range min(loadConnectionCount, transactionCount) {
		workers.Go(func() error {
			dsn := dsns[int(firstIndex)%len(dsns)]
			conn, err := dialForMaintenance(ctx, dsn)
			if err != nil {
				return err
			}
			defer conn.Close()
			party := b.target.parties[b.target.findPartyIndex(dsn)].name
			for index := firstIndex; index < transactionCount && ctx.Err() == nil; index += loadConnectionCount {
				if err := commitLoadedRows(ctx, conn, generateRows(index, party)); err != nil {
					return err
				}
				b.progress.Printf("loading: %d%%", 100*index/transactionCount)
			}
			return ctx.Err()
		})
	}
	return workers.Wait()
}

func commitLoadedRows(ctx context.Context, conn *sqlclient.Conn, tables []tableRows) error {
	return commitWithRetries(ctx, conn, func() error {
		for _, rows := range tables {
			if err := insertRows(conn, rows); err != nil {
				return err
			}
		}
		return nil
	})
}

// commitWithRetries calls executeStatements in a transaction, which it repeats for maintenanceTimeout while nothing was committed.
func commitWithRetries(ctx context.Context, conn *sqlclient.Conn, executeStatements func() error) error {
	for deadline := time.Now().Add(maintenanceTimeout); ; {
		_, err := conn.Exec("BEGIN")
		if err == nil {
			err = executeStatements()
		}
		if err == nil {
			if _, err = conn.Exec("COMMIT"); err == nil {
				return nil
			}
		}
		class := sqlclient.ClassifyError(err)
		isRetryable := class == sqlclient.Conflict || class == sqlclient.Unavailable || class == sqlclient.Overloaded
		if !isRetryable || time.Now().After(deadline) || ctx.Err() != nil {
			return err
		}
		if _, err := conn.Exec("ROLLBACK"); err != nil {
			return err
		}
		time.Sleep(maximumBackoff)
	}
}
