package dml

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/internal/txn"
)

func (executor *executor) executeDelete(tree *ast.Delete) error {
	targets, err := executor.resolveDeleteTargets(tree)
	if err != nil {
		return err
	}
	query := ast.Select{With: tree.With, From: tree.TableExprs, Where: tree.Where, OrderBy: tree.OrderBy, Limit: tree.Limit}
	matches, _, err := executor.findMatches(query, targets, nil)
	if err != nil {
		return err
	}
	for index, target := range targets {
		for _, match := range matches[index] {
			// A cascade from an earlier row may have deleted this one.
			if err := cmp.Or(executor.ctx.Err(), executor.writer.Delete(target.Schema, match.key)); err == nil {
				executor.result.AffectedRows++
			} else if !errors.Is(err, txn.ErrRowNotFound) {
				return err
			}
		}
	}
	return nil
}

func (executor *executor) resolveDeleteTargets(tree *ast.Delete) ([]target, error) {
	references := listTables(tree.TableExprs)
	var deleted []*ast.AliasedTableExpr
	for _, name := range tree.Targets {
		index := slices.IndexFunc(references, func(reference *ast.AliasedTableExpr) bool {
			return strings.EqualFold(getQualifier(reference), name.Name.String())
		})
		if index < 0 {
			return nil, wire.NewError(wire.CodeUnknownDeleteTarget, "Unknown table '%s' in MULTI DELETE", name.Name.String())
		}
		deleted = append(deleted, references[index])
	}
	if len(deleted) == 0 {
		deleted = references
	}
	targets := make([]target, len(deleted))
	for index, reference := range deleted {
		var err error
		if targets[index], err = executor.resolveTarget(reference, account.Delete); err != nil {
			return nil, err
		}
		if err := executor.writer.CheckPermission(targets[index].Schema, txbody.Delete); err != nil {
			return nil, err
		}
	}
	return targets, nil
}
