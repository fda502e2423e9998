package dml

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (executor *executor) executeUpdate(tree *ast.Update) error {
	references := listTables(tree.TableExprs)
	updaters, err := executor.groupAssignments(references, tree.Exprs)
	if err != nil {
		return err
	}
	query := ast.Select{With: tree.With, From: tree.TableExprs, Where: tree.Where, OrderBy: tree.OrderBy, Limit: tree.Limit}
	_, isTable := tree.TableExprs[0].(*ast.AliasedTableExpr)
	updates, err := executor.computeUpdates(query, updaters, !isTable || len(tree.TableExprs) > 1)
	if err != nil {
		return err
	}
	var matchedCount, changedCount uint64
	for index, updater := range updaters {
		matchedCount += uint64(len(updates[index]))
		for _, update := range updates[index] {
			if update.changed == 0 {
				continue
			}
			err := executor.writeRow(func() error {
				err := executor.writer.Update(updater.Schema, update.key, update.values, update.changed)
				if err == nil {
					changedCount++
				}
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	executor.result.Info = fmt.Sprintf("Rows matched: %d  Changed: %d  Warnings: %d", matchedCount, changedCount, executor.ctx.WarningCount())
	if executor.result.AffectedRows = changedCount; executor.CountsFoundRows() {
		executor.result.AffectedRows = matchedCount
	}
	return nil
}

// groupAssignments returns one updater for each table that has an assignment.
func (executor *executor) groupAssignments(references []*ast.AliasedTableExpr, clauses ast.AssignmentExprs) ([]*updater, error) {
	var updaters []*updater
	for _, clause := range clauses {
		reference, err := executor.findColumnTable(references, clause.Name)
		if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(updaters, func(updater *updater) bool { return updater.reference == reference })
		if index < 0 {
			target, err := executor.resolveTarget(reference, account.Update)
			if err != nil {
				return nil, err
			}
			index, updaters = len(updaters), append(updaters, &updater{executor: executor, target: target})
		}
		if err := cmp.Or(executor.writer.CheckPermission(updaters[index].Schema, txbody.Update), updaters[index].addAssignment(clause)); err != nil {
			return nil, err
		}
	}
	return updaters, nil
}

func (executor *executor) findColumnTable(references []*ast.AliasedTableExpr, column *ast.ColName) (*ast.AliasedTableExpr, error) {
	candidates := slices.DeleteFunc(slices.Clone(references), func(reference *ast.AliasedTableExpr) bool {
		if qualifier := column.Qualifier.Name.String(); qualifier != "" {
			return !strings.EqualFold(qualifier, getQualifier(reference))
		}
		name, _ := reference.Expr.(ast.TableName)
		schema := executor.Transaction().Catalog().FindSchema(cmp.Or(name.DbQualifier.String(), executor.ctx.GetCurrentDatabase()), name.Name.String())
		return len(references) > 1 && (schema == nil || schema.FindOrdinal(column.Name.String()) < 0)
	})
	switch len(candidates) {
	case 0:
		return nil, newUnknownColumnError(column.String())
	case 1:
		return candidates[0], nil
	default:
		return nil, wire.NewError(wire.CodeAmbiguousColumn, "Column '%s' in field list is ambiguous", column.String())
	}
}

// computeUpdates returns the updates of each updater. The assignments of a join are
// evaluated by the query, on the rows as they were before the statement.
func (executor *executor) computeUpdates(query ast.Select, updaters []*updater, isJoin bool) ([][]rowUpdate, error) {
	var targets []target
	var sources []ast.Expr
	for _, updater := range updaters {
		if targets = append(targets, updater.target); isJoin {
			sources = append(sources, updater.listSources()...)
		} else if err := updater.bindOnRow(query.With); err != nil {
			return nil, err
		}
	}
	matches, columns, err := executor.findMatches(query, targets, sources)
	if err != nil {
		return nil, err
	}
	fields, updates := newFields(columns)[len(targets):], make([][]rowUpdate, len(updaters))
	for index, updater := range updaters {
		if updates[index] = make([]rowUpdate, len(matches[index])); isJoin {
			fields = updater.takeValues(fields)
		}
		for position, match := range matches[index] {
			if isJoin {
				updates[index][position], err = updater.computeUpdate(match.key, func([]table.Value) sql.Row { return match.row })
			} else {
				updates[index][position], err = updater.computeOnRow(match.key, nil)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return updates, nil
}

// newFields returns one expression for each column of a query's rows.
func newFields(columns sql.Schema) []sql.Expression {
	fields := make([]sql.Expression, len(columns))
	for index, column := range columns {
		fields[index] = expression.NewGetField(index, column.Type, column.Name, true)
	}
	return fields
}
