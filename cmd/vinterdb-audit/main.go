// Command vinterdb-audit requests proofs from a VinterDB verifier, and verifies receipts, proofs,
// exports and evidence offline. It trusts only the genesis file.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/tool/verifycommand"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/offline"
)

func main() { cli.Main(newRootCommand()) }

// session holds the flags that the subcommands share, and what they load.
type session struct {
	options       verifycommand.Options
	clientOptions apiclient.Options

	genesis  *proof.Genesis
	trust    *proof.Trust
	progress offline.ProgressFunc
}

func newRootCommand() *cobra.Command {
	session := new(session)
	root := &cobra.Command{
		Use:   "vinterdb-audit",
		Short: "Request and verify proofs about a VinterDB ledger",
		Long: "Request and verify proofs about a VinterDB ledger, trusting only its genesis file.\n" +
			"Exit codes: 0 authentic, 1 a check failed, 2 usage or I/O error.",
	}
	var flags flag.FlagSet
	session.options.AddFlags(&flags)
	root.PersistentFlags().AddGoFlagSet(&flags)
	root.AddCommand(session.newVerifyCommand(), session.newProveCommand(), session.newChangesCommand(), session.newTablesCommand(), session.newTransactionsCommand(),
		session.newExportCommand(), session.newStatementCommand(), session.newShortenCommand(), session.newReplayCommand())
	return root
}

// setAction makes command load the trust anchors, call action and print its report.
func (session *session) setAction(command *cobra.Command, action func(arguments []string) (*offline.Report, error)) {
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		session.genesis, session.trust, err = session.options.LoadTrust()
		if err != nil {
			return err
		}
		session.progress = cli.NewProgress(command.ErrOrStderr()).Printf
		report, err := action(arguments)
		switch {
		case auditor.IsVerificationFailure(err):
			return cli.MarkCheckFailed(err)
		case err != nil:
			return err
		}
		return session.options.WriteReport(command.OutOrStdout(), report)
	}
}

// setOnlineAction is setAction for a command that contacts a verifier or reads a backup. It adds the flags for that.
func (session *session) setOnlineAction(command *cobra.Command, action func(*auditor.Client) (*offline.Report, error)) {
	options := &session.clientOptions
	command.Args = cobra.NoArgs
	command.Flags().StringVar(&options.URL, "url", "", "HTTP address of any verifier")
	command.Flags().StringVar(&options.Token, "token", "", "bearer token (default $VINTERDB_TOKEN)")
	command.Flags().StringVar(&options.CAFile, "ca-file", "", "PEM `file` with the authority of the verifier's TLS certificate")
	stallTimeout := command.Flags().Duration("timeout", apiclient.DefaultStallTimeout, "fail if the verifier sends no data for this long")
	backupDirectory := command.Flags().String("backup", "", "`directory` of a backup, in place of --url; needs no running node and no token")
	command.MarkFlagsOneRequired("url", "backup")
	command.MarkFlagsMutuallyExclusive("url", "backup")
	isShort := new(bool)
	if command.Name() != "statement" && command.Name() != "replay" {
		command.Flags().BoolVar(isShort, "short", false, "omit the key changes that --trusted-statement has; the proof then verifies only with that or a later one")
	}
	openClient := func() (*auditor.Client, error) {
		if *stallTimeout <= 0 {
			return nil, fmt.Errorf("--timeout=%s, expected a positive duration", *stallTimeout)
		}
		if *isShort && session.trust.PinnedHeight() == 0 {
			return nil, errors.New("--short requires --trusted-statement")
		}
		if command.Flags().Changed("backup") {
			if isDisclosed, _ := command.Flags().GetBool("disclose"); isDisclosed {
				return nil, errors.New("--disclose needs --url, because a backup has no keys")
			}
			return auditor.OpenBackup(session.genesis, session.trust, *backupDirectory)
		}
		options.Token = cmp.Or(options.Token, os.Getenv("VINTERDB_TOKEN"))
		if options.Token == "" {
			return nil, errors.New("a token is required: set --token or VINTERDB_TOKEN")
		}
		return auditor.NewClient(session.trust, *options)
	}
	session.setAction(command, func([]string) (*offline.Report, error) {
		client, err := openClient()
		if err != nil {
			return nil, err
		}
		client.StallTimeout, client.OmitsTrustedChanges = *stallTimeout, *isShort
		report, err := action(client)
		return report, errors.Join(err, client.Close())
	})
}
