package cluster

import (
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"text/tabwriter"

	"github.com/go-sql-driver/mysql"

	"github.com/vinterhall/vinterdb/proof"
)

var plainShellWord = regexp.MustCompile(`^[\w./=:@+-]+$`)

// FormatCommand returns arguments as a line that a POSIX shell splits into the same arguments.
func FormatCommand(arguments ...string) string {
	words := make([]string, len(arguments))
	for index, argument := range arguments {
		words[index] = argument
		if !plainShellWord.MatchString(argument) {
			words[index] = "'" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
		}
	}
	return strings.Join(words, " ")
}

// WriteInstructions tells the user how to connect. The printed commands call program, with
// directoryArgument as --data-dir unless it is empty. They contain no secret, because the output may be logged.
func (c *Cluster) WriteInstructions(output io.Writer, program, directoryArgument string) error {
	formatSubcommand := func(arguments ...string) string {
		if directoryArgument != "" {
			arguments = append(arguments, "--data-dir", directoryArgument)
		}
		return FormatCommand(append([]string{program}, arguments...)...)
	}
	replicas, verifier := c.ListNodes(proof.RoleReplica), c.ListNodes(proof.RoleVerifier)[0]
	dsn, err := mysql.ParseDSN(replicas[0].DSN)
	if err != nil {
		return err
	}
	host, port, err := net.SplitHostPort(dsn.Addr)
	if err != nil {
		return err
	}
	secretPrefix := c.resolvePath(secretsDirectory + "/" + verifier.Party)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Ready: %v\n\n", c.Topology)
	fmt.Fprintf(table, "  SQL shell\t%s\n", formatSubcommand("sql"))
	fmt.Fprintf(table, "  On a chosen node\t%s\n", formatSubcommand("sql", "--node", replicas[len(replicas)-1].Name))
	fmt.Fprintf(table, "  Any MySQL client\tmariadb -h %s -P %s -u %s -p\"$(cat %s)\" %s\n",
		host, port, dsn.User, FormatCommand(secretPrefix+".password"), dsn.DBName)
	fmt.Fprintf(table, "  Status\t%s\n", formatSubcommand("status"))
	fmt.Fprintf(table, "  Benchmark\t%s\n", formatSubcommand("bench"))
	fmt.Fprintf(table, "  Web console\t%s/console/ (sign in with the token in %s.token)\n", verifier.HTTPURL, secretPrefix)
	fmt.Fprintf(table, "  URL for auditors\t%s\n", verifier.HTTPURL)
	fmt.Fprintf(table, "  Genesis file\t%s\n", c.GenesisFile)
	fmt.Fprintf(table, "  All DSNs and tokens\t%s\n", c.resolvePath(ManifestFileName))
	fmt.Fprint(table, "\nPress Ctrl-C to stop. The data is kept.\n")
	return table.Flush()
}
