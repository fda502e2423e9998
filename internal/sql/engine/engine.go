// Package engine executes SQL statements for the sessions of one replica node. It
// owns a session's transaction, settings and privileges, and the cache of parsed statements and their plans.
package engine

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/priority"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/ledgerdb"
	"github.com/vinterhall/vinterdb/internal/sql/namedlock"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/sql/spill"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ServerVersion is the version that clients see. Drivers choose their dialect by it.
const ServerVersion = variable.ServerVersion

const (
	// MaxPacketSize limits a statement with its parameters, in bytes.
	MaxPacketSize = variable.MaxPacketSize
	// maxResultRowSize limits the output buffer of a connection.
	maxResultRowSize = 2 * MaxPacketSize
	// variablePoolDivisor derives the limit of Engine.variableMemory from Config.MemoryPoolBytes.
	variablePoolDivisor = 4
	// DefaultQueryMemoryLimit is the default of Config.QueryMemoryLimit.
	DefaultQueryMemoryLimit = 512 << 20
	// memoryPoolFactor is how many statements can be at a configured limit together.
	memoryPoolFactor = 4
)

// ContendedKey is a row of ledger.contended_keys.
type ContendedKey = ledgerdb.ContendedKey

// Node is the replica node on which statements run. It is safe for concurrent use.
type Node interface {
	ledgerdb.Node
	dml.AutoIncrementAllocator

	// Keyring returns the party's keys for confidential columns, or nil if it has none.
	Keyring() *keyring.Keyring
	// BeginRead is called before a statement takes a snapshot. Unless it reports
	// the node as stale, the snapshot has every write that the party acknowledged.
	BeginRead(ctx context.Context) (isStale bool)
	// BeginReadWithParker is BeginRead for a caller that waits with parker.
	BeginReadWithParker(ctx context.Context, parker notify.Parker) (isStale bool)
	// Commit orders a transaction and returns once this node has applied it.
	Commit(ctx context.Context, request txn.CommitRequest) (txn.CommitResult, error)
	// SubmitAborted orders a transaction that has lost conflict, without waiting. The channel receives its position, or 0 if it gets none.
	// It does not order one with request.SharesKeys.
	SubmitAborted(request txn.CommitRequest, conflict proof.Outcome) <-chan proof.Position
	// ConfirmCommit waits until a commit found in the state at height has what Commit
	// ensures: a receipt, and visibility on all nodes of the party.
	ConfirmCommit(ctx context.Context, height proof.Height) error
	// AppendReceipt appends the JSON receipt of an applied transaction.
	AppendReceipt(buffer []byte, position proof.Position) ([]byte, error)
	// LookUpOutcome returns a receipt, "pending" or "not_committed". With isKey, keyOrHash is not tried as a hash.
	LookUpOutcome(ctx context.Context, keyOrHash string, isKey bool) (string, error)
	// WaitForHeight returns nil once the node has applied height, or the error of ctx.
	WaitForHeight(ctx context.Context, height proof.Height) error
	// PeekAutoIncrement returns the value that the node would probably allocate next.
	PeekAutoIncrement(id table.ID) (uint64, error)
	// Scheduler may return nil.
	Scheduler() txn.Scheduler
}

// Config configures an Engine.
type Config struct {
	Node Node
	// AdminUser and AdminPassword define the party's first account, which has every privilege.
	AdminUser, AdminPassword string
	// PartySecret encrypts the party's other accounts. It is equal on all its nodes.
	PartySecret []byte
	// IsReadOnly makes every transaction a read-only one.
	IsReadOnly bool
	// QueryMemoryLimit bounds the estimated memory of one statement, in bytes. 0 selects the default.
	QueryMemoryLimit int64
	// SpillDisk, unless nil, takes what the operators of a statement hold beyond half of its memory.
	SpillDisk *spill.Disk
	// SpillSize, unless 0, replaces that half, and MinVersionScanRows is as in execute.Environment. Both are for tests with few rows.
	SpillSize          int
	MinVersionScanRows uint64
	// MemoryPoolBytes bounds the estimated memory of all open transactions, and also that of all statements unless
	// QueryMemoryLimit is set. 0 selects the default.
	MemoryPoolBytes int64
	// ExportHeight, unless 0, means that the store holds exported tables of that ledger height.
	// The store's own heights then have no meaning, so writes and history are refused.
	ExportHeight proof.Height
	// DisablesOptimizer runs each plan as it is bound, with full scans and without deferred operations.
	// Set it only to compare results with those of the optimized plans. See journal/sql-sessions.md.
	DisablesOptimizer bool
	// PlannedStatements, unless nil, counts the executions that found no cached plan.
	PlannedStatements interface{ Inc() }
	Log               LogConfig
	// Admission may be nil.
	Admission Admission
	// Scheduler, unless nil, gives long statements their turns.
	Scheduler *priority.Scheduler
	// ActiveCommitCount, unless nil, is raised while a statement commits a series of transactions, so that a planned stop waits for its reply.
	ActiveCommitCount *atomic.Int64
}

// GetMemoryPoolBytes returns MemoryPoolBytes or its default.
func (config *Config) GetMemoryPoolBytes() int64 {
	return cmp.Or(config.MemoryPoolBytes, memorybudget.MaxSQLPoolBytes)
}

// Engine holds what the sessions of a node share. It is safe for concurrent use.
type Engine struct {
	node       Node
	logger     *slog.Logger
	statements statementCache
	startTime  time.Time
	accounts   *accountStore
	locks      *namedlock.Store
	// requestCipher encrypts the records from which repetitions are answered.
	requestCipher   requestrecord.Cipher
	transactionTime transactionTimeCache
	// statementMemory bounds the buffers of all statements, and transactionMemory the rows of all transactions.
	statementMemory, transactionMemory memorybudget.Pool
	// variableMemory bounds the user variables and named statements of all sessions.
	variableMemory memorybudget.Pool
	logConfig      LogConfig
	// These are the fields of Config with the same names.
	queryMemoryLimit   int64
	spillDisk          *spill.Disk
	spillSize          int
	minVersionScanRows uint64
	exportHeight       proof.Height
	isReadOnly         bool
	disablesOptimizer  bool
	plannedStatements  interface{ Inc() }
	admission          Admission
	scheduler          *priority.Scheduler
	activeCommitCount  *atomic.Int64
	loginThrottle      loginThrottle

	mutex    sync.RWMutex // protects sessions
	sessions map[uint32]*Session
}

// New returns an engine without sessions.
func New(config Config, logger *slog.Logger) (*Engine, error) {
	accounts, err := newAccountStore(config)
	if err != nil {
		return nil, err
	}
	engine := &Engine{
		node: config.Node, exportHeight: config.ExportHeight, isReadOnly: config.IsReadOnly, logger: logger, accounts: accounts,
		disablesOptimizer: config.DisablesOptimizer, plannedStatements: config.PlannedStatements, sessions: map[uint32]*Session{}, startTime: time.Now(),
	}
	engine.admission, engine.scheduler, engine.logConfig = config.Admission, config.Scheduler, config.Log
	engine.locks = engine.newLockStore(config.PartySecret)
	engine.requestCipher = requestrecord.NewCipher(config.Node.Party(), config.PartySecret)
	engine.activeCommitCount = cmp.Or(config.ActiveCommitCount, new(atomic.Int64))
	poolBytes := config.GetMemoryPoolBytes()
	engine.variableMemory.Limit = poolBytes / variablePoolDivisor
	engine.transactionMemory.Limit, engine.statementMemory.Limit = poolBytes, cmp.Or(memoryPoolFactor*config.QueryMemoryLimit, poolBytes)
	engine.queryMemoryLimit = cmp.Or(config.QueryMemoryLimit, min(DefaultQueryMemoryLimit, poolBytes))
	if engine.spillDisk, engine.minVersionScanRows = config.SpillDisk, config.MinVersionScanRows; config.SpillDisk != nil {
		engine.spillSize = cmp.Or(config.SpillSize, int(engine.queryMemoryLimit/2))
		if err := config.SpillDisk.RemoveOrphans(); err != nil {
			return nil, err
		}
	}
	return engine, nil
}

func (engine *Engine) getMembership() *proof.Membership {
	return engine.node.Ledger().Membership().Latest()
}
