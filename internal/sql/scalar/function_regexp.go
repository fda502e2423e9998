package scalar

import (
	"io"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

var regexpFunctions = map[string]*function{
	"regexp_like": {signature: "string string [text]", comparesStrings: true, isTotal: true, deriveType: returns(BooleanType), compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		compiled := ctx.compileRegexp(node, args, 2)
		if compiled != nil && compiled.isLongSearch(args[0].Text()) {
			return table.NewBool(compiled.MatchReader(&cancelableReader{ctx, args[0].Text()}))
		}
		return table.NewBool(compiled != nil && compiled.MatchString(args[0].Text()))
	}},
	"regexp_substr":  {signature: "string string [integer] [integer] [text]", comparesStrings: true, deriveType: returnsFirstLength, compute: computeRegexpSubstring},
	"regexp_instr":   {signature: "string string [integer] [integer] [integer] [text]", comparesStrings: true, isTotal: true, deriveType: returns(IntegerType), compute: computeRegexpPosition},
	"regexp_replace": {signature: "string string text [integer] [integer] [text]", comparesStrings: true, deriveType: returnsString(MaxResultSize), compute: computeRegexpReplace},
}

// A search takes at most one step for each byte of the text and instruction of the pattern.
const (
	maxRegexpLength    = 16 << 10
	maxRegexpStepCount = 1 << 27
	// minLongSearchStepCount is the size from which a search can be canceled.
	minLongSearchStepCount = 1 << 22
	// regexpInstructionSize estimates the memory of a compiled pattern and its matcher.
	regexpInstructionSize = 128
)

type compiledRegexp struct {
	*regexp.Regexp
	pattern, flags   string
	instructionCount int
}

// isLongSearch reports whether cancellation is worth losing the faster matchers, which need a string.
func (compiled *compiledRegexp) isLongSearch(text string) bool {
	return compiled.instructionCount*len(text) >= minLongSearchStepCount
}

// cancelableReader reads text until ctx has an error.
type cancelableReader struct {
	ctx  *Context
	text string
}

func (reader *cancelableReader) ReadRune() (character rune, size int, _ error) {
	if reader.text == "" || reader.ctx.CheckCanceled() {
		return 0, 0, io.EOF
	}
	character, size = utf8.DecodeRuneInString(reader.text)
	reader.text = reader.text[size:]
	return character, size, nil
}

// compileRegexp returns nil after an error. It keeps the node's last pattern.
func (ctx *Context) compileRegexp(node *Expr, args []table.Value, flagIndex int) *compiledRegexp {
	entry, pattern, flags := ctx.cache.getEntry(node), args[1].Text(), getOptional(args, flagIndex, null).Text()
	compiled, isCompiled := entry.compiled.(*compiledRegexp)
	if !isCompiled || compiled.pattern != pattern || compiled.flags != flags {
		var err error
		compiled, err = newCompiledRegexp(strings.Clone(pattern), strings.Clone(flags), !node.comparator.Collation.IsByteOrder())
		if err != nil {
			ctx.Fail(err)
			return nil
		} else if !isCompiled {
			ctx.reserveMemory(compiled.instructionCount * regexpInstructionSize)
		}
		entry.compiled = compiled
	}
	if compiled.instructionCount*len(args[0].Text()) > maxRegexpStepCount {
		ctx.Fail(newRegexpLimitError(args[0].Text()))
		return nil
	}
	return compiled
}

func newRegexpLimitError(text string) error {
	return sqlerror.NewError(codeRegexpTimeout, "The regular expression needs too many steps for a text of %d bytes", len(text))
}

func newCompiledRegexp(pattern, flags string, ignoresCase bool) (*compiledRegexp, error) {
	if strings.Trim(flags, "cimnu") != "" {
		return nil, sqlerror.NewError(sqlerror.CodeWrongArguments, "Invalid match type '%.16s' of a regular expression", flags)
	} else if pattern == "" || len(pattern) > maxRegexpLength {
		return nil, sqlerror.NewError(codeRegexpSyntax, "A regular expression has %d bytes, expected 1 to %d", len(pattern), maxRegexpLength)
	}
	if index := strings.LastIndexAny(flags, "ci"); index >= 0 {
		ignoresCase = flags[index] == 'i'
	}
	source := expandClasses(pattern)
	for prefix, isSet := range map[string]bool{"(?i)": ignoresCase, "(?m)": strings.Contains(flags, "m"), "(?s)": strings.Contains(flags, "n")} {
		if isSet {
			source = prefix + source
		}
	}
	tree, err := syntax.Parse(source, syntax.Perl)
	if err != nil {
		return nil, sqlerror.NewError(codeRegexpSyntax, "Invalid or unsupported regular expression: %v", err)
	}
	program, err := syntax.Compile(tree.Simplify())
	if err != nil {
		return nil, err
	}
	compiled, err := regexp.Compile(source)
	return &compiledRegexp{compiled, pattern, flags, len(program.Inst)}, err
}

const wordCharacters = `\pL\pM\p{Nd}\p{Pc}`

// unicodeClasses replaces the classes that are limited to ASCII in Go but not in MySQL, within brackets.
var unicodeClasses = strings.NewReplacer(`\\`, `\\`, `\w`, wordCharacters, "[:alpha:]", `\pL`, "[:alnum:]", `\pL\p{Nd}`, "[:upper:]", `\p{Lu}`, "[:lower:]", `\p{Ll}`)

// escapeOrBrackets matches quoted text, an escaped character or a bracket expression.
var escapeOrBrackets = regexp.MustCompile(`\\Q.*?(?:\\E|$)|\\.|\[\^?\]?(?:\[:\w+:\]|\\.|[^\]\\])*\]`)

func expandClasses(pattern string) string {
	return escapeOrBrackets.ReplaceAllStringFunc(pattern, func(token string) string {
		switch {
		case token == `\w`:
			return "[" + wordCharacters + "]"
		case token == `\W`:
			return "[^" + wordCharacters + "]"
		case token[0] == '[':
			return unicodeClasses.Replace(token)
		}
		return token
	})
}

// findRegexpMatches returns the offsets of the groups of the first count matches, or of all if count is 0, from the
// position in args[positionIndex].
func (ctx *Context) findRegexpMatches(node *Expr, args []table.Value, positionIndex, flagIndex int, count int64) [][]int {
	text, position := args[0].Text(), getOptionalInt(args, positionIndex, 1)
	compiled := ctx.compileRegexp(node, args, flagIndex)
	if compiled == nil || position < 1 || position > countCharacters(text, node.isBinary())+1 {
		ctx.Fail(sqlerror.NewError(codeRegexpIndex, "Index out of bounds in regular expression search"))
		return nil
	}
	// The search for each match can read the whole remaining text.
	maxCount := int64(maxRegexpStepCount/(compiled.instructionCount*(len(text)+1))) + 1
	if count == 0 || count > maxCount {
		count = maxCount + 1
	}
	start := findOffset(text, position-1, node.isBinary())
	var matches [][]int
	if count > 1 && ctx.Cancel != nil && int64(compiled.instructionCount*len(text))*min(count, int64(len(text))) >= minLongSearchStepCount {
		var err error
		searched := strings.Clone(text[start:]) // An abandoned search outlives the buffers of its statement.
		matches, err = notify.ComputeOrAbandon(ctx.Cancel, func() [][]int { return compiled.FindAllStringSubmatchIndex(searched, int(count)) })
		ctx.Fail(err)
	} else if count > 1 || !compiled.isLongSearch(text) {
		matches = compiled.FindAllStringSubmatchIndex(text[start:], int(count))
	} else if offsets := compiled.FindReaderSubmatchIndex(&cancelableReader{ctx, text[start:]}); offsets != nil {
		matches = append(matches, offsets)
	}
	if int64(len(matches)) > maxCount {
		ctx.Fail(newRegexpLimitError(text))
	}
	for _, offsets := range matches {
		for index := range offsets {
			offsets[index] = max(offsets[index], 0) + start
		}
	}
	return matches
}

// findRegexpOccurrence returns nil if there is no such match.
func (ctx *Context) findRegexpOccurrence(node *Expr, args []table.Value, flagIndex int) []int {
	occurrence := max(getOptionalInt(args, 3, 1), 1)
	if matches := ctx.findRegexpMatches(node, args, 2, flagIndex, occurrence); int64(len(matches)) == occurrence {
		return matches[occurrence-1]
	}
	return nil
}

func computeRegexpSubstring(ctx *Context, node *Expr, args []table.Value) table.Value {
	if offsets := ctx.findRegexpOccurrence(node, args, 4); offsets != nil {
		return table.NewString(args[0].Text()[offsets[0]:offsets[1]])
	}
	return null
}

func computeRegexpPosition(ctx *Context, node *Expr, args []table.Value) table.Value {
	side := getOptionalInt(args, 4, 0)
	if side != 0 && side != 1 {
		return ctx.Fail(sqlerror.NewError(sqlerror.CodeWrongArguments, "The return option of REGEXP_INSTR is %d, expected 0 or 1", side))
	} else if offsets := ctx.findRegexpOccurrence(node, args, 5); offsets != nil {
		return table.NewInt(countCharacters(args[0].Text()[:offsets[side]], node.isBinary()) + 1)
	}
	return table.NewInt(0)
}

func computeRegexpReplace(ctx *Context, node *Expr, args []table.Value) table.Value {
	text, occurrence := args[0].Text(), max(getOptionalInt(args, 4, 0), 0)
	var result []byte
	copiedSize := 0
	for index, offsets := range ctx.findRegexpMatches(node, args, 3, 5, occurrence) {
		if int64(index+1) >= occurrence && ctx.err == nil {
			result = ctx.appendReplacement(append(result, text[copiedSize:offsets[0]]...), args[2].Text(), text, offsets)
			copiedSize = offsets[1]
		}
	}
	return table.NewBytes(append(result, text[copiedSize:]...))
}

// appendReplacement expands $0 to $9, and a backslash to the next character.
func (ctx *Context) appendReplacement(result []byte, template, text string, offsets []int) []byte {
	for ; template != "" && ctx.checkResultSize("regexp_replace", len(result)); template = template[1:] {
		if !ctx.countStep() {
			break
		}
		if template[0] != '$' {
			if template[0] == '\\' && len(template) > 1 {
				template = template[1:]
			}
			result = append(result, template[0])
			continue
		} else if len(template) == 1 || int(template[1]-'0') >= min(len(offsets)/2, 10) {
			ctx.Fail(sqlerror.NewError(codeRegexpIndex, "The replacement '%.2s' names no group of the regular expression", template))
			break
		}
		group := offsets[2*(template[1]-'0'):]
		result, template = append(result, text[group[0]:group[1]]...), template[1:]
	}
	return result
}
