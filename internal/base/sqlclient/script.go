package sqlclient

import (
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/sqllexer"
)

// Splitter divides SQL text into statements at the semicolons outside quotes and comments.
// It removes line comments and keeps block comments, which may be executable.
type Splitter struct {
	pending strings.Builder
	// opening started the quotation or block comment that the last line left open, and is otherwise empty.
	opening string
}

// AddLine takes one line, including its line ending, and returns the statements that it completes.
func (s *Splitter) AddLine(line string) []string {
	var statements []string
	// The lexer continues the open lexeme from a copy of its opening, which pending has already.
	text, copiedLength := s.opening+line, len(s.opening)
	for ; text != ""; copiedLength = 0 {
		lexeme := sqllexer.ReadLexeme(text, false)
		switch s.opening = ""; {
		case text[0] == ';':
			statements = append(statements, s.Flush()...)
		case lexeme.Kind != sqllexer.LineComment:
			s.pending.WriteString(text[copiedLength:lexeme.Length])
		}
		if lexeme.IsUnterminated && lexeme.Kind == sqllexer.BlockComment {
			s.opening = "/*"
		} else if lexeme.IsUnterminated {
			s.opening = text[:1]
		}
		text = text[lexeme.Length:]
	}
	return statements
}

// IsPending reports whether an incomplete statement is buffered.
func (s *Splitter) IsPending() bool {
	return strings.TrimSpace(s.pending.String()) != ""
}

// Flush returns the incomplete statement, if any, and resets the Splitter.
func (s *Splitter) Flush() []string {
	statement := strings.TrimSpace(s.pending.String())
	s.pending.Reset()
	s.opening = ""
	if statement == "" {
		return nil
	}
	return []string{statement}
}

// SplitScript returns the statements of script.
func SplitScript(script string) []string {
	var splitter Splitter
	var statements []string
	for line := range strings.Lines(script) {
		statements = append(statements, splitter.AddLine(line)...)
	}
	return append(statements, splitter.Flush()...)
}
