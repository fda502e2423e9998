package bench

import (
	"context"
	"database/sql/driver"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

const (
	// Only the last transactionsPerRound transactions of an interrupted load can have gaps.
	transactionsPerRound = 8192
	maintenanceTimeout   = 5 * time.Minute
	votePendingNumber    = 1644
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
func (b *Benchmark) recreateTables(ctx context.Context, conn *sqlclient.Conn, definitions ...string) error {
	var queries []string
	for _, definition := range definitions {
		name, _, _ := strings.Cut(definition, " ")
		queries = append(slices.Insert(queries, 0, "DROP TABLE IF EXISTS "+name), "CREATE TABLE "+definition)
	}
	for _, query := range queries {
		_, err := conn.Exec(query)
		if sqlclient.GetErrorNumber(err) == votePendingNumber && len(b.target.parties) > 1 {
			err = b.voteAtSecondParty(ctx, query)
		}
		if err != nil {
			statement, _, _ := strings.Cut(query, " (")
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return nil
}

// voteAtSecondParty completes the drop of a table with confidential columns.
func (b *Benchmark) voteAtSecondParty(ctx context.Context, query string) error {
	conn, err := dialForMaintenance(ctx, b.target.parties[1].dsns[0])
	if err != nil {
		return err
	}
	defer conn.Close()
	if _, err = b.synchronizeReplicas(ctx); err == nil {
		_, err = conn.Exec(query)
	}
	if err == nil {
		_, err = b.synchronizeReplicas(ctx)
	}
	return err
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

// loadInParallel commits the transactions with an index in [firstIndex, endIndex). With Options.UseProduction, each is sent by the party
// whose index is its own modulo the number of parties. generateRows gets both indexes.
func (b *Benchmark) loadInParallel(ctx context.Context, firstIndex, endIndex int64, generateRows func(index int64, partyIndex int) []tableRows) error {
	var rowCount atomic.Int64
	for roundStart := firstIndex; roundStart < endIndex; roundStart += transactionsPerRound {
		startTime := time.Now()
		rowCount.Store(0)
		err := b.loadRound(ctx, roundStart, min(roundStart+transactionsPerRound, endIndex), func(index int64, partyIndex int) []tableRows {
			b.progress.Printf("loading: %.1f%%, %.0f rows/s", 100*float64(index-firstIndex)/float64(endIndex-firstIndex), float64(rowCount.Load())/time.Since(startTime).Seconds())
			tables := generateRows(index, partyIndex)
			for _, rows := range tables {
				rowCount.Add(int64(len(rows.values) / rows.columnCount))
			}
			return tables
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *Benchmark) loadRound(ctx context.Context, firstIndex, endIndex int64, generateRows func(index int64, partyIndex int) []tableRows) error {
	partyCount := int64(len(b.target.parties))
	connectionCount := (int64(b.options.LoadConnectionCount) + partyCount - 1) / partyCount * partyCount
	counterCount := int64(1) // One counter keeps the keys nearly ascending, and lets faster nodes load more.
	if b.options.UseProduction {
		counterCount = partyCount
	}
	nextIndexes := make([]atomic.Int64, counterCount)
	for index := firstIndex; index < firstIndex+counterCount; index++ {
		nextIndexes[index%counterCount].Store(index)
	}
	workers, ctx := errgroup.WithContext(ctx)
	for start := firstIndex; start < min(firstIndex+connectionCount, endIndex); start++ {
		workers.Go(func() error {
			partyIndex := int(start % partyCount)
			conn := &failoverConnection{dsns: b.target.parties[partyIndex].dsns, dsnIndex: int(start / partyCount)}
			defer conn.close()
			for ctx.Err() == nil {
				index := nextIndexes[start%counterCount].Add(counterCount) - counterCount
				if index >= endIndex {
					break
				}
				if err := conn.commitRows(ctx, generateRows(index, partyIndex)); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return workers.Wait()
}

// failoverConnection moves to the next of dsns when its node is unavailable.
type failoverConnection struct {
	dsns     []string
	dsnIndex int
	conn     *sqlclient.Conn
}

func (p *failoverConnection) close() {
	if p.conn != nil {
		p.conn.Close()
		p.conn = nil
	}
}

func (p *failoverConnection) commitRows(ctx context.Context, tables []tableRows) error {
	return p.commitWithRetries(ctx, func(conn *sqlclient.Conn) error {
		for _, rows := range tables {
			if err := insertRows(conn, rows); err != nil {
				return err
			}
		}
		return nil
	})
}

// commitWithRetries calls executeStatements in a transaction, which it repeats for maintenanceTimeout while nothing was committed.
func (p *failoverConnection) commitWithRetries(ctx context.Context, executeStatements func(*sqlclient.Conn) error) error {
	for deadline := time.Now().Add(maintenanceTimeout); ; time.Sleep(maximumBackoff) {
		err := p.attemptCommit(ctx, executeStatements)
		if err == nil || time.Now().After(deadline) || ctx.Err() != nil {
			return err
		}
		switch class := sqlclient.ClassifyError(err); {
		case class != sqlclient.Conflict && class != sqlclient.Unavailable && class != sqlclient.Overloaded:
			return err
		case p.conn == nil || class == sqlclient.Unavailable && len(p.dsns) > 1:
			p.close()
			p.dsnIndex++
		default:
			if _, err := p.conn.Exec("ROLLBACK"); err != nil {
				return err
			}
		}
	}
}

func (p *failoverConnection) attemptCommit(ctx context.Context, executeStatements func(*sqlclient.Conn) error) (err error) {
	if p.conn == nil {
		if p.conn, err = dialForMaintenance(ctx, p.dsns[p.dsnIndex%len(p.dsns)]); err != nil {
			return err
		}
	}
	if _, err = p.conn.Exec("BEGIN"); err == nil {
		err = executeStatements(p.conn)
	}
	if err == nil {
		_, err = p.conn.Exec("COMMIT")
	}
	return err
}
