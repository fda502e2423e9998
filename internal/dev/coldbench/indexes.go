package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/dev/tradeledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// baseCount is about that of 2 billion rows with one base per 2 GB.
const baseCount = 192

// storeCounters describe the requests to an object store.
type storeCounters struct{ readCount, readBytes, writtenBytes atomic.Int64 }

// coldIndex is one design for the index entries of all bases.
type coldIndex interface {
	addBase(sorted []indexEntry) error
	// finish ends the background work and describes the result.
	finish() (string, error)
	findKey(key []byte) (bool, error)
	findPrefix(prefix []byte) (bool, error)
}

func measureIndexes(store *state.Store) error {
	entries, rowCount, err := readEntries(store)
	if err != nil {
		return err
	}
	slices.SortFunc(entries, func(left, right indexEntry) int { return cmp.Compare(left.height, right.height) })
	bases := slices.Collect(slices.Chunk(entries, 1+len(entries)/baseCount))
	for _, base := range bases {
		slices.SortFunc(base, compareEntries)
	}
	fmt.Printf("rows=%d entries=%d bases=%d\n", rowCount, len(entries), len(bases))
	for _, design := range []struct {
		name string
		open func(*storeCounters) (coldIndex, error)
	}{
		{"runs, binomial merges", func(counters *storeCounters) (coldIndex, error) {
			return &sharedRuns{counters: counters, chooseMerge: chooseBinomialMerge}, nil
		}},
		{"runs, binomial merges, bounds per index", func(counters *storeCounters) (coldIndex, error) {
			return &sharedRuns{counters: counters, chooseMerge: chooseBinomialMerge, hasBounds: true}, nil
		}},
		{"runs, tiers of four", func(counters *storeCounters) (coldIndex, error) {
			return &sharedRuns{counters: counters, chooseMerge: chooseTieredMerge}, nil
		}},
		{"Pebble", openRemotePebble},
	} {
		counters, startCPUTime := new(storeCounters), readCPUTime()
		index, err := design.open(counters)
		for i := 0; i < len(bases) && err == nil; i++ {
			err = index.addBase(bases[i])
		}
		if err != nil {
			return err
		}
		description, err := index.finish()
		fmt.Printf("%s: %s\n  per row: uploaded=%.0f B downloaded=%.0f B CPU=%.2f us\n", design.name, description, divide(counters.writtenBytes.Load(), rowCount),
			divide(counters.readBytes.Load(), rowCount), divide((readCPUTime()-startCPUTime).Microseconds(), rowCount))
		if err := errors.Join(err, measureLookups(index, counters, entries)); err != nil {
			return err
		}
	}
	return nil
}

func measureLookups(index coldIndex, counters *storeCounters, entries []indexEntry) error {
	const lookupCount = 4000
	findAbsentKey := func(key []byte) (bool, error) {
		found, err := index.findKey(append(bytes.Clone(key), 0))
		return !found, err
	}
	findChildren := func(key []byte) (bool, error) {
		parentKey, _, _ := table.SplitKey(key[2:], 1) // The entry is valid.
		return index.findPrefix(key[:2+len(parentKey)])
	}
	for _, lookup := range []struct {
		name    string
		table   table.ID
		isIndex bool
		find    func(key []byte) (bool, error)
	}{
		{"ascending key", tradeledger.Asks, false, index.findKey}, {"random key", tradeledger.ShipmentEvents, false, index.findKey},
		{"absent random key", tradeledger.ShipmentEvents, false, findAbsentKey},
		{"children of an ask", tradeledger.Offers, true, findChildren}, {"children of a product", tradeledger.Asks, true, findChildren},
	} {
		for count := -lookupCount; count < lookupCount; {
			key := entries[rand.IntN(len(entries))].key
			if key[0] != byte(lookup.table) || key[1] > 1 || (key[1] == 1) != lookup.isIndex {
				continue
			}
			if count++; count == 0 {
				counters.readCount.Store(0)
				counters.readBytes.Store(0)
			}
			if isExpected, err := lookup.find(key); !isExpected || err != nil {
				return fmt.Errorf("wrong result for %s=%x: %w", lookup.name, key, err)
			}
		}
		fmt.Printf("  %s: %.3f requests, %.0f B\n", lookup.name, divide(counters.readCount.Load(), lookupCount), divide(counters.readBytes.Load(), lookupCount))
	}
	return nil
}
