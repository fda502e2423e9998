package execute

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// span is the range [lower, upper) of the entries of an index.
type span struct {
	lower, upper []byte
	// isUnique says that lower is a whole unique key, so that the span has at most one row.
	isUnique bool
}

const spanSize = 7 * wordSize

// spanBuilder evaluates index paths.
type spanBuilder struct {
	ctx    *scalar.Context
	schema *table.Schema
	spans  []span
	// isInexact says that a span can have rows that its path does not select.
	isInexact bool

	path *plan.IndexPath
	// values has the values of each list of the path's prefix in turn, and listEnds the end of each list.
	values   []table.Value
	listEnds []int
	// key is scratch space, and content holds the bytes of spans.
	key, content []byte
}

func (builder *spanBuilder) reset() {
	builder.spans, builder.content, builder.isInexact = truncateSlice(builder.spans, spanSize), truncateSlice(builder.content, 1), false
}

// evaluateList appends the values of one list.
func (builder *spanBuilder) evaluateList(list *plan.ValueList) {
	builder.values = slices.Grow(builder.values, len(list.Values))
	for _, value := range list.Values {
		builder.values = append(builder.values, value.EvaluateRetained(builder.ctx))
	}
}

// addPath adds the spans of path. runSource must call evaluateList for each row of a list's source.
func (builder *spanBuilder) addPath(path *plan.IndexPath, runSource func(*plan.ValueList) error) (err error) {
	builder.path, builder.listEnds = path, builder.listEnds[:0]
	for index := 0; index < len(path.Prefix) && err == nil; index++ {
		if list := &path.Prefix[index]; list.Source != nil {
			err = runSource(list)
		} else {
			builder.evaluateList(list)
		}
		builder.listEnds = append(builder.listEnds, len(builder.values))
	}
	if err == nil {
		const typicalKeyLength = 64
		builder.key = slices.Grow(builder.key, typicalKeyLength)
		builder.addCombinations(builder.key, 0, 0)
		err = builder.ctx.Err()
	}
	clear(builder.values)
	builder.values = truncateSlice(builder.values, valueSize)
	return err
}

// addCombinations extends prefix by each value of the list at position, whose values begin at start.
func (builder *spanBuilder) addCombinations(prefix []byte, position, start int) {
	path := builder.path
	if position == len(path.Prefix) {
		builder.addRange(prefix)
		return
	}
	end := builder.listEnds[position]
	builder.spans = slices.Grow(builder.spans, end-start)
	for index, value := range builder.values[start:end] {
		if index >= cancellationInterval && builder.ctx.CheckCanceled() {
			return
		} else if value.IsNull() && !path.Prefix[position].MatchesNull {
			continue
		}
		low, high, isExact := scalar.FindKeyBounds(builder.getType(position), value)
		if isExact {
			builder.addCombinations(builder.appendValue(prefix, position, low), position+1, end)
			continue
		}
		lower := builder.storeKey(builder.appendValue(prefix, position, low))
		builder.addSpan(span{lower: lower, upper: builder.storeKey(table.AppendPrefixEnd(builder.appendValue(prefix, position, high)))}, false)
	}
}

func (builder *spanBuilder) addRange(prefix []byte) {
	path, position := builder.path, len(builder.path.Prefix)
	if !path.HasRange() {
		upper := builder.storeKey(table.AppendPrefixEnd(prefix))
		builder.spans = append(builder.spans, span{lower: slices.Clip(upper[:len(prefix)]), upper: upper, isUnique: path.HasUniqueLookups()})
	} else if path.Like == nil {
		lower, isLowerExact := builder.computeNarrowestBound(prefix, path.Lower, false)
		upper, isUpperExact := builder.computeNarrowestBound(prefix, path.Upper, true)
		if lower != nil {
			builder.addSpan(span{lower: lower, upper: upper}, isLowerExact && isUpperExact)
		}
	} else if pattern := path.Like.Args[1].Evaluate(builder.ctx); !pattern.IsNull() {
		// Without its terminator, the key of the pattern's prefix starts the key of every match.
		text := scalar.FindLikePrefix(pattern.Text())
		if end := strings.IndexRune(text, utf8.RuneError); end >= 0 && builder.getType(position).IsCharacterString() {
			text = text[:end] // A binary pattern can end inside a character.
		}
		key := builder.appendValue(prefix, position, table.NewString(text))
		lower := builder.storeKey(key[:len(key)-1])
		builder.addSpan(span{lower: lower, upper: builder.storeKey(incrementKey(key[:len(key)-1]))}, false)
	}
}

// incrementKey turns key, which has a byte below 0xff, into the least byte string above all that start with it.
func incrementKey(key []byte) []byte {
	for key[len(key)-1] == math.MaxUint8 {
		key = key[:len(key)-1]
	}
	key[len(key)-1]++
	return key
}

// computeNarrowestBound is computeBound with the alternatives. isExact concerns only the bound itself.
func (builder *spanBuilder) computeNarrowestBound(prefix []byte, bound plan.Bound, isUpper bool) (key []byte, isExact bool) {
	key, isExact = builder.computeBound(prefix, bound, isUpper)
	for index := 0; index < len(bound.Alternatives) && key != nil; index++ {
		if other, _ := builder.computeBound(prefix, bound.Alternatives[index], isUpper); other == nil || (bytes.Compare(other, key) < 0) == isUpper {
			key = other
		}
	}
	return key, isExact
}

// computeBound returns nil if the bound's value is NULL.
func (builder *spanBuilder) computeBound(prefix []byte, bound plan.Bound, isUpper bool) (key []byte, isExact bool) {
	switch {
	case bound.Value == nil && isUpper:
		return builder.storeKey(table.AppendPrefixEnd(prefix)), true
	case bound.Value == nil:
		return builder.storeKey(table.AppendNotNullStart(prefix)), true
	}
	value, position := bound.Value.Evaluate(builder.ctx), len(builder.path.Prefix)
	if value.IsNull() {
		return nil, true
	}
	value, high, isExact := scalar.FindKeyBounds(builder.getType(position), value)
	if isUpper {
		value = high
	}
	key = builder.appendValue(prefix, position, value)
	if isInclusive := bound.IsInclusive || !isExact || builder.path.IsTruncated(position); isInclusive == isUpper {
		key = table.AppendPrefixEnd(key)
	}
	return builder.storeKey(key), isExact
}

func (builder *spanBuilder) getType(position int) *table.Type {
	return &builder.schema.Columns[builder.path.Ordinals[position]].Type
}

func (builder *spanBuilder) appendValue(key []byte, position int, value table.Value) []byte {
	if builder.path.IsTruncated(position) {
		builder.isInexact = true
		return builder.schema.AppendIndexKeyValue(key, builder.path.Index, position, value)
	}
	return builder.getType(position).AppendKeyValue(key, value)
}

// storeKey returns a copy of key that is valid until reset.
func (builder *spanBuilder) storeKey(key []byte) []byte {
	start := len(builder.content)
	builder.content = append(builder.content, key...)
	return slices.Clip(builder.content[start:])
}

func (builder *spanBuilder) addSpan(added span, isExact bool) {
	if bytes.Compare(added.lower, added.upper) < 0 {
		builder.spans, builder.isInexact = append(builder.spans, added), builder.isInexact || !isExact
	}
}

// mergeSpans makes the spans ascending and disjoint.
func (builder *spanBuilder) mergeSpans() {
	if len(builder.spans) < 2 {
		return
	}
	slices.SortFunc(builder.spans, func(left, right span) int { return bytes.Compare(left.lower, right.lower) })
	merged := builder.spans[:1]
	for _, next := range builder.spans[1:] {
		last := &merged[len(merged)-1]
		if bytes.Compare(next.lower, last.upper) >= 0 {
			merged = append(merged, next)
			continue
		}
		last.isUnique = last.isUnique && next.isUnique && bytes.Equal(last.lower, next.lower)
		if bytes.Compare(next.upper, last.upper) > 0 {
			last.upper = next.upper
		}
	}
	builder.spans = merged
}

// ErrInexactKey says that a value does not identify one key, as a DOUBLE beyond 2^53 does not for a BIGINT.
var ErrInexactKey = errors.New("a value does not identify one key")

var spanBuilders = sync.Pool{New: func() any { return new(spanBuilder) }}

// VisitKeys calls visit with each distinct key that path looks up, in ascending order. It reads no rows. The path must have
// unique lookups and no subquery. visit must not retain the key. An error other than that of visit precedes all calls.
func VisitKeys(ctx *scalar.Context, schema *table.Schema, path *plan.IndexPath, visit func(key []byte) error) error {
	builder := spanBuilders.Get().(*spanBuilder)
	builder.ctx, builder.schema = ctx, schema
	err := builder.addPath(path, nil)
	if err == nil && builder.isInexact {
		err = ErrInexactKey
	}
	builder.mergeSpans()
	for index := 0; index < len(builder.spans) && err == nil; index++ {
		err = visit(builder.spans[index].lower)
	}
	builder.reset()
	builder.ctx = nil
	spanBuilders.Put(builder)
	return err
}
