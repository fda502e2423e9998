package main

import (
	"errors"
	"os"
	"strings"

	"github.com/go-sql-driver/mysql"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/tool/sqlshell"
)

func init() { registerCommand(newSQLCommand) }

// addDSNFlags adds the flags that choose a replica node, and returns the function that resolves them to a DSN.
func addDSNFlags(command *cobra.Command) (resolveDSN func() (string, error)) {
	flags := command.Flags()
	dataDirectory := addDataDirectoryFlag(command)
	dsn := flags.String("dsn", "", "user:password@tcp(host:port)/database (default $VINTERDB_DSN, or else the local network)")
	nodeName := flags.String("node", "", "replica node or party of the local network (default the first)")
	command.MarkFlagsMutuallyExclusive("dsn", "data-dir")
	command.MarkFlagsMutuallyExclusive("dsn", "node")
	applyCAFile := addCAFileFlag(command)
	selectDSN := func() (string, error) {
		switch environmentDSN := os.Getenv("VINTERDB_DSN"); {
		case *dsn != "":
			return *dsn, nil
		case flags.Changed("dsn"):
			return "", errors.New("--dsn is empty")
		case environmentDSN != "" && !flags.Changed("data-dir") && !flags.Changed("node"):
			return environmentDSN, nil
		}
		manifest, err := cluster.LoadManifest(*dataDirectory)
		if err != nil {
			return "", err
		}
		return manifest.FindDSN(*nodeName)
	}
	return func() (string, error) {
		selected, err := selectDSN()
		if err != nil {
			return "", err
		}
		return applyCAFile(selected)
	}
}

// addCAFileFlag adds --ca-file. If it is set, the returned function makes a DSN require TLS with that authority.
func addCAFileFlag(command *cobra.Command) (applyCAFile func(dsn string) (string, error)) {
	caFile := command.Flags().String("ca-file", "", "require TLS, and trust these PEM certificates instead of the system's")
	return func(dsn string) (string, error) {
		if *caFile == "" {
			return dsn, nil
		}
		tlsConfig, tlsErr := apiclient.LoadTLSConfig(*caFile)
		config, parseErr := mysql.ParseDSN(dsn)
		if err := errors.Join(tlsErr, parseErr); err != nil {
			return "", err
		}
		config.TLSConfig, config.AllowFallbackToPlaintext = "ca-file", false
		return config.FormatDSN(), mysql.RegisterTLSConfig(config.TLSConfig, tlsConfig)
	}
}

func newSQLCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sql",
		Short: "Run SQL statements",
		Long: "Run SQL interactively, from -e, or from standard input. A script stops at its first error.\n" +
			"Results are tables on a terminal, and otherwise tab-separated values without a header.",
		Example: "  vinterdb sql < examples/trade/schema.sql\n" +
			`  vinterdb sql -e "INSERT INTO prices VALUES (1, 'birch', 41.50, 100); SELECT LAST_RECEIPT()" > receipt.json`,
		Args: cobra.NoArgs,
	}
	resolveDSN, useJSON := addDSNFlags(command), cli.AddJSONFlag(command)
	scripts := command.Flags().StringArrayP("execute", "e", nil, "statements to run on one connection; may be repeated")
	formatName := command.Flags().String("format", "", "table, tsv or json (default table on a terminal, else tsv)")
	command.MarkFlagsMutuallyExclusive("json", "format")

	command.RunE = func(*cobra.Command, []string) error {
		format := sqlshell.Format(*formatName)
		switch {
		case format != "":
		case *useJSON:
			format = sqlshell.FormatJSON
		case term.IsTerminal(int(os.Stdout.Fd())):
			format = sqlshell.FormatTable
		default:
			format = sqlshell.FormatTSV
		}
		dsn, err := resolveDSN()
		if err != nil {
			return err
		}
		shell, err := sqlshell.Open(command.Context(), dsn, format, command.OutOrStdout(), command.ErrOrStderr())
		if err != nil {
			return err
		}
		defer shell.Close()
		switch {
		case len(*scripts) > 0:
			return shell.RunScript(command.Context(), strings.NewReader(strings.Join(*scripts, "\n;")))
		case term.IsTerminal(int(os.Stdin.Fd())):
			return shell.RunInteractive(command.Context(), os.Stdin)
		}
		return shell.RunScript(command.Context(), command.InOrStdin())
	}
	addExportFlags(command)
	return command
}
