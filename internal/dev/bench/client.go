package bench

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/bench/tpcc"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
)

const maximumBackoff = 100 * time.Millisecond

// client is one connection and the task that uses it.
type client struct {
	*generator
	task      task
	benchmark *Benchmark
	pools     *[stageCount]recentPool
	// streamIndex is an index of Options.listStreams, and kind is that stream's.
	streamIndex int
	kind        operationKind
	// connectionIndex counts the party's clients in the stream, and dsnIndex selects one of the party's nodes.
	connectionIndex, dsnIndex int
	// monitor is nil for a party with one node. balancingTime is when the client last consulted it.
	monitor       *sqlclient.Monitor
	balancingTime time.Time
	// lastID is shared by the clients that start on one node.
	lastID *atomic.Int64
	// terminal and warehouse are set in the tpcc workload.
	terminal  *tpcc.Terminal
	warehouse int64

	conn *sqlclient.Conn
	// throttle is shared by the party's clients. dropsRefusals ends an operation at error 1637 or an outage of the archive.
	throttle         *sqlclient.Throttle
	dropsRefusals    bool
	isInTransaction  bool
	isOutcomeUnknown bool
	values           []driver.Value
	// accessesOldRow says that the current operation has drawn a row uniformly from all loaded ones.
	accessesOldRow bool
	// idempotencyKey is that of the current transaction, or empty.
	idempotencyKey string
	lastCommit     keyedCommit
}

func (c *client) connect(ctx context.Context) (err error) {
	if c.conn == nil {
		dsns, options := c.benchmark.target.parties[c.partyIndex].dsns, &c.benchmark.options
		if c.monitor != nil {
			defer c.monitor.Nodes[c.dsnIndex].BeginDial()()
		}
		c.task.runBlocking(func() {
			c.conn, err = sqlclient.Dial(ctx, dsns[c.dsnIndex], sqlclient.Options{
				Timeout: options.Timeout, UseTextProtocol: options.UseTextProtocol, RequestReceipts: c.benchmark.receipts != nil,
				AvoidHints: options.AvoidHints, WrapSocket: c.task.wrapSocket,
			})
		})
	}
	return err
}

func (c *client) disconnect() {
	if c.conn != nil {
		c.conn.Close()
	}
	c.conn, c.isInTransaction = nil, false
}

// changeNode selects the best other node, as the Go client does. If there is none, it retries the current one.
func (c *client) changeNode() {
	c.disconnect()
	if c.monitor == nil {
		return
	}
	usable, _ := c.monitor.ListUsableNodes()
	for _, candidate := range usable {
		if index := slices.Index(c.monitor.Nodes, candidate); index != c.dsnIndex {
			c.dsnIndex = index
			return
		}
	}
}

func (c *client) balanceConnection() {
	previousTime := c.balancingTime
	c.balancingTime = time.Now()
	if c.monitor != nil && c.monitor.ShouldMoveConnection(c.monitor.Nodes[c.dsnIndex], c.balancingTime.Sub(previousTime)) {
		c.changeNode()
	}
}

// runOperations sends transactions until the schedule ends: at the times of arrivals, or back to back if it is nil.
func (c *client) runOperations(ctx context.Context, arrivals *arrivalProcess) error {
	schedule, workload := c.benchmark.schedule, c.benchmark.options.Workload
	c.dropsRefusals = arrivals != nil && !c.benchmark.options.RetryRefusals
	for {
		intendedStart := schedule.getElapsed()
		if arrivals != nil {
			intendedStart = arrivals.takeNextArrival()
		}
		if intendedStart >= schedule.getEnd() {
			return nil
		}
		if !schedule.sleepUntil(ctx, intendedStart, c.task.sleep) {
			return nil
		}
		c.balanceConnection()
		c.setTime(schedule.startTime.Add(intendedStart))
		kind := c.kind
		if kind == workloadMix {
			kind = c.drawWriteKind(workload)
		}
		isCommitted, err := c.runOperation(ctx, kind, intendedStart)
		if isCommitted && workload == Trade && c.kind == workloadMix {
			_, err = c.runOperation(ctx, c.drawReadKind(), schedule.getElapsed())
		}
		if err != nil {
			return err
		}
	}
}

// runOperation retries one transaction or read until it succeeds, times out, is dropped or has an unknown
// outcome, and records the result. It returns only the errors that must end the run.
func (c *client) runOperation(ctx context.Context, kind operationKind, intendedStart time.Duration) (isSuccessful bool, _ error) {
	schedule := c.benchmark.schedule
	result := operationResult{kind: kind, partyIndex: c.partyIndex, intendedStart: intendedStart}
	var w write
	needsDraw, isThrottled := true, !c.dropsRefusals || c.benchmark.options.Throttles
	backoff := time.Millisecond
	c.isOutcomeUnknown, c.accessesOldRow = false, false
	for !result.isRefused && !c.isOutcomeUnknown && schedule.getElapsed()-intendedStart < c.benchmark.options.Timeout && ctx.Err() == nil {
		err := c.connect(ctx)
		if err == nil && isThrottled {
			err = c.throttle.AdmitAttempt()
		}
		isSent := err == nil
		switch {
		case err != nil:
		case kind >= pointRead:
			err = c.attemptRead(kind)
		default:
			if needsDraw {
				w, needsDraw = c.drawWrite(kind), false
				result.kind, c.idempotencyKey = w.kind, c.benchmark.generateIdempotencyKey()
			}
			err = c.attemptWrite(w)
		}
		if isSent && isThrottled {
			c.throttle.RecordResult(err)
		}
		result.isSuccessful = err == nil
		if result.isSuccessful {
			break
		}
		class := sqlclient.ClassifyError(err)
		if sqlclient.IsShed(err) && c.isInTransaction {
			c.isInTransaction = false
			c.conn.DiscardHints()
		}
		switch {
		case errors.Is(err, errNothingToDo):
			result.emptyCount++
			needsDraw = true
			switch kind { // A sold-out row or an empty queue stays so until a client refills it.
			case takeStock:
				kind = addStock
			case tpccDelivery:
				kind = tpccNewOrder
			}
			c.rollBack()
		case class == sqlclient.Permanent:
			return false, fmt.Errorf("%s: %w", operationNames[result.kind], err)
		case class == sqlclient.Conflict:
			result.abortCount++
			c.rollBack()
		case c.dropsRefusals && (class == sqlclient.Overloaded || isArchiveOutage(err)):
			result.isRefused = true
			c.rollBack()
			if w.sourcePool != nil { // Otherwise refusals would empty the pools, and shift the mix to the first stages.
				w.sourcePool.addID(c.generator, w.rowID)
			}
		default:
			result.errorCount++
			// Reconnecting would not help while no node of the party is current, and the handshakes would slow its catch-up.
			if class != sqlclient.Overloaded && (class != sqlclient.Unavailable || c.monitor != nil && c.monitor.HasCurrentNode()) {
				c.changeNode()
			}
			c.rollBack()
			c.task.sleep(backoff/2 + time.Duration(c.random.Int64N(int64(backoff/2))))
			backoff = min(2*backoff, maximumBackoff)
		}
	}
	result.isOutcomeUnknown, result.accessesOldRow, result.end = c.isOutcomeUnknown, c.accessesOldRow, schedule.getElapsed()
	c.benchmark.recorder.recordOperation(&result)
	return result.isSuccessful, nil
}

// isArchiveOutage reports whether retrying err would occupy the client, while its node still serves other rows. The error number is that of a stale node.
func isArchiveOutage(err error) bool {
	return sqlclient.ClassifyError(err) == sqlclient.Unavailable && strings.Contains(err.Error(), archive.ErrUnavailable.Error())
}

// beginTransaction lets the next statement start the transaction and carry its key, as the Go client does.
func (c *client) beginTransaction() error {
	err := c.conn.SetHints(sqlclient.Hints{Key: c.idempotencyKey, StartsTransaction: true})
	c.isInTransaction = err == nil
	return err
}

func (c *client) rollBack() {
	if c.isInTransaction {
		c.isInTransaction = false
		if err := c.conn.Rollback(); err != nil {
			c.disconnect()
		}
	}
}

// commit runs COMMIT or an autocommit write, and enters the result in the model and the receipt log.
func (c *client) commit(e effect, query string, arguments ...driver.Value) error {
	affectedRows, receipt, err := c.conn.Commit(query, arguments...)
	if err == nil && !c.isInTransaction {
		if err := checkAffectedRows(query, affectedRows); err != nil {
			return err
		}
	}
	return c.recordCommit(e, query, receipt, err)
}

// commitAfter is commit for the last write of a transaction, which must change one row. It carries COMMIT, as the Go client's ExecLater does.
func (c *client) commitAfter(e effect, query string, arguments ...driver.Value) error {
	affectedRows, receipt, err := c.conn.CommitAfter(query, arguments...)
	if err == nil && affectedRows != 1 {
		return fmt.Errorf("%s: %w: expected 1 affected row, actual %d", query, sqlclient.ErrUnexpectedResult, affectedRows)
	}
	return c.recordCommit(e, query, receipt, err)
}

// recordCommit takes the receipt or the error of query.
func (c *client) recordCommit(e effect, query string, receipt []byte, err error) error {
	if err != nil {
		if class := sqlclient.ClassifyError(err); class == sqlclient.UnknownOutcome || class == sqlclient.ConnectionLost {
			c.isOutcomeUnknown = true
			c.benchmark.model.addUnknownEffect(&e)
		}
		return err
	}
	c.isInTransaction = false
	var position proof.Position
	if receipts := c.benchmark.receipts; receipts != nil {
		if position, err = receipts.addReceipt(receipt, c.benchmark.schedule.getElapsed(), c.random); err != nil {
			return fmt.Errorf("%s: %w: %w", query, sqlclient.ErrUnexpectedResult, err)
		}
	}
	c.benchmark.model.applyEffect(&e, position)
	c.lastCommit = keyedCommit{c.partyIndex, c.idempotencyKey, position}
	return nil
}
