package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/party/backup"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

func init() {
	registerCommand(newBackupCommand)
	registerCommand(newRestoreCommand)
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup --genesis FILE DIRECTORY",
		Short: "Create or extend a verified backup from a running replica node",
		Long: "Copy the ledger and the state of a running replica node, checking both against the genesis file.\n" +
			"If DIRECTORY holds a backup, only the new heights are copied. Keys and configuration are not included.",
	}
	genesisPath := command.PersistentFlags().String("genesis", "", "the network's genesis file")
	cobra.CheckErr(command.MarkPersistentFlagRequired("genesis"))
	loadGenesis := func() (*proof.Genesis, error) { return proof.LoadGenesis(*genesisPath) }
	resolveClients := addAPIFlags(command, proof.RoleReplica)
	setCopyAction(command, "Backed up", loadGenesis, func(copier backup.Copier, directory string) (backup.Summary, error) {
		clients, err := resolveClients()
		if err != nil {
			return backup.Summary{}, err
		}
		return copier.CreateBackup(command.Context(), clients[0], directory)
	})

	verify := &cobra.Command{Use: "verify --genesis FILE DIRECTORY", Short: "Check a backup offline, by restoring it under $TMPDIR"}
	setCopyAction(verify, "Verified", loadGenesis, func(copier backup.Copier, directory string) (backup.Summary, error) {
		return copier.VerifyBackup(verify.Context(), directory)
	})
	command.AddCommand(verify)
	return command
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{Use: "restore --config FILE DIRECTORY", Short: "Fill the empty data directory of a stopped node from a backup"}
	configPath := command.Flags().String("config", "", "the node's TOML configuration file")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	var config nodeconfig.Config
	var identity nodeconfig.Identity
	setCopyAction(command, "Restored", func() (_ *proof.Genesis, err error) {
		if config, err = nodeconfig.Load(*configPath); err == nil {
			identity, err = nodeconfig.LoadIdentity(config)
		}
		return identity.Genesis, err
	}, func(copier backup.Copier, directory string) (backup.Summary, error) {
		copier.MaxLocalBytes = config.Storage.MaxLocalMiB << 20
		return copier.RestoreBackup(command.Context(), directory, config.DataDirectory, identity.Self.Role)
	})
	return command
}

// setCopyAction makes command run one copy and print its summary. Damaged or forged data exits with 1.
func setCopyAction(
	command *cobra.Command, verb string, loadGenesis func() (*proof.Genesis, error), runCopy func(backup.Copier, string) (backup.Summary, error),
) {
	useJSON := cli.AddJSONFlag(command)
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		genesis, err := loadGenesis()
		if err != nil {
			return err
		}
		summary, err := runCopy(backup.Copier{Genesis: genesis, ReportProgress: cli.NewProgress(command.ErrOrStderr()).Printf}, arguments[0])
		checkFailures := []error{proof.ErrInvalid, canon.ErrMalformed, durable.ErrCorrupt, state.ErrCorrupt, state.ErrUnauthentic}
		switch {
		case slices.ContainsFunc(checkFailures, func(failure error) bool { return errors.Is(err, failure) }):
			return cli.MarkCheckFailed(err)
		case err != nil:
			return err
		case *useJSON:
			return cli.WriteJSON(command.OutOrStdout(), summary)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s the ledger up to height %d (%s) and the state up to height %d.\n",
			verb, summary.LedgerHeight, summary.Time, summary.StateHeight)
		return err
	}
}
