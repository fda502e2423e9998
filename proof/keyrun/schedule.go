package keyrun

import "slices"

// MaxScheduledRuns is the most runs that ListSpans returns.
const MaxScheduledRuns = 10

// ListSpans returns the spans of the runs that hold the first baseCount bases once all their merges are done, oldest first.
//
// Each base appends a span of generation 0. If that makes one too many, it is merged with the longest suffix of the others
// that has one generation, into a span of the next. A span of generation g with k - 1 positions after its own
// therefore has C(k + g, g) bases.
func ListSpans(baseCount uint64) (spans []Span) {
	for first, positionCount := uint64(0), uint64(MaxScheduledRuns); first < baseCount; positionCount-- {
		length := uint64(1)
		for generation := uint64(1); length*(positionCount+generation)/generation <= baseCount-first; generation++ {
			length = length * (positionCount + generation) / generation
		}
		spans, first = append(spans, Span{first, first + length - 1}), first+length
	}
	return spans
}

// ListMergeInputs returns the spans that are merged when base arrives, its own included, or nil if it causes no merge.
func ListMergeInputs(base uint64) []Span {
	spans := ListSpans(base + 1)
	merged := spans[len(spans)-1]
	if merged.FirstBase == base {
		return nil
	}
	return append(ListSpans(base)[len(spans)-1:], Span{base, base})
}

// IsScheduled reports whether span is one base or the result of a merge. LastBase must be below 2^48.
func (span Span) IsScheduled() bool {
	return span.FirstBase == span.LastBase || slices.Contains(ListSpans(span.LastBase+1), span)
}

// CountBases returns the number of bases in runs, which are adjacent and start with base 0.
func CountBases(runs []BaseRun) uint64 {
	if len(runs) == 0 {
		return 0
	}
	return runs[len(runs)-1].LastBase + 1
}

// FindReplacedRuns returns the elements [begin, end) of runs whose union is span. They are empty if span is the next base.
// found is false if a run of span cannot take effect after runs.
func FindReplacedRuns(runs []BaseRun, span Span) (begin, end int, found bool) {
	if next := CountBases(runs); span == (Span{next, next}) {
		return len(runs), len(runs), true
	}
	begin = slices.IndexFunc(runs, func(run BaseRun) bool { return run.FirstBase == span.FirstBase })
	end = slices.IndexFunc(runs, func(run BaseRun) bool { return run.LastBase == span.LastBase }) + 1
	return begin, end, begin >= 0 && end > begin+1
}
