// Command vinterdb-verify does what `vinterdb-audit verify` does. It links only the standard library and
// the proof packages, so that an auditor can read all the code that the result depends on.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"

	"github.com/vinterhall/vinterdb/internal/base/cli/output"
	"github.com/vinterhall/vinterdb/internal/base/release"
	"github.com/vinterhall/vinterdb/internal/tool/verifycommand"
	"github.com/vinterhall/vinterdb/proof/offline"
)

const commandName = "vinterdb-verify"

func main() {
	exitCode, err := runCommand(context.Background(), os.Args[1:], os.Stdout, os.Stderr)
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", commandName, err)
	}
	os.Exit(exitCode)
}

func runCommand(ctx context.Context, arguments []string, stdout, stderr io.Writer) (exitCode int, _ error) {
	var options verifycommand.Options
	var requirements verifycommand.Requirements
	flags := flag.NewFlagSet(commandName, flag.ContinueOnError)
	flags.SetOutput(io.Discard)
	options.AddFlags(flags)
	requirements.AddFlags(flags)
	printsVersion := flags.Bool("version", false, "print the release, commit and supported format versions")

	paths, err := parseArguments(flags, arguments)
	switch {
	case errors.Is(err, flag.ErrHelp):
		fmt.Fprintf(stdout, "Usage: %s --genesis FILE [flags] PATH\n\n%s\n\n", commandName, verifycommand.Description)
		flags.SetOutput(stdout)
		flags.PrintDefaults()
		return output.ExitSuccess, nil
	case err != nil:
		return output.ExitError, fmt.Errorf("%w (see `%s --help`)", err, commandName)
	case *printsVersion:
		fmt.Fprintln(stdout, commandName, "version", release.Describe())
		return output.ExitSuccess, nil
	case len(paths) != 1:
		return output.ExitError, fmt.Errorf("expected 1 PATH, actual %d (see `%s --help`)", len(paths), commandName)
	}

	_, trust, err := options.LoadTrust()
	if err != nil {
		return output.ExitError, err
	}
	report, err := requirements.VerifyPath(ctx, trust, paths[0], output.NewProgress(stderr).Printf)
	if err == nil {
		err = options.WriteReport(stdout, report)
	}
	switch {
	case offline.IsVerificationFailure(err):
		return output.ExitCheckFailed, err
	case err != nil:
		return output.ExitError, err
	}
	return output.ExitSuccess, nil
}

// parseArguments returns the positional arguments. Unlike flags.Parse, it also accepts flags after them.
func parseArguments(flags *flag.FlagSet, arguments []string) (paths []string, _ error) {
	for {
		if err := flags.Parse(arguments); err != nil || flags.NArg() == 0 {
			return paths, err
		}
		paths, arguments = append(paths, flags.Arg(0)), flags.Args()[1:]
	}
}
