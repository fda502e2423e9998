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
	"github.com/vinterhall/vinterdb/internal/sql/template"
)

const (
	// maxCacheSize limits the total length of the cached statements, each counted with statementOverhead.
	// A syntax tree and its plan take up to about 200 times the length.
	maxCacheSize      = 1 << 20
	statementOverhead = 128
	// maxPlansPerStatement limits the plans for different parameter types, settings and catalogs.
	maxPlansPerStatement = 8
)

// statementKey determines a syntax tree and the tables that it names.
type statementKey struct {
	database, text string
	options        parse.Options
}

// estimatePlanSize returns the bytes of the syntax tree and the plan, or 0 for a statement that the cache accounts for.
func (key statementKey) estimatePlanSize() int {
	const bytesPerToken = 256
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
}

// newStatement takes the results of the parser.
func newStatement(database string, parsed *parse.Statement, err error) *statement {
	if err == nil {
		err = dml.PrepareTree(parsed.Tree)
	}
	if err != nil {
		return &statement{err: err}
	}
	return &statement{database: database, parsed: parsed}
}

func (statement *statement) listPlans() []*statementPlan {
	if plans := statement.plans.Load(); plans != nil {
		return *plans
	}
	return nil
}

// addPlan may lose a plan that is added at the same time, which then only has to be built again.
func (statement *statement) addPlan(added *statementPlan) {
	maxCount := min(1+template.MaxLength/(len(statement.parsed.Text)+1), maxPlansPerStatement)
	plans := []*statementPlan{added}
	for _, existing := range statement.listPlans() {
		if len(plans) < maxCount && existing.catalog.Value() != nil {
			plans = append(plans, existing)
		}
	}
	statement.plans.Store(&plans)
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
	// Random eviction keeps a hit free of writes to shared memory.
	for victim := range cache.statements {
		if cache.size <= maxCacheSize {
			break
		}
		delete(cache.statements, victim)
		cache.size -= len(victim.text) + statementOverhead
	}
	cache.statements[key] = stored
}
