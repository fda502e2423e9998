package importer

import (
	"context"
	"crypto/rand"
	"strconv"

	"github.com/vinterhall/vinterdb/client"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

// chooseKeys continues the newest import that began with the same chunk, unless the user
// asks for another one or its rows are gone.
func (l *loader) chooseKeys(ctx context.Context) (keySeries, error) {
	if l.options.UpdatesExisting {
		// Repeating an update is harmless, and skipping one is not: the rows may have changed since.
		return keySeries{valueKeys, rand.Text()}, nil
	}
	for _, version := range []keyVersion{valueKeys, statementKeys} {
		first, err := l.readFirstChunk(ctx, version)
		if err != nil {
			return keySeries{}, err
		}
		importCount, newest, err := l.findImports(ctx, version, first)
		if err != nil {
			return keySeries{}, err
		} else if importCount == 0 {
			continue
		}
		if !l.options.Restarts {
			if canResume, err := l.canResume(ctx, first, newest); canResume || err != nil {
				return keySeries{version, strconv.Itoa(importCount - 1)}, err
			}
		}
		if version == valueKeys {
			return keySeries{valueKeys, strconv.Itoa(importCount)}, nil
		}
	}
	return keySeries{valueKeys, "0"}, nil
}

// findImports returns the number of imports that began with first, and the first receipt of the newest one.
func (l *loader) findImports(ctx context.Context, version keyVersion, first *chunk) (importCount int, newest *client.Receipt, _ error) {
	for ; ; importCount++ {
		receipt, err := l.db.FindReceipt(ctx, keySeries{version, strconv.Itoa(importCount)}.formatKey(first, 0))
		if receipt == nil {
			return importCount, newest, err
		}
		newest = receipt
	}
}

// canResume looks for rows of the earlier import, because its keys outlive DELETE and DROP TABLE.
func (l *loader) canResume(ctx context.Context, first *chunk, earlier *client.Receipt) (bool, error) {
	counts, err := l.countSamples(ctx, first, earlier.Height, "")
	if err != nil {
		return false, err
	}
	if l.hasAllSamples(first.samples, counts) {
		return true, nil
	}
	// A partial match is refused: rows from another file or column mapping can equal some samples.
	if countPositive(counts) == 0 {
		if canStartOver, err := l.canStartOver(ctx, first, earlier); canStartOver || err != nil {
			return false, err
		}
	}
	return false, newContentError("the first rows of this file were imported at position %d, but into other columns, or some have since been changed or removed; "+
		"pass --restart to import all rows again, pass --update to overwrite the rows with the same keys, or remove the imported rows from the file", earlier.Position)
}

// canStartOver reports whether the table is empty, or lacks the samples' keys and would reject any duplicate.
func (l *loader) canStartOver(ctx context.Context, first *chunk, earlier *client.Receipt) (bool, error) {
	condition := "TRUE"
	if !l.hasKeylessRow {
		condition = l.formatKeyCondition(first.samples)
	}
	exists, err := l.hasRows(ctx, earlier.Height, condition)
	return !exists, err
}

// checkResumption takes the chunks in file order, and applies checkOverlap to the first one that has not committed.
func (l *loader) checkResumption(ctx context.Context, next *chunk) error {
	if !l.needsOverlapCheck {
		return nil
	}
	key := l.keys.formatKey(next, 0)
	receipt, err := l.db.FindReceipt(ctx, key)
	if receipt == nil && err == nil {
		overlapErr := l.checkOverlap(ctx, next)
		// A concurrent run of the same file may have committed the rows meanwhile.
		if receipt, err = l.db.FindReceipt(ctx, key); receipt == nil && err == nil {
			l.needsOverlapCheck = false
			return overlapErr
		}
	}
	if err == nil {
		l.resumedHeight = receipt.Height
	}
	return err
}

// checkOverlap fails if the first row of next, or half of its samples, entered the table after resumedHeight.
// An import of another version of the file has other idempotency keys, so only its rows reveal it.
func (l *loader) checkOverlap(ctx context.Context, next *chunk) error {
	counts, err := l.countSamples(ctx, next, l.resumedHeight, "")
	if sqlclient.GetErrorNumber(err) == accessDeniedNumber {
		l.lacksSelectPrivilege = true
		return nil
	} else if err != nil || countPositive(counts) == 0 {
		return err
	}
	if l.resumedHeight > 0 {
		earlierCounts, err := l.countSamples(ctx, next, l.resumedHeight, " AS OF "+strconv.FormatUint(uint64(l.resumedHeight), 10))
		if err != nil {
			return err
		}
		for index, earlierCount := range earlierCounts {
			counts[index] -= earlierCount
		}
	}
	if counts[0] <= 0 && 2*countPositive(counts) < len(counts) {
		return nil
	}
	return newContentError("the table already has %d of the %d rows on lines %d to %d, possibly from another version of this file, and no unique key would reject duplicates; "+
		"remove the imported rows from the file, or pass --restart to import all rows", countPositive(counts), len(counts), next.lines[0], next.lines[len(counts)-1])
}
