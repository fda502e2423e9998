// Package cli holds what the vinterdb and vinterdb-audit commands share: exit codes,
// signal handling, JSON output and progress reports.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli/output"
	"github.com/vinterhall/vinterdb/internal/base/release"
)

// Exit codes of every command.
const (
	ExitSuccess     = output.ExitSuccess
	ExitCheckFailed = output.ExitCheckFailed
	ExitError       = output.ExitError
)

type checkError struct{ error }

func (e checkError) Unwrap() error { return e.error }

// MarkCheckFailed marks err as the negative result of a check that ran to completion,
// which selects ExitCheckFailed. It returns nil if err is nil.
func MarkCheckFailed(err error) error {
	if err == nil {
		return nil
	}
	return checkError{err}
}

// Main runs root with the arguments of the process and exits. The first SIGINT or SIGTERM
// cancels the command's context; a second one ends the process at once.
func Main(root *cobra.Command) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	root.AddCommand(&cobra.Command{
		Use: "version", Short: "Print the release, commit and supported format versions", Args: cobra.NoArgs,
		Run: func(*cobra.Command, []string) { fmt.Fprintln(root.OutOrStdout(), root.Name(), "version", root.Version) },
	})
	os.Exit(Execute(ctx, root, os.Args[1:]))
}

// Execute runs root with arguments, prints any error to its error stream, and returns the exit code.
func Execute(ctx context.Context, root *cobra.Command, arguments []string) int {
	root.Version = release.Describe()
	root.SilenceErrors = true
	root.SilenceUsage = true
	// A nil slice would make cobra read os.Args.
	root.SetArgs(append([]string{}, arguments...))
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see `%s --help`)", err, command.CommandPath())
	})
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return ExitSuccess
	}
	fmt.Fprintf(root.ErrOrStderr(), "%s: %v\n", command.CommandPath(), err)
	if errors.As(err, new(checkError)) {
		return ExitCheckFailed
	}
	return ExitError
}

// AddJSONFlag adds the --json flag of a reporting command and returns its value.
func AddJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print the result as JSON")
}

// WriteJSON writes value as indented JSON, followed by a newline.
func WriteJSON(writer io.Writer, value any) error { return output.WriteJSON(writer, value) }

// Progress prints rate-limited progress lines.
type Progress = output.Progress

// NewProgress returns a progress reporter that writes to writer, normally standard error.
func NewProgress(writer io.Writer) *Progress { return output.NewProgress(writer) }
