// Package sqlshell is the SQL shell behind `vinterdb sql`.
package sqlshell

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"github.com/go-sql-driver/mysql"
	"golang.org/x/term"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/proof/display"
)

var (
	writePattern     = regexp.MustCompile(`(?i)^(insert|update|delete|replace|load)\b`)
	localLoadPattern = regexp.MustCompile(`(?is)^(/\*.*?\*/\s*)*load\s+data\s+(\w+\s+)?local\b`)
	// The driver returns either rows or an affected-row count, and must be told which beforehand.
	commitResultPattern = regexp.MustCompile(`(?is)^set\b.*\bledger_commit_result\s*:?=\s*['"]?(\w+)`)
	exitPattern         = regexp.MustCompile(`(?i)^\s*(exit|quit|\\q)\s*;?\s*$`)
)

// A script can come from another party, and must not be able to publish a local file such as a key.
var errLocalFile = errors.New("this shell sends no local file for LOAD DATA LOCAL; use `vinterdb import` or `mariadb --local-infile`")

// Shell runs statements on one connection. Rows go to its output; everything else goes to its
// message stream, so that redirecting the output captures exactly the rows.
type Shell struct {
	conn             *sqlclient.Conn
	format           Format
	output, messages io.Writer
	writesReturnRows bool
	// keepsRowCount says that SHOW WARNINGS leaves ROW_COUNT() unchanged.
	keepsRowCount bool
	// sendsLocalFiles is the DSN's parameter allowAllFiles.
	sendsLocalFiles bool
}

// Open connects to dsn. When ctx ends, the statement in progress fails.
func Open(ctx context.Context, dsn string, format Format, output, messages io.Writer) (*Shell, error) {
	if format != FormatTable && format != FormatTSV && format != FormatJSON {
		return nil, fmt.Errorf("format=%q, expected %s, %s or %s", format, FormatTable, FormatTSV, FormatJSON)
	}
	conn, err := sqlclient.Dial(ctx, dsn, sqlclient.Options{CloseWithContext: true})
	if err != nil {
		return nil, err
	}
	config, _ := mysql.ParseDSN(dsn) // Dial has parsed it.
	// Earlier releases reject the variable.
	_, err = conn.Exec("SET ledger_warnings_keep_row_count = 1")
	if err != nil && sqlclient.GetErrorNumber(err) == 0 {
		conn.Close()
		return nil, err
	}
	return &Shell{conn: conn, format: format, output: output, messages: messages, keepsRowCount: err == nil, sendsLocalFiles: config.AllowAllFiles}, nil
}

// Close closes the connection, which rolls back an open transaction.
func (s *Shell) Close() { s.conn.Close() }

// RunScript runs the statements of input and stops at the first error.
func (s *Shell) RunScript(ctx context.Context, input io.Reader) error {
	var splitter sqlclient.Splitter
	reader := bufio.NewReader(input)
	for lineNumber := 1; ctx.Err() == nil; lineNumber++ {
		line, err := reader.ReadString('\n')
		isLastLine := errors.Is(err, io.EOF)
		if err != nil && !isLastLine {
			return err
		}
		if lineNumber == 1 {
			line = strings.TrimPrefix(line, "\ufeff")
		}
		statements := splitter.AddLine(line)
		if isLastLine {
			statements = append(statements, splitter.Flush()...)
		}
		if err := s.runStatements(statements); err != nil {
			return fmt.Errorf("line %d: %s", lineNumber, display.EscapeText(err.Error()))
		}
		if isLastLine {
			return nil
		}
	}
	return ctx.Err()
}

// RunInteractive reads statements from a terminal, with line editing and history, until the user
// exits or the connection is lost.
func (s *Shell) RunInteractive(ctx context.Context, input *os.File) error {
	fmt.Fprintln(s.messages, `End each statement with ";". Type "exit" or press Ctrl-D to leave.`)
	terminal := newTerminal(input, s.messages)
	var filter lineFilter
	var splitter sqlclient.Splitter
	for ctx.Err() == nil {
		terminal.SetPrompt("vinterdb> ")
		if splitter.IsPending() {
			terminal.SetPrompt("       -> ")
		}
		line, err := readTerminalLine(ctx, terminal, int(input.Fd()))
		if errors.Is(err, io.EOF) || !splitter.IsPending() && exitPattern.MatchString(line) {
			return nil
		} else if err != nil {
			return err
		}
		if err := filter.checkLine(line); err != nil {
			splitter = sqlclient.Splitter{}
			fmt.Fprintln(s.messages, err)
			continue
		}
		if err := s.runStatements(splitter.AddLine(line + "\n")); err != nil {
			if sqlclient.ClassifyError(err) == sqlclient.ConnectionLost {
				return err
			}
			fmt.Fprintln(s.messages, display.EscapeText(err.Error()))
		}
	}
	return ctx.Err()
}

func readTerminalLine(ctx context.Context, terminal *term.Terminal, descriptor int) (string, error) {
	state, err := term.MakeRaw(descriptor)
	if err != nil {
		return "", err
	}
	defer func() { _ = term.Restore(descriptor, state) }()
	if width, height, err := term.GetSize(descriptor); err == nil && width > 0 {
		_ = terminal.SetSize(width, height) // A failed write also fails ReadLine.
	}
	var line string
	done := make(chan error, 1)
	go func() {
		var err error
		line, err = terminal.ReadLine()
		done <- err
	}()
	select {
	case err := <-done:
		return line, err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

func (s *Shell) runStatements(statements []string) error {
	for _, statement := range statements {
		if err := s.runStatement(statement); err != nil {
			if sqlclient.GetErrorNumber(err) != 0 {
				_ = s.printWarnings() // A warning says whether the node was stale. The statement's error takes precedence.
			}
			return err
		}
	}
	return nil
}

func (s *Shell) runStatement(statement string) error {
	if !s.sendsLocalFiles && localLoadPattern.MatchString(statement) { // The driver would load an empty file and then close the connection.
		return errLocalFile
	}
	if writePattern.MatchString(statement) && !s.writesReturnRows {
		affectedRows, err := s.conn.Exec(statement)
		if err == nil {
			s.printSummary("OK, " + formatRowCount(affectedRows) + " affected")
			s.printWarningsOfWrite()
		}
		return err
	}
	rows, err := s.conn.OpenRows(statement)
	if err != nil {
		return err
	}
	if len(rows.Columns()) == 0 {
		if match := commitResultPattern.FindStringSubmatch(statement); match != nil {
			s.writesReturnRows = strings.EqualFold(match[1], "receipt")
		}
		s.printSummary("OK")
		if err = rows.Close(); err == nil {
			s.printWarningsOfWrite()
		}
		return err
	}
	rowCount, err := writeRows(s.output, s.format, rows)
	if err := errors.Join(err, rows.Close()); err != nil {
		return err
	}
	s.printSummary(formatRowCount(rowCount))
	return s.printWarnings() // A stale read is reported as a warning.
}

// printWarningsOfWrite follows a statement without a result set. That has taken effect, so a failure here is not its error.
func (s *Shell) printWarningsOfWrite() {
	if !s.keepsRowCount {
		return
	} else if err := s.printWarnings(); err != nil {
		fmt.Fprintln(s.messages, "The statement succeeded, but its warnings are unknown:", display.EscapeText(err.Error()))
	}
}

// printWarnings always asks the server, because the driver hides the warning count.
func (s *Shell) printWarnings() error {
	_, err := s.conn.Query("SHOW WARNINGS", func(row *sqlclient.Row) {
		if row.Text(0) != "Error" {
			fmt.Fprintln(s.messages, display.EscapeText(fmt.Sprintf("%s %s: %s", row.Text(0), row.Text(1), row.Text(2))))
		}
	})
	return err
}

func (s *Shell) printSummary(summary string) {
	if s.format == FormatTable {
		fmt.Fprintln(s.messages, summary)
	}
}

func formatRowCount(rowCount int64) string {
	if rowCount == 1 {
		return "1 row"
	}
	return fmt.Sprintf("%d rows", rowCount)
}
