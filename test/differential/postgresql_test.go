package differential

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

// nobodyID is the user and group of the server if the test runs as root, which PostgreSQL refuses.
const nobodyID = 65534

// startPostgreSQL returns the tie-breaker for queries. Unlike MariaDB, PostgreSQL has LATERAL and shares no code with MySQL.
func startPostgreSQL(t *testing.T) tieBreaker {
	debianDirectories, err := filepath.Glob("/usr/lib/postgresql/*/bin")
	require.NoError(t, err)
	t.Setenv("PATH", strings.Join(append(debianDirectories, os.Getenv("PATH")), ":"))
	_, err = exec.LookPath("postgres")
	clustertest.RequireDependency(t, "PostgreSQL", err)

	directory, attributes := t.TempDir(), &syscall.SysProcAttr{}
	if os.Geteuid() == 0 {
		attributes.Credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
		require.NoError(t, os.Chown(filepath.Dir(directory), nobodyID, nobodyID))
		require.NoError(t, os.Chown(directory, nobodyID, nobodyID))
	}
	newCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), name, append(arguments, "-D", directory)...)
		command.Dir, command.SysProcAttr = directory, attributes
		command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
		return command
	}
	output, err := newCommand("initdb", "--username=root", "--no-locale", "--no-sync").CombinedOutput()
	require.NoError(t, err, "%s", output)
	server := newCommand("postgres", "-k", directory, "--listen_addresses=", "--fsync=off", "--jit=off")
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	require.Eventually(t, func() bool {
		_, err := queryPostgreSQL(directory, "SELECT 1")
		return err == nil
	}, time.Minute, 50*time.Millisecond)

	return func(_ *testing.T, setup []string, text string) (outcome, error) {
		rows, err := queryPostgreSQL(directory, "BEGIN;"+translateToPostgreSQL(strings.Join(setup, ";")+";"+text))
		if !strings.HasSuffix(text, orderedSuffix) {
			slices.Sort(rows)
		}
		return outcome{rows: rows}, err
	}
}

// queryPostgreSQL runs script in a new session, and returns rows in the format of readRows.
func queryPostgreSQL(socketDirectory, script string) (rows []string, _ error) {
	output, err := exec.Command("psql", "--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--pset=null="+nullText,
		"--host", socketDirectory, "--username=root", "--dbname=postgres", "--command", script).CombinedOutput()
	if err != nil {
		return nil, fmt.Errorf("psql: %w: %s", err, output)
	}
	for line := range strings.Lines(string(output)) {
		values := strings.Split(strings.TrimSuffix(line, "\n"), "|")
		for index, value := range values {
			values[index] = trimTrailingZeros(value)
		}
		rows = append(rows, strings.Join(values, "|"))
	}
	return rows, nil
}

// sortKey matches a position, a column or an aggregate, and its direction.
const sortKey = `[\w.]+(?:\((?:[^()]|\([^()]*\))*\))?(?: desc)?`

var (
	sortKeyPattern = regexp.MustCompile(sortKey)
	orderByPattern = regexp.MustCompile(`order by ` + sortKey + `(?:, ` + sortKey + `)*`)

	postgreSQLRewrites = []struct {
		pattern     *regexp.Regexp
		replacement string
	}{
		{regexp.MustCompile(` (tiny|small)?int\b`), " bigint"},
		{regexp.MustCompile(` (var)?char\(\d+\)`), " text"},
		{regexp.MustCompile(` as signed`), " as bigint"},
		{regexp.MustCompile(` /\* integer \*/`), "::int"},
		{regexp.MustCompile(`'[a-z%_]*'`), "$0::text"},
		{regexp.MustCompile(`<=>`), "is not distinct from"},
		{regexp.MustCompile(`interval (\d+)`), "interval '$1'"},
		// MySQL has no grand total for an empty input.
		{regexp.MustCompile(`group by ([\w.]+(?:, [\w.]+)*) with rollup`), "group by rollup ($1) having count(*) > 0"},
		{regexp.MustCompile(`(having count\(\*\) > 0) having`), "$1 and"},
	}
)

// translateToPostgreSQL covers the schemas and queries of querygen. Lowercase strings replace the case-insensitive collation.
func translateToPostgreSQL(text string) string {
	text = strings.ToLower(text)
	for _, rewrite := range postgreSQLRewrites {
		text = rewrite.pattern.ReplaceAllString(text, rewrite.replacement)
	}
	return orderByPattern.ReplaceAllStringFunc(text, func(clause string) string {
		return "order by " + sortKeyPattern.ReplaceAllStringFunc(strings.TrimPrefix(clause, "order by "), func(key string) string {
			if strings.HasSuffix(key, " desc") {
				return key + " nulls last"
			}
			return key + " nulls first"
		})
	})
}
