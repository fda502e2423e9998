package sqlshell

import (
	"errors"
	"fmt"
	"io"

	"golang.org/x/term"
)

// maxLineBytes is below the lengths at which term.Terminal and Linux's canonical mode drop characters.
const maxLineBytes = 4000

// newTerminal returns a line editor that keeps tabs.
func newTerminal(input io.Reader, output io.Writer) *term.Terminal {
	terminal := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{input, output}, "")
	terminal.AutoCompleteCallback = func(line string, position int, key rune) (string, int, bool) {
		if key != '\t' || len(line) > maxLineBytes {
			return "", 0, false
		}
		return line[:position] + "\t" + line[position:], position + 1, true
	}
	return terminal
}

// lineFilter rejects a possibly truncated line and the rest of the pasted text.
type lineFilter struct{ isDiscarding bool }

func (filter *lineFilter) checkLine(line string) error {
	if !filter.isDiscarding && len(line) <= maxLineBytes {
		return nil
	}
	if filter.isDiscarding = line != `\c`; !filter.isDiscarding {
		return errors.New("the statement was discarded")
	}
	return fmt.Errorf(`a line exceeded %d bytes, so input is discarded until \c; redirect long statements from a file`, maxLineBytes)
}
