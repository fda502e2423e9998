package main

import (
	"cmp"
	"errors"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
)

func init() { registerCommand(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show heights, staleness, countersignature lag and alarms",
		Long: "Show the heights, staleness, countersignature lag and alarms of each node.\n" +
			"The exit code is 1 if a node has an alarm, and 2 if no node is reachable.",
		Args: cobra.NoArgs,
	}
	dataDirectory, useJSON := addDataDirectoryFlag(command), cli.AddJSONFlag(command)
	urls := command.Flags().StringSlice("url", nil, "HTTP addresses of the nodes to ask instead of a local network")
	token := command.Flags().String("token", "", "bearer token for --url (default $VINTERDB_TOKEN)")
	caFile := command.Flags().String("ca-file", "", "PEM certificates to trust for --url instead of the system's")
	command.MarkFlagsMutuallyExclusive("data-dir", "url")

	command.RunE = func(*cobra.Command, []string) (err error) {
		var nodes []cluster.Node
		for _, url := range *urls {
			nodes = append(nodes, cluster.Node{Name: url, HTTPURL: url, CAFile: *caFile, Token: cmp.Or(*token, os.Getenv("VINTERDB_TOKEN"))})
		}
		if len(nodes) == 0 {
			manifest, err := cluster.LoadManifest(*dataDirectory)
			if err != nil {
				return err
			}
			nodes = manifest.Nodes
		}
		results := cluster.GetStatuses(command.Context(), nodes)
		if *useJSON {
			err = cli.WriteJSON(command.OutOrStdout(), map[string]any{"version": 1, "nodes": results})
		} else {
			err = cluster.WriteStatusTable(command.OutOrStdout(), results)
		}
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(results, func(result cluster.StatusResult) bool { return result.IsReachable }) {
			return errors.New("no node is reachable")
		}
		return cli.MarkCheckFailed(cluster.CheckAlarms(results))
	}
	return command
}
