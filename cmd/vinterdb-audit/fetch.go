package main

import (
	"errors"
	"flag"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/tool/verifycommand"
	"github.com/vinterhall/vinterdb/proof/offline"
)

// setFetchAction is setOnlineAction for a command that can save one verified document.
func (session *session) setFetchAction(command *cobra.Command, fetch func(*auditor.Client) (*auditor.Answer, error)) {
	outputPath := command.Flags().String("output", "", "`file` for the proof")
	session.setOnlineAction(command, func(client *auditor.Client) (*offline.Report, error) {
		answer, err := fetch(client)
		if err != nil {
			return nil, err
		}
		if !command.Flags().Changed("output") {
			return answer.Report, nil
		}
		return answer.Report, saveDocument(*outputPath, answer.Document)
	})
}

// saveDocument durably replaces the file that path resolves to. It writes directly to a device or pipe.
func saveDocument(path string, document []byte) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return os.WriteFile(path, document, 0o666)
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	return durable.WriteFile(vfs.Default, path, document)
}

func (session *session) newProveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prove",
		Short: "Prove a row, its absence, or a complete key range",
		Long: "Prove a row, its absence, or a complete key range.\n" +
			"Repeat --key, --from and --to once per leading column of the index. Bounds are inclusive.\n" +
			`Write NULL as \N and binary values as 0x and hexadecimal digits.`,
		Example: "  vinterdb-audit --genesis genesis.json prove --url $URL --table trade.prices --key 7 --time 2027-03-03T14:05:00+01:00 --output price.json",
	}
	var query audit.Query
	addTableFlag(command, &query)
	addDiscloseFlag(command, &query)
	addStateFlags(command, &query)
	command.Flags().StringVar(&query.Index, "index", "", "`name` of a secondary index (default the primary key)")
	command.Flags().StringArrayVar(&query.Key, "key", nil, "`value` of the next index column")
	command.Flags().StringArrayVar(&query.From, "from", nil, "lowest `value` of the next index column")
	command.Flags().StringArrayVar(&query.To, "to", nil, "highest `value` of the next index column")
	command.MarkFlagsOneRequired("key", "from", "to")
	command.MarkFlagsMutuallyExclusive("key", "from")
	command.MarkFlagsMutuallyExclusive("key", "to")
	session.setFetchAction(command, func(client *auditor.Client) (*auditor.Answer, error) {
		return client.FetchRows(command.Context(), query)
	})
	requireFlags(command, "output")
	return command
}

func (session *session) newChangesCommand() *cobra.Command {
	command := &cobra.Command{Use: "changes", Short: "Prove every change to the rows and definition of a table, with party, time and transaction"}
	var query audit.Query
	addTableFlag(command, &query)
	addDiscloseFlag(command, &query)
	addRangeFlags(command, &query)
	command.Flags().StringArrayVar(&query.Key, "key", nil, "`value` of the next primary key column (default all rows)")
	var requirements verifycommand.Requirements
	var flags flag.FlagSet
	requirements.AddCompletenessFlags(&flags)
	command.Flags().AddGoFlagSet(&flags)
	session.setFetchAction(command, func(client *auditor.Client) (*auditor.Answer, error) {
		query.Part = requirements.GetPart()
		answer, err := client.FetchChanges(command.Context(), query)
		if err != nil {
			return nil, err
		}
		return answer, requirements.CheckReport(answer.Report)
	})
	requireFlags(command, "output")
	return command
}

func (session *session) newTablesCommand() *cobra.Command {
	command := &cobra.Command{Use: "tables", Short: "List existing and past tables, with their owners and policies"}
	var query audit.Query
	addStateFlags(command, &query)
	session.setFetchAction(command, func(client *auditor.Client) (*auditor.Answer, error) {
		return client.FetchTables(command.Context(), query)
	})
	return command
}

func (session *session) newTransactionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "transactions", Short: "Prove all transactions in a range of heights, with their outcomes"}
	var query audit.Query
	addRangeFlags(command, &query)
	command.Flags().StringVar(&query.Party, "party", "", "`name` of the party (default all)")
	session.setFetchAction(command, func(client *auditor.Client) (*auditor.Answer, error) {
		return client.FetchTransactions(command.Context(), query)
	})
	return command
}

func (session *session) newStatementCommand() *cobra.Command {
	command := &cobra.Command{Use: "statement", Short: "Save the newest countersigned statement, for --trusted-statement"}
	session.setFetchAction(command, func(client *auditor.Client) (*auditor.Answer, error) {
		return client.FetchStatement(command.Context())
	})
	requireFlags(command, "output")
	return command
}

func (session *session) newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export",
		Short: "Save an exact table, or a whole database and its later changes, as CSV with a proof",
		Long: "Save an exact table, or a whole database and its later changes, as CSV with a proof.\n" +
			"To resume an interrupted export of a database, repeat the command.",
		Example: "  vinterdb-audit --genesis genesis.json export --backup backup/ --database trade --height 812 --changes-to 90000 --output trade/",
	}
	var query audit.Query
	var options auditor.ExportOptions
	flags := command.Flags()
	flags.StringVar(&query.Table, "table", "", "`DATABASE.TABLE`, as named at the selected height")
	flags.StringVar(&query.Database, "database", "", "`name` of a database: exports all its tables, and proves that it had no other")
	addHeightFlag(command, &query.ChangesTo, "changes-to", "with --database, add every change up to this `height`")
	addDiscloseFlag(command, &query)
	addStateFlags(command, &query)
	flags.StringVar(&options.OutputDirectory, "output", "", "missing or empty `directory` for the export")
	flags.BoolVar(&options.IsRaw, "raw", false, "do not put an apostrophe before text that a spreadsheet would evaluate")
	requireFlags(command, "output")
	command.MarkFlagsOneRequired("table", "database")
	command.MarkFlagsMutuallyExclusive("table", "database")
	session.setOnlineAction(command, func(client *auditor.Client) (*offline.Report, error) {
		options.Progress = session.progress
		if flags.Changed("database") {
			return client.DownloadDatabaseExport(command.Context(), query, options)
		} else if flags.Changed("changes-to") {
			return nil, errors.New("--changes-to requires --database")
		}
		return client.DownloadExport(command.Context(), query, options)
	})
	return command
}
