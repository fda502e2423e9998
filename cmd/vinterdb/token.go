package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/party/token"
	"github.com/vinterhall/vinterdb/proof"
)

func init() { registerCommand(newTokenCommand) }

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "token",
		Short: "Manage the party's scoped, expiring HTTP tokens",
		Long:  "Manage tokens for auditors, feed consumers and the console. A token works on all the party's nodes.\nThese commands need the operator's token.",
	}

	create := &cobra.Command{Use: "create NAME", Short: "Create a token and print it, once", Args: cobra.ExactArgs(1)}
	scopes := create.Flags().StringSlice("scope", []string{string(httpapi.ScopeAudit)}, fmt.Sprintf("one or more of %s", token.IssuableScopes))
	tables := create.Flags().StringSlice("table", nil, "DATABASE.TABLE or DATABASE.* that the token may read (default all)")
	lifetime := create.Flags().Duration("expires-in", 30*24*time.Hour, "time until the token expires")
	create.PreRunE = func(*cobra.Command, []string) error {
		if create.Flags().Changed("table") && len(*tables) == 0 {
			return errors.New("--table is empty; omit it for a token that reads all tables")
		}
		return nil
	}
	setTokenAction(create, http.MethodPost, func(arguments []string) (string, any) {
		description := token.Description{Grant: httpapi.Grant{Name: arguments[0], Tables: *tables}, ExpiresAt: time.Now().Add(*lifetime).UTC()}
		for _, scope := range *scopes {
			description.Scopes = append(description.Scopes, httpapi.Scope(scope))
		}
		return token.Path, description
	}, func(output io.Writer, issued token.Issued) { fmt.Fprintln(output, issued.Token) })

	list := &cobra.Command{Use: "list", Short: "List the tokens, without their secrets", Args: cobra.NoArgs}
	setTokenAction(list, http.MethodGet, func([]string) (string, any) { return token.Path, nil }, func(output io.Writer, tokens []token.Description) {
		fmt.Fprintln(output, "NAME\tEXPIRES\tSCOPES\tLIMITED TO TABLES")
		for _, listed := range tokens {
			fmt.Fprintf(output, "%s\t%s\t%s\t%q\n", listed.Name, listed.ExpiresAt.Format(time.RFC3339), listed.Scopes, listed.Tables)
		}
	})

	revoke := &cobra.Command{Use: "revoke NAME", Short: "Revoke a token", Args: cobra.ExactArgs(1)}
	setTokenAction(revoke, http.MethodDelete, func(arguments []string) (string, any) { return token.Path + "/" + url.PathEscape(arguments[0]), nil },
		func(output io.Writer, revoked token.Revoked) { fmt.Fprintln(output, "Revoked", revoked.Name) })

	command.AddCommand(create, list, revoke)
	return command
}

// setTokenAction makes command send one request to a replica node and print its result.
func setTokenAction[Result any](
	command *cobra.Command, method string, buildRequest func(arguments []string) (path string, body any), printResult func(io.Writer, Result),
) {
	resolveClients, useJSON := addAPIFlags(command, proof.RoleReplica), cli.AddJSONFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		clients, err := resolveClients()
		if err != nil {
			return err
		}
		var result Result
		path, body := buildRequest(arguments)
		if err := clients[0].CallJSON(command.Context(), method, path, body, &result); err != nil {
			return err
		}
		if revoked, isRevocation := any(result).(token.Revoked); isRevocation {
			for _, nodeName := range revoked.UnconfirmedNodes {
				fmt.Fprintf(command.ErrOrStderr(), "Warning: node %s did not confirm the revocation, and can accept the token until it has caught up.\n", nodeName)
			}
		}
		if *useJSON {
			return cli.WriteJSON(command.OutOrStdout(), result)
		}
		aligned := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		printResult(aligned, result)
		return aligned.Flush()
	}
}
