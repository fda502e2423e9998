package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
)

func init() { registerCommand(newGenesisCommand) }

func newGenesisCommand() *cobra.Command {
	return newCommandGroup("genesis", "Assemble or check the genesis file of a network", newGenesisCreateCommand(), newGenesisShowCommand())
}

func newGenesisCreateCommand() *cobra.Command {
	command := &cobra.Command{Use: "create DESCRIPTOR... --name NAME", Short: "Assemble a genesis file from public descriptors", Args: cobra.MinimumNArgs(1)}
	name, printReport := addRequiredFlag(command, "name", "name of the network"), addReportFlag(command)
	output := command.Flags().String("output", governance.GenesisFileName, "file to create")
	databases := command.Flags().StringSlice("database", []string{"trade"}, "database in which every party may create tables")
	limits := command.Flags().StringSlice("limit", nil, "NAME=VALUE, for a limit that differs from its default")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		descriptors, err := governance.LoadDescriptors(paths...)
		if err != nil {
			return err
		}
		genesis, err := governance.BuildGenesis(*name, descriptors, *databases, *limits)
		if err != nil {
			return err
		}
		if err := governance.CreateDocument(*output, genesis); err != nil {
			return err
		}
		return printReport(governance.SummarizeGenesis(genesis))
	}
	return command
}

func newGenesisShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show FILE", Short: "Print a genesis file's members and fingerprint", Args: cobra.ExactArgs(1)}
	printReport := addReportFlag(command)
	descriptorPaths := command.Flags().StringArray("descriptor", nil, "fail unless the file lists this descriptor's keys and addresses")
	fingerprint := command.Flags().String("expect", "", "fail unless the file has this fingerprint")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		genesis, err := proof.LoadGenesis(paths[0])
		if err != nil {
			return err
		}
		descriptors, err := governance.LoadDescriptors(*descriptorPaths...)
		if err != nil {
			return err
		}
		if actual := genesis.NetworkID().String(); command.Flags().Changed("expect") && actual != *fingerprint {
			return cli.MarkCheckFailed(fmt.Errorf("expected fingerprint %q, actual %q", *fingerprint, actual))
		}
		if err := governance.VerifyEntries(genesis, descriptors); err != nil {
			return cli.MarkCheckFailed(err)
		}
		return printReport(governance.SummarizeGenesis(genesis))
	}
	return command
}
