package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/tool/importer"
)

func init() { registerCommand(newImportCommand) }

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE --table TABLE",
		Short: "Load a CSV file into a table",
		Long: "Load a CSV file into an existing table. Every value is checked before the first row is written.\n" +
			"After an interruption, the same command continues, and imports each row exactly once.",
		Example: "  vinterdb import prices.csv --table prices --dry-run\n" +
			`  vinterdb import prices.csv --table prices --update --map "Price (EUR)=unit_price"`,
		Args: cobra.ExactArgs(1),
	}
	resolveDSN, printReport := addDSNFlags(command), addReportFlag(command)
	tableName := addRequiredFlag(command, "table", "TABLE or DATABASE.TABLE")
	var options importer.Options
	flags := command.Flags()
	mappings := flags.StringArray("map", nil, "HEADER=COLUMN assigns a column of the file, and HEADER= ignores it; may be repeated")
	flags.StringSliceVar(&options.Columns, "columns", nil, "the columns of a file without a header; an empty name ignores a field")
	flags.StringVar(&options.Separator, "separator", "", `the field separator, or "tab" (default from the header)`)
	flags.StringVar(&options.DecimalMark, "decimal-mark", "", `"." or "," (default from the values)`)
	flags.StringVar(&options.DateOrder, "date-order", "", "dmy or mdy, for dates that end with the year (default from the values)")
	flags.IntVar(&options.LastLine, "last-line", 0, "ignore the rows after this line, such as totals")
	flags.BoolVar(&options.AllowsMultiline, "multiline", false, "accept a quoted value whose lines look like rows")
	flags.BoolVar(&options.UpdatesExisting, "update", false, "update rows whose key exists, instead of failing")
	flags.BoolVar(&options.Restarts, "restart", false, "import all rows, even if an earlier run imported them")
	flags.BoolVar(&options.Continues, "continue", false, "skip the rows of an earlier run although the table or the columns have changed")
	flags.StringVar(&options.Name, "name", "", "the name under which the progress is stored (default the file's name, without its directory)")
	flags.BoolVar(&options.IsHistorical, "historical", false, "insert under the table's GRANT IMPORT instead of its policy, and label the rows as imported")
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "check the values and the table's constraints, and import nothing")

	command.RunE = func(_ *cobra.Command, arguments []string) error {
		options.Table, options.Progress, options.Mapping = *tableName, cli.NewProgress(command.ErrOrStderr()), map[string]string{}
		options.Name = cmp.Or(options.Name, filepath.Base(arguments[0]))
		if options.Separator == "tab" || options.Separator == `\t` {
			options.Separator = "\t"
		}
		for _, mapping := range *mappings {
			index := strings.LastIndexByte(mapping, '=')
			if index < 0 {
				return fmt.Errorf("--map is %q, expected HEADER=COLUMN", mapping)
			}
			options.Mapping[mapping[:index]] = mapping[index+1:]
		}
		info, err := os.Stat(arguments[0])
		if err != nil {
			return err
		} else if !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not a regular file; an import reads its input twice", arguments[0])
		}
		file, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		dsn, err := resolveDSN()
		if err != nil {
			return err
		}
		report, err := importer.Run(command.Context(), dsn, io.NewSectionReader(file, 0, info.Size()), options)
		if err != nil {
			return err
		}
		return printReport(report)
	}
	return command
}
