package engine

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/introspect"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// The session functions and the tables of the database ledger that have no side effects and reveal only what every party knows.
var (
	publicFunctions    = strings.Fields("current_party_id database schema version ledger_height ledger_is_stale ledger_digest")
	publicLedgerTables = strings.Fields("batches contended_keys countersignatures parties policies schema_changes suspect_checks transactions usage votes")
)

// viewAccess is the part of a session that the query of a view can use. Any party may have written that query, and it can
// publish whatever it reads, as a key that the reader's transaction looks up.
type viewAccess struct{ *planner }

func newViewAccessError(subject string) error {
	return sqlerror.NewError(sqlerror.CodeViewUsesSession, "A view cannot use %.200s, which belongs to the session or the party that reads the view", subject)
}

// FindRelation implements bind.Catalog.
func (access viewAccess) FindRelation(database, name string, asOf *scalar.Expr) (bind.Relation, error) {
	found, err := access.findSharedRelation(database, name, asOf)
	switch {
	case err != nil || found.Virtual == nil:
		return found, err
	case found.Virtual.Database == introspect.Database:
		found.Virtual = introspect.FindPublicTable(name)
	case !slices.Contains(publicLedgerTables, found.Virtual.Name):
		found.Virtual = nil
	}
	if found.Virtual == nil {
		return found, newViewAccessError(database + "." + name)
	}
	return found, nil
}

// restrictToViews returns a resolver that refuses all that resolveSession binds, except for publicFunctions.
func restrictToViews(resolveSession scalar.ResolverFunc) scalar.ResolverFunc {
	return func(source ast.Expr) (*scalar.Expr, error) {
		node, err := resolveSession(source)
		if call, isCall := source.(*ast.FuncExpr); node == nil || isCall && slices.Contains(publicFunctions, strings.ToLower(call.Name.String())) {
			return node, err
		}
		return nil, newViewAccessError(ast.String(source))
	}
}
