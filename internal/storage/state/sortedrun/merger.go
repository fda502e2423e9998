package sortedrun

import "bytes"

// Selection is the entries in [Lower, Upper) whose version is at least MinVersion. A nil Upper is unbounded.
type Selection struct {
	Lower, Upper []byte
	MinVersion   uint64
	IsReverse    bool
}

// Source is a position in sorted entries. The methods that move it return false at the end and after an error.
type Source interface {
	// SeekFirst moves to the first selected entry. Later ones may lie beyond the selection's bounds.
	SeekFirst(selection *Selection) bool
	Next() bool
	// Find moves to the entry of key, if there is one. hash is HashKey(key). Only SeekFirst or Find may follow.
	Find(key []byte, hash uint64) bool
	// GetEntry returns the current entry, which is valid until the source moves. The caller may change only its IsNew.
	GetEntry() *Entry
	Err() error
}

// Merger visits the union of several runs. Of the selected entries with one key, it returns that of the last run, with
// the IsNew of the first.
type Merger struct {
	cursors   []Source
	selection Selection
	// heads has the cursors that are not at their end, with distinct keys. The last one is the next to be visited.
	heads     []mergeHead
	isStarted bool
	err       error
}

type mergeHead struct {
	entry       *Entry
	cursorIndex int
	// oldestIndex is the first cursor that had the key.
	oldestIndex int
}

// MergeSources returns a Merger that selects everything in sources, which start with the oldest.
func MergeSources(sources []Source) Merger { return Merger{cursors: sources} }

// NewMerger is MergeSources for runs. cache may be nil.
func NewMerger(runs []*Run, cache *Cache) Merger { return mergeRuns(runs, cache, 0) }

// NewSequentialMerger is NewMerger for one ascending pass. It reads windowBytes at a time, and uses no cache.
func NewSequentialMerger(runs []*Run, windowBytes uint64) Merger {
	return mergeRuns(runs, nil, windowBytes)
}

func mergeRuns(runs []*Run, cache *Cache, windowBytes uint64) Merger {
	cursors, sources := make([]Cursor, len(runs)), make([]Source, len(runs))
	for index, run := range runs {
		cursors[index], sources[index] = run.NewCursor(cache), &cursors[index]
		cursors[index].window = make([]byte, 0, min(windowBytes, run.Length))
	}
	return MergeSources(sources)
}

// Select restarts the Merger. The bounds must stay unchanged while it is in use.
func (merger *Merger) Select(selection Selection) {
	merger.selection, merger.heads, merger.isStarted = selection, merger.heads[:0], false
}

// SetUpper lowers the upper bound of an ascending selection without restarting it.
func (merger *Merger) SetUpper(upper []byte) { merger.selection.Upper = upper }

// Find returns the entry of key, or nil. Only Select or Find may follow.
func (merger *Merger) Find(key []byte) *Entry {
	hash := HashKey(key)
	for index := len(merger.cursors) - 1; index >= 0 && merger.err == nil; index-- {
		cursor := merger.cursors[index]
		if cursor.Find(key, hash) {
			return cursor.GetEntry()
		}
		merger.err = cursor.Err()
	}
	return nil
}

// Err returns the error that made Next or Find return nil.
func (merger *Merger) Err() error { return merger.err }

// Next returns the next entry, which is valid until the next call, or nil at the end.
func (merger *Merger) Next() *Entry {
	if !merger.isStarted {
		merger.seekCursors()
	} else if last := len(merger.heads) - 1; last >= 0 {
		index := merger.heads[last].cursorIndex
		merger.heads = merger.heads[:last]
		merger.insertCursor(index, merger.cursors[index].Next())
	}
	if len(merger.heads) == 0 || merger.err != nil {
		return nil
	}
	entry, selection := merger.heads[len(merger.heads)-1].entry, &merger.selection
	if selection.IsReverse && bytes.Compare(entry.Key, selection.Lower) < 0 ||
		!selection.IsReverse && selection.Upper != nil && bytes.Compare(entry.Key, selection.Upper) >= 0 {
		merger.heads = merger.heads[:0]
		return nil
	}
	return entry
}

func (merger *Merger) seekCursors() {
	merger.isStarted = true
	for index, cursor := range merger.cursors {
		merger.insertCursor(index, cursor.SeekFirst(&merger.selection))
	}
}

// insertCursor adds a cursor that has just moved to heads. Of two cursors with one key, the older one moves on.
func (merger *Merger) insertCursor(index int, isValid bool) {
	for ; isValid; isValid = merger.cursors[index].Next() {
		added := mergeHead{merger.cursors[index].GetEntry(), index, index}
		position, isEqual := merger.findPosition(added.entry.Key)
		if !isEqual {
			heads := append(merger.heads, added)
			for moved := len(heads) - 1; moved > position; moved-- {
				heads[moved] = heads[moved-1]
			}
			heads[position], merger.heads = added, heads
			return
		}
		equal, oldestIndex, isNew := &merger.heads[position], index, added.entry.IsNew
		if equal.oldestIndex < index {
			oldestIndex, isNew = equal.oldestIndex, equal.entry.IsNew
		}
		if equal.cursorIndex < index {
			index, *equal = equal.cursorIndex, added
		}
		equal.oldestIndex, equal.entry.IsNew = oldestIndex, isNew
	}
	if err := merger.cursors[index].Err(); err != nil {
		merger.err = err
	}
}

// findPosition searches heads for key. It tries the last position first, because runs often have consecutive keys.
func (merger *Merger) findPosition(key []byte) (position int, isEqual bool) {
	for end, middle := len(merger.heads), len(merger.heads)-1; position < end; middle = (position + end) / 2 {
		order := bytes.Compare(key, merger.heads[middle].entry.Key)
		if order == 0 {
			return middle, true
		} else if order < 0 != merger.selection.IsReverse {
			position = middle + 1
		} else {
			end = middle
		}
	}
	return position, false
}
