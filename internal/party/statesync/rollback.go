package statesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

// ErrRollbackPruned means that a store cannot be rolled back without data that it has pruned or archived, and cannot reach.
var ErrRollbackPruned = errors.New("the state of that height is pruned")

// RollBackState removes the heights above height from a closed store, for recovery from a fork. It
// builds a new directory, from a base if it can and otherwise from all earlier heights.
// After a crash it resumes; at worst the store is then empty. After ErrRollbackPruned or state.ErrCorrupt, the
// store is unchanged and must be rebuilt. inspect, unless it is nil, first gets the store if that has a later height.
func RollBackState(ctx context.Context, options state.Options, height proof.Height, inspect func(*state.Store) error) error {
	options.FS, options.BeforeSync = cmp.Or(options.FS, vfs.Default), nil
	source, err := state.Open(options)
	if err != nil {
		return err
	}
	copyOptions := options
	copyOptions.Directory = fmt.Sprintf("%s.rollback-%d", options.Directory, height)
	if source.Height() <= height {
		return errors.Join(source.Close(), durable.RemoveDirectory(options.FS, copyOptions.Directory))
	}
	if inspect != nil {
		if err := inspect(source); err != nil {
			return errors.Join(err, source.Close())
		}
	}
	destination, err := openCopy(ctx, source, copyOptions, height)
	if err == nil {
		err = errors.Join(copyHeights(ctx, source, destination, height), destination.Close())
	}
	if errors.Is(err, readthrough.ErrUnavailable) || errors.Is(err, archive.ErrUnavailable) {
		err = fmt.Errorf("%w: %w", ErrRollbackPruned, err)
	}
	if errors.Is(err, state.ErrUnauthentic) || errors.Is(err, durable.ErrCorrupt) && !errors.Is(err, state.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", state.ErrCorrupt, err)
	}
	if errors.Is(err, ErrRollbackPruned) || errors.Is(err, state.ErrCorrupt) {
		err = errors.Join(err, durable.RemoveDirectory(options.FS, copyOptions.Directory))
	}
	if err := errors.Join(err, source.Close()); err != nil {
		return fmt.Errorf("roll back state to height=%d: %w", height, err)
	}
	return durable.ReplaceDirectory(options.FS, options.Directory, copyOptions.Directory)
}

// openCopy returns a store from which the heights of source lead to height.
func openCopy(ctx context.Context, source *state.Store, options state.Options, height proof.Height) (*state.Store, error) {
	if source.CanExportInventory() && options.MaxLocalBytes > 0 {
		joined, err := joinOwnBase(ctx, source, options, height)
		if err == nil || ctx.Err() != nil {
			return joined, err
		}
		cmp.Or(options.Logger, slog.New(slog.DiscardHandler)).Warn("cannot roll back from a base, so copying all heights", "error", err)
		if err := durable.RemoveDirectory(options.FS, options.Directory); err != nil {
			return nil, err
		}
	}
	if source.BaseHeight() == 0 {
		return state.Open(options)
	}
	if height < source.BaseHeight() {
		return nil, ErrRollbackPruned
	}
	windowBase, windowErr := source.FindWindowBase(height)
	root, err := source.ResultRootAt(height)
	if err := errors.Join(windowErr, err); err != nil {
		return nil, err
	}
	if windowBase < source.BaseHeight() {
		return nil, ErrRollbackPruned
	}
	joined, err := state.Join(ctx, options, state.JoinOptions{RootHeight: height, ResultRoot: root, Peers: []state.Peer{state.LocalPeer{Store: source}}})
	if err != nil && ctx.Err() == nil {
		// Join does not wrap the errors of its peers, such as a failed read of pruned history.
		return nil, fmt.Errorf("%w: %w", ErrRollbackPruned, err)
	}
	return joined, err
}

// joinOwnBase returns a complete store at the last boundary that was in effect at height.
func joinOwnBase(ctx context.Context, source *state.Store, options state.Options, height proof.Height) (*state.Store, error) {
	directory := options.Directory + ".inventory"
	stored, err := source.SaveInventoryAt(directory, height)
	var joined *state.Store
	if err == nil {
		joined, err = state.Join(ctx, options, state.JoinOptions{Inventory: stored, Peers: []state.Peer{state.LocalPeer{Store: source}}})
	}
	if removeErr := durable.RemoveDirectory(options.FS, directory); removeErr != nil && err == nil {
		return nil, errors.Join(removeErr, joined.Close())
	}
	return joined, err
}

func copyHeights(ctx context.Context, source, destination *state.Store, lastHeight proof.Height) error {
	var exported []byte
	shrinker := state.Shrinker{Store: destination}
	for height := destination.Height() + 1; height <= lastHeight; height++ {
		leaf, err := source.ReadResultLeaf(height)
		if err == nil {
			exported, err = source.ExportHeight(exported[:0], height)
		}
		if err == nil {
			err = destination.ImportHeight(exported, leaf.Hash())
		}
		if err == nil {
			err = shrinker.AddBytes(ctx, len(exported))
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
