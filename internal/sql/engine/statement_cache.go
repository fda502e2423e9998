package engine

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/template"
)

const (
	// maxCacheSize limits the total length of the cached statements, each counted with statementOverhead and the views of its plans.
	// A syntax tree and its plan take up to about 200 times the length.
	maxCacheSize      = 1 << 20
	statementOverhead = 128
	// maxPlansPerStatement limits the plans for different parameter types, settings and catalogs.
	maxPlansPerStatement = 8
	// bytesPerToken estimates the memory of a syntax tree and its plan.
	bytesPerToken = 256
)

// statementKey determines a syntax tree and the tables that it names.
type statementKey struct {
	database, text string
	options        parse.Options
}

// estimatePlanSize returns the bytes of the syntax tree and the plan, or 0 for a statement that the cache accounts for.
func (key statementKey) estimatePlanSize() int {
	if len(key.text) <= template.MaxLength {
		return 0
	}
	return bytesPerToken * parse.CountTokens(key.text, key.options)
}

// statement is a parsed statement with its plans. It is safe for concurrent use.
type statement struct {
	// database is the default database.
	database string
	// parsed is immutable. It is nil if err is set.
	parsed *parse.Statement
	err    error
	// plans has the newest first.
	plans atomic.Pointer[[]*statementPlan]
	// tokens is set by the first fingerprint.
	tokens atomic.Pointer[encodedTokens]
	// prepared is nil, or what the connections share that have last prepared the statement.
	prepared atomic.Pointer[preparedStatement]
	// isLong says that the last execution needed turns.
	isLong atomic.Bool
	// isCached and viewSize, the sum over plans, are guarded by the cache's mutex.
	isCached bool
	viewSize int
}

// newStatement takes the results of the parser.
func newStatement(database string, parsed *parse.Statement, err error) *statement {
	if err == nil && parsed.HasVariableHint {
		err = sqlerror.NewNotSupportedError("the hint SET_VAR for a variable that affects results; use SET")
	}
	if err == nil {
		err = dml.PrepareTree(parsed.Tree)
	}
	if err != nil {
		return &statement{err: err}
	}
	return &statement{database: database, parsed: parsed}
}

// checkHints returns the statement's error, which includes a transaction hint other than those that were read.
func (statement *statement) checkHints(hints *parse.TransactionHints) error {
	if statement.err == nil && statement.parsed.TransactionHintCount != hints.CountComments() {
		return parse.ErrMisplacedHint
	}
	return statement.err
}

func (statement *statement) listPlans() []*statementPlan {
	if plans := statement.plans.Load(); plans != nil {
		return *plans
	}
	return nil
}

// addPlan keeps a plan with its statement, unless its views are too large.
func (cache *statementCache) addPlan(planned *statement, added *statementPlan) {
	if added.viewSize > template.MaxLength {
		return
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	maxCount := min(1+template.MaxLength/(len(planned.parsed.Text)+added.viewSize+1), maxPlansPerStatement)
	plans, viewSize := []*statementPlan{added}, added.viewSize
	for _, existing := range planned.listPlans() {
		if len(plans) < maxCount && existing.catalog.Value() != nil {
			plans, viewSize = append(plans, existing), viewSize+existing.viewSize
		}
	}
	planned.plans.Store(&plans)
	if planned.isCached {
		cache.size += viewSize - planned.viewSize
		planned.viewSize = viewSize
		cache.evictStatements()
	}
}

// isWorthCaching is false for schema statements, which are rarely repeated, and account statements, which can hold passwords.
func (statement *statement) isWorthCaching() bool {
	if statement.err != nil {
		return !errors.Is(statement.err, context.Canceled)
	}
	switch statement.parsed.Tree.(type) {
	case nil, *ast.DDL, *ast.AlterTable, *ast.DBDDL:
		return false
	}
	return true
}

// statementCache holds the statements of all connections. The zero value is ready to use. It is safe for concurrent use.
type statementCache struct {
	mutex      sync.RWMutex
	statements map[statementKey]*statement
	size       int
}

// findStatement returns nil if the statement is not cached. It does not retain key.
func (cache *statementCache) findStatement(key statementKey) *statement {
	if len(key.text) > template.MaxLength {
		return nil // Hashing the rest of a long script for each of its statements would be quadratic.
	}
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	return cache.statements[key]
}

// loadStatement parses the statement unless it is cached. It does not retain key.text.
func (cache *statementCache) loadStatement(ctx context.Context, key statementKey) *statement {
	if cached := cache.findStatement(key); cached != nil {
		return cached
	}
	key.text = strings.Clone(key.text)
	parsed, err := parse.ParseContext(ctx, key.text, key.options)
	created := newStatement(key.database, parsed, err)
	cache.storeStatement(key, created)
	return created
}

// loadFirstStatement is loadStatement for a client's text, which it may retain. remainder has the other statements, if allowsSeveral is set.
func (cache *statementCache) loadFirstStatement(ctx context.Context, key statementKey, allowsSeveral bool) (loaded *statement, remainder string) {
	if cached := cache.findStatement(key); cached != nil {
		return cached, ""
	}
	var parsed *parse.Statement
	var err error
	if allowsSeveral {
		parsed, remainder, err = parse.ParseFirst(ctx, key.text, key.options)
	} else {
		parsed, err = parse.ParseContext(ctx, key.text, key.options)
	}
	if loaded = newStatement(key.database, parsed, err); remainder == "" && loaded.err == nil {
		cache.storeStatement(key, loaded)
	}
	return loaded, remainder
}

func (cache *statementCache) storeStatement(key statementKey, stored *statement) {
	if len(key.text) > template.MaxLength || !stored.isWorthCaching() {
		return
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.statements == nil {
		cache.statements = map[statementKey]*statement{}
	} else if cache.statements[key] != nil {
		return
	}
	cache.size += len(key.text) + statementOverhead
	cache.evictStatements()
	cache.statements[key], stored.isCached = stored, true
}

// evictStatements requires the mutex. Random eviction keeps a hit free of writes to shared memory.
func (cache *statementCache) evictStatements() {
	for key, victim := range cache.statements {
		if cache.size <= maxCacheSize {
			break
		}
		delete(cache.statements, key)
		victim.isCached = false
		cache.size -= len(key.text) + statementOverhead + victim.viewSize
	}
}
