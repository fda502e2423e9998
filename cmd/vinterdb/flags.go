package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
)

func addRequiredFlag(command *cobra.Command, name, usage string) *string {
	value := command.Flags().String(name, "", usage)
	cobra.CheckErr(command.MarkFlagRequired(name))
	return value
}

// setConfiguredAction adds --config with usage, and makes command call run with that file's content.
func setConfiguredAction(command *cobra.Command, usage string, run func(config nodeconfig.Config, arguments []string) error) *cobra.Command {
	configPath := addRequiredFlag(command, "config", usage)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		config, err := nodeconfig.Load(*configPath)
		if err != nil {
			return err
		}
		return run(config, arguments)
	}
	return command
}

// addReportFlag adds --json and returns the function that prints a report as text or as JSON.
func addReportFlag(command *cobra.Command) (printReport func(fmt.Stringer) error) {
	useJSON := cli.AddJSONFlag(command)
	return func(report fmt.Stringer) error {
		if *useJSON {
			return cli.WriteJSON(command.OutOrStdout(), report)
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), report)
		return err
	}
}

// newCommandGroup returns a command that only has subcommands. An unknown one is a usage error.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	group.AddCommand(subcommands...)
	return group
}
