package orm

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

type driverConn interface {
	driver.Conn
	driver.Pinger
	driver.ExecerContext
	driver.QueryerContext
}

// replayer sends captured statements on one connection at a time.
type replayer struct {
	dsn  string
	conn driverConn
	// observeRow and observeStatement may be nil.
	observeRow       func(row []driver.Value)
	observeStatement func(statement string, duration time.Duration)
}

func (r *replayer) closeConnection() {
	if r.conn != nil {
		r.conn.Close()
	}
}

// runRequest repeats captured while it loses a conflict or is refused a lock.
func (r *replayer) runRequest(captured *request) error {
	for {
		err := r.attemptRequest(captured)
		if err == nil {
			return nil
		} else if class := sqlclient.ClassifyError(err); class != sqlclient.Conflict && class != sqlclient.Overloaded {
			return err
		}
		if _, err := r.runStatement("ROLLBACK"); err != nil {
			return err
		}
	}
}

func (r *replayer) attemptRequest(captured *request) error {
	var orderID int64
	for _, statement := range captured.Statements {
		if orderID != 0 {
			statement = strings.ReplaceAll(statement, captured.OrderID, strconv.FormatInt(orderID, 10))
		}
		start := time.Now()
		generatedID, err := r.runStatement(statement)
		if err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
		if r.observeStatement != nil {
			r.observeStatement(statement, time.Since(start))
		}
		if orderID == 0 {
			orderID = generatedID
		}
	}
	return nil
}

func (r *replayer) runStatement(statement string) (generatedID int64, _ error) {
	switch ctx := context.Background(); {
	case statement == connectStatement:
		r.closeConnection()
		conn, err := mysql.MySQLDriver{}.Open(r.dsn)
		r.conn, _ = conn.(driverConn)
		return 0, err
	case statement == pingStatement:
		return 0, r.conn.Ping(ctx)
	case strings.HasPrefix(strings.TrimSpace(statement), "SELECT"):
		return 0, r.readRows(statement)
	default:
		result, err := r.conn.ExecContext(ctx, statement, nil)
		if err != nil {
			return 0, err
		}
		return result.LastInsertId()
	}
}

func (r *replayer) readRows(query string) error {
	rows, err := r.conn.QueryContext(context.Background(), query, nil)
	if err != nil {
		return err
	}
	defer rows.Close()
	for row := make([]driver.Value, len(rows.Columns())); ; {
		if err := rows.Next(row); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if r.observeRow != nil {
			r.observeRow(row)
		}
	}
}
