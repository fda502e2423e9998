package sqlclient

import "strings"

// Splitter divides SQL text into statements at the semicolons outside quotes and comments.
// It removes line comments and keeps block comments, which may be executable.
type Splitter struct {
	pending strings.Builder
	// closing ends the open quotation or block comment; it is empty outside of them.
	closing string
}

// AddLine takes one line, including its line ending, and returns the statements that it completes.
func (s *Splitter) AddLine(line string) []string {
	var statements []string
	for len(line) > 0 {
		size := 1
		switch {
		case s.closing != "" && strings.HasPrefix(line, s.closing):
			size, s.closing = len(s.closing), ""
		case (s.closing == "'" || s.closing == `"`) && line[0] == '\\':
			size = min(2, len(line))
		case s.closing != "":
		case line[0] == '\'' || line[0] == '"' || line[0] == '`':
			s.closing = line[:1]
		case strings.HasPrefix(line, "/*"):
			size, s.closing = 2, "*/"
		case line[0] == '#' || strings.HasPrefix(line, "--") && (len(line) == 2 || line[2] <= ' '):
			line = "\n"
		case line[0] == ';':
			statements = append(statements, s.Flush()...)
			line = line[1:]
			continue
		}
		s.pending.WriteString(line[:size])
		line = line[size:]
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
	s.closing = ""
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
