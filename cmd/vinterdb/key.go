package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
)

const adminKeyUsage = "file with the party's administration key"

func init() { registerCommand(newKeyCommand) }

func newKeyCommand() *cobra.Command {
	return newCommandGroup("key", "Generate an organization's keys; rotate, revoke, add or move a party's nodes",
		newKeyInitPartyCommand(), newKeyInitLogCommand(), newKeyGenerateCommand(),
		newKeyRotateCommand(), newKeyRevokeCommand(), newKeyAddCommand(), newKeyMoveCommand(), newKeyCertifyCommand(),
		newKeyCertifyClientCommand(), newKeyRotateSecretCommand())
}

type keyReport struct {
	PublicKey       proof.PublicKey  `json:"public_key"`
	PossessionProof *proof.Signature `json:"possession_proof,omitempty"`
}

func (report keyReport) String() string {
	if report.PossessionProof != nil {
		return fmt.Sprintf("%s\n%x", report.PublicKey, report.PossessionProof[:])
	}
	return report.PublicKey.String()
}

// setInitAction makes command create the directory of the organization that its argument names.
func setInitAction(command *cobra.Command, initialize func(directory, name string, deployment governance.Deployment) error) *cobra.Command {
	directory := addRequiredFlag(command, "output", "new directory for the keys, configurations and descriptor")
	var deployment governance.Deployment
	command.Flags().BoolVar(&deployment.UsesTLS, "tls", false, "serve HTTP and SQL on each node's host, with certificates from a new private authority (default loopback only)")
	command.Flags().StringVar(&deployment.DataDirectory, "data-dir", "", "parent of the data directories on the nodes' machines, such as /var/lib/vinterdb (default data, beside the configuration)")
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := initialize(*directory, arguments[0], deployment); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "Share only %s. Put the network's genesis file at %s.\n",
			filepath.Join(*directory, governance.DescriptorFileName), filepath.Join(*directory, governance.GenesisFileName))
		return err
	}
	return command
}

func newKeyInitPartyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init-party NAME --replica HOST:PORT... --verifier HOST:PORT --output DIR",
		Short: "Generate a party's keys, node configurations and public descriptor",
	}
	replicas := command.Flags().StringSlice("replica", nil, "address at which other nodes reach a replica node")
	verifier := addRequiredFlag(command, "verifier", "address at which other nodes reach the verifier")
	return setInitAction(command, func(directory, name string, deployment governance.Deployment) error {
		return governance.InitParty(directory, name, *replicas, *verifier, deployment)
	})
}

func newKeyInitLogCommand() *cobra.Command {
	command := &cobra.Command{Use: "init-log NAME --address HOST:PORT --output DIR", Short: "Generate a log node's key, configuration and public descriptor"}
	address := addRequiredFlag(command, "address", "address at which other nodes reach the log node")
	return setInitAction(command, func(directory, name string, deployment governance.Deployment) error {
		return governance.InitLogNode(directory, name, *address, deployment)
	})
}

func newKeyGenerateCommand() *cobra.Command {
	command := &cobra.Command{Use: "generate FILE", Short: "Write a new private key and print its public key", Args: cobra.ExactArgs(1)}
	partyName := command.Flags().String("party", "", "name of the party that will add a node with this key; a second line then has the possession proof")
	printReport := addReportFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		key, err := secretfile.GenerateKey(arguments[0])
		if err != nil {
			return err
		}
		report := keyReport{PublicKey: proof.GetPublicKey(key)}
		if *partyName != "" {
			report.PossessionProof = new(proof.ProvePossession(key, *partyName))
		}
		return printReport(report)
	}
	return command
}

// setAdminAction makes command print the result of run for the party that its flags name.
func setAdminAction(command *cobra.Command, configUsage string, run func(governance.PartyAdmin, []string) (fmt.Stringer, error)) *cobra.Command {
	adminKeyPath, printReport := addRequiredFlag(command, "admin-key", adminKeyUsage), addReportFlag(command)
	return setConfiguredAction(command, configUsage, func(config nodeconfig.Config, arguments []string) error {
		adminKey, err := secretfile.LoadKey(*adminKeyPath)
		if err != nil {
			return err
		}
		report, err := run(governance.PartyAdmin{Config: config, AdminKey: adminKey}, arguments)
		if err != nil {
			return err
		}
		return printReport(report)
	})
}

func newKeyRotateCommand() *cobra.Command {
	command := &cobra.Command{Use: "rotate --config FILE --admin-key FILE", Short: "Give a running replica node or verifier a new key", Args: cobra.NoArgs}
	return setAdminAction(command, "configuration file of the node", func(admin governance.PartyAdmin, _ []string) (fmt.Stringer, error) {
		publicKey, err := admin.RotateKey(command.Context())
		return keyReport{PublicKey: publicKey}, err
	})
}

func newKeyRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke NODE --config FILE --admin-key FILE", Short: "Remove one of the party's nodes and its key", Args: cobra.ExactArgs(1)}
	return setAdminAction(command, "configuration file of another running node", func(admin governance.PartyAdmin, arguments []string) (fmt.Stringer, error) {
		height, err := admin.RevokeNode(command.Context(), arguments[0])
		return changeReport{height}, err
	})
}

// nodeChangeReport is a changeReport with the operator's next step.
type nodeChangeReport struct {
	changeReport
	nextStep string
}

func (report nodeChangeReport) String() string {
	return report.changeReport.String() + "\n" + report.nextStep
}

func newKeyAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NODE --role ROLE --address HOST:PORT --output DIR --config FILE --admin-key FILE",
		Short: "Add a node to the party, and write the files with which it starts",
		Args:  cobra.ExactArgs(1),
	}
	var addition governance.NodeAddition
	role, address := addRequiredFlag(command, "role", "replica or verifier"), addRequiredFlag(command, "address", "address at which other nodes reach the node")
	flags := command.Flags()
	flags.StringVar(&addition.OutputDirectory, "output", "", "directory for the node's key, configuration, membership file, secrets and certificate")
	flags.StringVar(&addition.AuthorityDirectory, "ca-directory", "", "directory of ca.crt and ca.key, for a party with TLS (default that of --admin-key)")
	flags.BoolVar(&addition.IsReadOnly, "read-only", false, "configure a replica node for reports, which refuses writes and delays no commit")
	publicKey := flags.String("public-key", "", "first line of 'vinterdb key generate --party', for a key that stays on the node's machine (default a new key)")
	proofText := flags.String("possession-proof", "", "its second line, required from format version 4")
	return setAdminAction(command, runningNodeUsage, func(admin governance.PartyAdmin, arguments []string) (fmt.Stringer, error) {
		addition.Node = governance.NodeDescriptor{Name: arguments[0], Role: proof.Role(*role), Address: *address}
		addition.AuthorityDirectory = cmp.Or(addition.AuthorityDirectory, filepath.Dir(flags.Lookup("admin-key").Value.String()))
		if err := addition.Node.PublicKey.UnmarshalText([]byte(*publicKey)); err != nil && *publicKey != "" {
			return nil, fmt.Errorf("--public-key: %w", err)
		}
		if *proofText != "" {
			addition.PossessionProof = new(proof.Signature)
			if err := addition.PossessionProof.UnmarshalText([]byte(*proofText)); err != nil {
				return nil, fmt.Errorf("--possession-proof: %w", err)
			}
		}
		height, err := admin.AddNode(command.Context(), addition)
		nextStep := fmt.Sprintf("Copy %s to the node's machine, and run there: vinterdb %s --config %s.toml", addition.OutputDirectory, *role, arguments[0])
		if addition.OutputDirectory == "" {
			nextStep = "The node needs a configuration and a membership file. Repeat this command with --output to write them."
		} else if *publicKey != "" {
			nextStep += fmt.Sprintf("\nIts key belongs in that directory as %s.key.", arguments[0])
		}
		return nodeChangeReport{changeReport{height}, nextStep}, err
	})
}

func newKeyMoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "move NODE --address HOST:PORT --config FILE --admin-key FILE", Short: "Change the address of one of the party's nodes", Args: cobra.ExactArgs(1)}
	address := addRequiredFlag(command, "address", "new address at which other nodes reach the node")
	return setAdminAction(command, runningNodeUsage, func(admin governance.PartyAdmin, arguments []string) (fmt.Stringer, error) {
		height, membershipPath, err := admin.MoveNode(command.Context(), arguments[0], *address)
		return nodeChangeReport{changeReport{height}, fmt.Sprintf("Make %s the node's membership file, and restart it at the new address.\n"+
			"If its host changes, also change http.listen and sql.listen, and run `vinterdb key certify`.", membershipPath)}, err
	})
}

func newKeyCertifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "certify NODE HOST... --directory DIR", Short: "Create or renew a node's TLS certificate for SQL and HTTP clients", Args: cobra.MinimumNArgs(2),
	}
	directory := addRequiredFlag(command, "directory", "directory of NODE.tls.crt and NODE.tls.key, and of ca.crt and ca.key, which are created if absent")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		paths, err := governance.IssueCertificate(*directory, arguments[0], arguments[1:])
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Copy %s to the node, and restart it.\n", strings.Join(paths, " and "))
		}
		return err
	}
	return command
}

func newKeyCertifyClientCommand() *cobra.Command {
	command := &cobra.Command{Use: "certify-client NAME --directory DIR", Short: "Create or renew an SQL client's certificate with the subject /CN=NAME", Args: cobra.ExactArgs(1)}
	directory := addRequiredFlag(command, "directory", "directory of NAME.tls.crt and NAME.tls.key, and of ca.crt and ca.key, which are created if absent")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		paths, err := governance.IssueCertificate(*directory, arguments[0], nil)
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Give %s to the client. The replica nodes need ca.crt as sql.client_ca_file.\n", strings.Join(paths, " and "))
		}
		return err
	}
	return command
}

func newKeyRotateSecretCommand() *cobra.Command {
	command := &cobra.Command{Use: "rotate-secret --config FILE --output FILE", Short: "Write a new party secret under which the SQL accounts remain", Args: cobra.NoArgs}
	outputPath := addRequiredFlag(command, "output", "secret file to create")
	return setConfiguredAction(command, "configuration file of one of your running replica nodes", func(config nodeconfig.Config, _ []string) error {
		accountCount, err := governance.RotatePartySecret(command.Context(), config, *outputPath)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "SQL accounts copied: %d. Install %s as party_secret_file on each of the party's nodes, and restart them in turn.\n"+
			"Change no account until then. Afterwards create the tokens again.\n", accountCount, *outputPath)
		return err
	})
}
