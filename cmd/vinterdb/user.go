package main

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/display"
	"github.com/vinterhall/vinterdb/proof/table"
)

func init() { registerCommand(newUserCommand) }

var privilegesPattern = regexp.MustCompile(`^[A-Za-z]+( [A-Za-z]+)?(, ?[A-Za-z]+( [A-Za-z]+)?)*$`)

// userAction runs one subcommand of `user` and returns the lines to print.
type userAction func(conn *sqlclient.Conn, arguments []string) ([]string, error)

func newUserCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "user",
		Short:   "Manage the party's SQL users, once for all its nodes",
		Long:    "Manage the party's SQL users. These are shorthands for CREATE USER, GRANT and related statements.",
		Example: "  vinterdb user create clerk > clerk.password\n  vinterdb user grant clerk select,insert 'trade.*'",
	}
	addAction := func(usage, summary string, action userAction) {
		subcommand := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(strings.Count(usage, " "))}
		resolveDSN, useJSON := addDSNFlags(subcommand), cli.AddJSONFlag(subcommand)
		subcommand.RunE = func(_ *cobra.Command, arguments []string) error {
			dsn, err := resolveDSN()
			if err != nil {
				return err
			}
			conn, err := sqlclient.Dial(subcommand.Context(), dsn, sqlclient.Options{})
			if err != nil {
				return err
			}
			defer conn.Close()
			lines, err := action(conn, arguments)
			// A stale read is reported as a warning, also if it failed. The action's result is reported even if this query fails.
			_, _ = conn.Query("SHOW WARNINGS", func(row *sqlclient.Row) {
				if row.Text(0) != "Error" {
					fmt.Fprintln(subcommand.ErrOrStderr(), display.EscapeText(row.Text(0)+": "+row.Text(2)))
				}
			})
			if err != nil {
				return err
			} else if *useJSON {
				return cli.WriteJSON(subcommand.OutOrStdout(), append([]string{}, lines...))
			}
			for _, line := range lines {
				fmt.Fprintln(subcommand.OutOrStdout(), display.EscapeText(line))
			}
			return nil
		}
		command.AddCommand(subcommand)
	}
	addAction("create NAME", "Create a user without privileges, and print its generated password", newPasswordAction("CREATE"))
	addAction("reset-password NAME", "Replace a user's password, and print the new one", newPasswordAction("ALTER"))
	addAction("grant NAME PRIVILEGES DATABASE.TABLE", "Grant comma-separated privileges; * matches any name", newPrivilegeAction("GRANT %s ON %s TO %s"))
	addAction("revoke NAME PRIVILEGES DATABASE.TABLE", "Revoke privileges", newPrivilegeAction("REVOKE %s ON %s FROM %s"))
	addAction("drop NAME", "Delete a user", func(conn *sqlclient.Conn, arguments []string) ([]string, error) {
		return queryFirstColumn(conn, "DROP USER "+parse.QuoteIdentifier(arguments[0]))
	})
	addAction("show NAME", "List a user's grants", func(conn *sqlclient.Conn, arguments []string) ([]string, error) {
		return queryFirstColumn(conn, "SHOW GRANTS FOR "+parse.QuoteIdentifier(arguments[0]))
	})
	addAction("list", "List the users", func(conn *sqlclient.Conn, _ []string) ([]string, error) {
		return queryFirstColumn(conn, "SELECT user FROM ledger.users ORDER BY user")
	})
	return command
}

func newPasswordAction(verb string) userAction {
	return func(conn *sqlclient.Conn, arguments []string) ([]string, error) {
		password := rand.Text()
		_, err := conn.Exec(fmt.Sprintf("%s USER %s IDENTIFIED BY '%s'", verb, parse.QuoteIdentifier(arguments[0]), password))
		return []string{password}, err
	}
}

func newPrivilegeAction(format string) userAction {
	return func(conn *sqlclient.Conn, arguments []string) ([]string, error) {
		database, tableName := table.SplitQualifiedName(arguments[2], "")
		privileges, names := arguments[1], []string{database, tableName}
		if !privilegesPattern.MatchString(privileges) || database == "" {
			return nil, fmt.Errorf("privileges=%q and object=%q, expected for example select,insert and trade.prices", privileges, arguments[2])
		}
		for index, name := range names {
			if name != "*" {
				names[index] = parse.QuoteIdentifier(name)
			}
		}
		return queryFirstColumn(conn, fmt.Sprintf(format, privileges, strings.Join(names, "."), parse.QuoteIdentifier(arguments[0])))
	}
}

func queryFirstColumn(conn *sqlclient.Conn, query string) (values []string, err error) {
	_, err = conn.Query(query, func(row *sqlclient.Row) { values = append(values, row.Text(0)) })
	return values, err
}
