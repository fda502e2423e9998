package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/base/delimited"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	maxReportedProblems = 20
	batchCount          = 8
	// maxTrackedKeys bounds the memory of the search for duplicates within the file, to about
	// 40 MB. The server finds the remaining ones during the import. It would merge
	// them in an update, which therefore tracks all keys.
	maxTrackedKeys = 1 << 20
)

var totalsPattern = regexp.MustCompile(`(?i)^\s*(grand total|totals?|totalt|sum|summa|summe)\s*:?\s*$`)

// validation is one pass over the file that writes nothing. Batches of records are converted
// concurrently, and their results are merged in file order.
type validation struct {
	*source
	problems []error
	// ambiguousNumber and ambiguousDate are the first values that were skipped for lack of a notation.
	ambiguousNumber, ambiguousDate *fieldError
	// needsDecimalMark is set by an ambiguous number whose separator is not plausible as a decimal point.
	needsDecimalMark bool
	// keyLines maps the hash of a unique key to its line. Each pass has its own seed, so a
	// collision, with a probability of 2^-44 per key, does not recur.
	keyLines  map[uint64]int
	seed      maphash.Seed
	lastLine  int
	lastLabel string
	// emptyKeyLine is the newest line without record.assignsPrimaryKey that no problem names yet, or 0.
	emptyKeyLine int
}

// validateRows sets notation and rowCount, and returns the first problems in the file.
func (s *source) validateRows(ctx context.Context) error {
	s.rowCount = 0
	hadDateOrder := s.notation.DateOrder != ""
	pass := &validation{source: s, keyLines: map[uint64]int{}, seed: maphash.MakeSeed()}
	if err := pass.scanBatches(ctx); err != nil {
		return errors.Join(append(pass.problems, err)...)
	}
	if number := pass.ambiguousNumber; number != nil && s.notation.DecimalMark == "" {
		// Locales with a decimal comma separate fields with semicolons.
		if s.header.format.Separator == "," && !pass.needsDecimalMark {
			s.notation.DecimalMark = "."
		} else {
			pass.problems = append(pass.problems, number)
		}
	}
	if pass.ambiguousDate != nil && (hadDateOrder || s.notation.DateOrder == "") {
		pass.problems = append(pass.problems, pass.ambiguousDate)
	}
	if s.options.LastLine == 0 && s.rowCount > 1 && totalsPattern.MatchString(pass.lastLabel) {
		pass.problems = append(pass.problems, fmt.Errorf("line %d looks like a totals row; exclude it with --last-line %d, or include it with --last-line %[1]d", pass.lastLine, pass.lastLine-1))
	}
	if len(pass.problems) == 0 && (pass.ambiguousNumber != nil || pass.ambiguousDate != nil) {
		return s.validateRows(ctx) // The skipped values can now be read.
	}
	return cli.MarkCheckFailed(errors.Join(pass.problems...))
}

func (pass *validation) scanBatches(ctx context.Context) error {
	// All batches circulate between the channels, so a send never blocks.
	free, started := make(chan *recordBatch, batchCount), make(chan *recordBatch, batchCount)
	for range batchCount {
		free <- &recordBatch{source: *pass.source, initialNotation: pass.notation, seed: pass.seed}
	}
	merger, ctx := errgroup.WithContext(ctx)
	merger.Go(func() error {
		defer close(free)
		for batch := range started {
			batch.conversion.Wait()
			if err := pass.mergeBatch(batch); err != nil {
				return err
			}
			batch.reset(pass.notation)
			free <- batch
		}
		return nil
	})
	current := <-free
	startBatch := func() {
		current.conversion.Go(current.convertRecords)
		started <- current
	}
	err := pass.scanRecords(ctx, func(line int, fields []delimited.Field) error {
		if isFull := current.addRecord(line, fields); isFull {
			startBatch()
			current = <-free
			if current == nil {
				return context.Canceled // The merger has failed.
			}
		}
		return nil
	})
	if current != nil {
		startBatch()
	}
	close(started)
	return cmp.Or(merger.Wait(), err)
}

func (pass *validation) mergeBatch(batch *recordBatch) error {
	if batch.initialNotation != pass.notation { // An earlier batch has determined the notation.
		batch.initialNotation = pass.notation
		batch.convertRecords()
	}
	pass.notation = batch.notation
	for index := range batch.records {
		checked := &batch.records[index]
		pass.lastLine, pass.lastLabel = checked.line, checked.fields[slices.IndexFunc(checked.fields, hasContent)].Text
		pass.mergeRecord(checked)
		if len(pass.problems) >= maxReportedProblems {
			return newContentError("stopped checking after line %d", checked.line)
		}
	}
	pass.rowCount += len(batch.records)
	pass.options.Progress.Printf("Checked %d rows", pass.rowCount)
	return nil
}

func (pass *validation) mergeRecord(checked *record) {
	for _, problem := range checked.problems {
		switch field, _ := errors.AsType[*fieldError](problem); {
		case errors.Is(problem, errAmbiguousNumber):
			if !pass.needsDecimalMark && !pass.isDecimalPointPlausible(field) {
				pass.ambiguousNumber, pass.needsDecimalMark = field, true
			}
			pass.ambiguousNumber = cmp.Or(pass.ambiguousNumber, field)
		case errors.Is(problem, errAmbiguousDate):
			pass.ambiguousDate = cmp.Or(pass.ambiguousDate, field)
		default:
			pass.problems = append(pass.problems, problem)
		}
	}
	if len(checked.problems) == 0 {
		pass.mergeKeys(checked)
	}
}

func (pass *validation) mergeKeys(checked *record) {
	pass.hasKeylessRow = pass.hasKeylessRow || len(checked.keys) == 0
	if !checked.assignsPrimaryKey {
		pass.emptyKeyLine = checked.line
	} else {
		if pass.emptyKeyLine > 0 {
			pass.problems = append(pass.problems, fmt.Errorf("line %d has no primary key, so line %d could overwrite the same row; move the rows without one to the end of the file", pass.emptyKeyLine, checked.line))
		}
		pass.emptyKeyLine, pass.lastKeyAssignmentLine = 0, checked.line
	}
	for _, key := range checked.keys {
		if firstLine, isDuplicate := pass.keyLines[key.hash]; isDuplicate {
			columns := ddl.ListColumnNames(pass.schema, key.index.Columns)
			pass.problems = append(pass.problems, fmt.Errorf("line %d has the same %q as line %d, which must be unique", checked.line, columns, firstLine))
		} else if len(pass.keyLines) < maxTrackedKeys || pass.options.UpdatesExisting {
			pass.keyLines[key.hash] = checked.line
		}
	}
}

// isDecimalPointPlausible reports whether a number such as 1.200 is in a column that stores three decimals.
func (pass *validation) isDecimalPointPlausible(field *fieldError) bool {
	columnType := &pass.schema.Columns[pass.header.ordinals[field.index]].Type
	return strings.Contains(field.text, ".") && (columnType.Scale >= 3 || columnType.Kind == table.TypeFloat || columnType.Kind == table.TypeDouble)
}
