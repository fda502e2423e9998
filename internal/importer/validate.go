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

	"github.com/vinterhall/vinterdb/internal/cli"
	"github.com/vinterhall/vinterdb/internal/delimited"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	maxReportedProblems = 20
	// maxTrackedKeys bounds the memory of the search for duplicates within the file, to about
	// 40 MB. The server finds the remaining ones during the import.
	maxTrackedKeys = 1 << 20
)

var totalsPattern = regexp.MustCompile(`(?i)^\s*(grand total|totals?|totalt|sum|summa|summe)\s*:?\s*$`)

// validation is one pass over the file that writes nothing.
type validation struct {
	*source
	row      []table.Value
	problems []error
	// ambiguousNumber and ambiguousDate are the first values that were skipped for lack of a notation.
	ambiguousNumber, ambiguousDate *fieldError
	// keyLines maps the hash of a unique key to its line. Each pass has its own seed, so a
	// collision, with a probability of 2^-44 per key, does not recur.
	keyLines  map[uint64]int
	seed      maphash.Seed
	key       []byte
	lastLine  int
	lastLabel string
}

// validateRows sets notation and rowCount, and returns the first problems in the file.
func (s *source) validateRows(ctx context.Context) error {
	s.rowCount = 0
	pass := &validation{source: s, row: make([]table.Value, len(s.schema.Columns)), keyLines: map[uint64]int{}, seed: maphash.MakeSeed()}
	if err := s.scanRecords(ctx, pass.checkRecord); err != nil {
		return errors.Join(append(pass.problems, err)...)
	}
	if number := pass.ambiguousNumber; number != nil && s.notation.DecimalMark == "" {
		// Locales with a decimal comma separate fields with semicolons.
		if s.header.format.Separator == "," && strings.Contains(number.text, ".") {
			s.notation.DecimalMark = "."
		} else {
			pass.problems = append(pass.problems, number)
		}
	}
	if pass.ambiguousDate != nil && s.notation.DateOrder == "" {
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

func (pass *validation) checkRecord(line int, fields []delimited.Field) error {
	if pass.rowCount++; pass.rowCount%defaultChunkRows == 0 {
		pass.options.Progress.Printf("Checked %d rows", pass.rowCount)
	}
	pass.lastLine, pass.lastLabel = line, fields[slices.IndexFunc(fields, hasContent)].Text
	problems := pass.convertRecord(pass.row, line, fields)
	for _, problem := range problems {
		switch field, _ := errors.AsType[*fieldError](problem); {
		case errors.Is(problem, errAmbiguousNumber):
			pass.ambiguousNumber = cmp.Or(pass.ambiguousNumber, field)
		case errors.Is(problem, errAmbiguousDate):
			pass.ambiguousDate = cmp.Or(pass.ambiguousDate, field)
		default:
			pass.problems = append(pass.problems, problem)
		}
	}
	if len(problems) == 0 {
		pass.checkKeys(line)
	}
	if len(pass.problems) >= maxReportedProblems {
		return newContentError("stopped checking after line %d", line)
	}
	return nil
}

func (pass *validation) checkKeys(line int) {
	hasKey := false
	for _, index := range pass.uniqueIndexes {
		if slices.ContainsFunc(index.Ordinals(), func(ordinal int) bool { return pass.row[ordinal].IsNull() }) {
			continue
		}
		hasKey, pass.key = true, pass.schema.AppendIndexKey(pass.key[:0], index, pass.row)
		hash := maphash.Bytes(pass.seed, pass.key) + uint64(index.ID)
		if firstLine, isDuplicate := pass.keyLines[hash]; isDuplicate {
			pass.problems = append(pass.problems, fmt.Errorf("line %d has the same %q as line %d, which must be unique", line, ddl.ListColumnNames(pass.schema, index.Columns), firstLine))
		} else if len(pass.keyLines) < maxTrackedKeys {
			pass.keyLines[hash] = line
		}
	}
	if !hasKey && pass.options.UpdatesExisting {
		pass.problems = append(pass.problems, fmt.Errorf("line %d has an empty key, so each run of --update would insert it again", line))
	}
}
