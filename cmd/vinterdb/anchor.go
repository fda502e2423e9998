package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
)

func init() { registerCommand(newAnchorCommand) }

func newAnchorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "anchor FILE... --config FILE --admin-key FILE",
		Short: "Choose the branch of the ledger that your party's nodes follow",
		Long: "Choose the branch of the ledger that your party's nodes follow. Run it on the machine of one of them.\n" +
			"FILE is an approved recovery, in one or more copies, or what `vinterdb proposal history --json` printed\n" +
			"at a node that you trust. The nodes save and remove each batch that the chosen branch lacks.",
		Args: cobra.MinimumNArgs(1),
	}
	adminKeyPath, printReport := addRequiredFlag(command, "admin-key", adminKeyUsage), addReportFlag(command)
	abandonedTexts := command.Flags().StringArray("abandon", nil, "ID of a countersigned branch, or hash of a recorded proposal, that the chosen branch lacks")
	return setConfiguredAction(command, "configuration file of one of your replica nodes or verifiers", func(config nodeconfig.Config, paths []string) error {
		abandoned := make([]proof.Hash, len(*abandonedTexts))
		for index, text := range *abandonedTexts {
			if err := abandoned[index].UnmarshalText([]byte(text)); err != nil {
				return fmt.Errorf("--abandon=%q: %w", text, err)
			}
		}
		adminKey, err := secretfile.LoadKey(*adminKeyPath)
		if err != nil {
			return err
		}
		target, err := governance.LoadAnchorTarget(config.GenesisFile, paths...)
		if err != nil {
			return err
		}
		report, err := governance.PartyAdmin{Config: config, AdminKey: adminKey}.InstallAnchor(command.Context(), target, abandoned)
		if err != nil {
			return err
		}
		return printReport(report)
	})
}
