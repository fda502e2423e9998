// Package fastpath executes common statements from cached plans, directly on a transaction and without
// the SQL library. It is also where UPDATE, DELETE and upserts become deferred operations.
//
// It handles a statement only if the result is certain to equal that of the general path. Otherwise there
// is no plan, or the execution ends with engine.ErrFallback before anything has been sent to the client.
package fastpath

import (
	"sync"
	"sync/atomic"
	"weak"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
)

const (
	// maxStatementLength limits a template or a prepared statement.
	maxStatementLength = 64 << 10
	// maxCacheLength limits the total length of the cached statements, each counted with statementOverhead.
	// A syntax tree and its plan take up to about 100 times the length.
	maxCacheLength    = 1 << 20
	statementOverhead = 128
)

// statementCache holds the statements of all connections. The zero value is ready to use. It is safe for concurrent use.
type statementCache struct {
	mutex      sync.RWMutex
	statements map[cacheKey]*statement
	length     int
}

type cacheKey struct{ database, text string }

// statement is a cached statement text. It is also kept if it has no plan, so that it is parsed only once.
type statement struct {
	database string
	// parsed is nil if the text is invalid. It is never modified.
	parsed  *parse.Statement
	planned atomic.Pointer[catalogPlan]
}

// catalogPlan is the result of planning on one catalog. plan is nil if the statement is not supported.
type catalogPlan struct {
	// catalog is weak, so that unused statements do not keep old catalogs in memory.
	catalog weak.Pointer[catalog.Catalog]
	plan    *plan
}

func (cache *statementCache) loadStatement(database string, text []byte) *statement {
	cache.mutex.RLock()
	cached := cache.statements[cacheKey{database, string(text)}]
	cache.mutex.RUnlock()
	if cached != nil {
		return cached
	}
	key, created := cacheKey{database, string(text)}, &statement{database: database}
	if parsed, err := parse.Parse(key.text, parse.Options{}); err == nil {
		created.parsed = parsed
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cached = cache.statements[key]; cached != nil {
		return cached
	}
	if cache.statements == nil {
		cache.statements = map[cacheKey]*statement{}
	}
	cache.length += len(text) + statementOverhead
	// Random eviction keeps a hit free of writes to shared memory.
	for victim := range cache.statements {
		if cache.length <= maxCacheLength {
			break
		}
		delete(cache.statements, victim)
		cache.length -= len(victim.text) + statementOverhead
	}
	cache.statements[key] = created
	return created
}

// getPlan returns nil if the statement is not supported on the catalog.
func (statement *statement) getPlan(current *catalog.Catalog) *plan {
	planned := statement.planned.Load()
	if planned == nil || planned.catalog.Value() != current {
		planned = &catalogPlan{catalog: weak.Make(current)}
		if statement.parsed != nil {
			// The general path reports an invalid statement, so the reason is not needed.
			planned.plan, _ = buildPlan(statement.parsed, statement.database, current)
		}
		statement.planned.Store(planned)
	}
	return planned.plan
}
