package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/proof"
)

// addAPIFlags adds the flags that choose nodes of role, and returns the function that resolves them to
// at least one client.
func addAPIFlags(command *cobra.Command, role proof.Role) (resolveClients func() ([]*apiclient.Client, error)) {
	flags, dataDirectory := command.Flags(), addDataDirectoryFlag(command)
	urls := flags.StringSlice("url", nil, fmt.Sprintf("HTTP address of a %s node (default the local network)", role))
	token := flags.String("token", "", "bearer token (default $VINTERDB_TOKEN)")
	caFile := flags.String("ca-file", "", "PEM certificates to trust instead of the system's")
	party := flags.String("party", "party1", "party of the local network")
	command.MarkFlagsMutuallyExclusive("url", "data-dir")
	command.MarkFlagsMutuallyExclusive("url", "party")
	return func() (clients []*apiclient.Client, err error) {
		var targets []apiclient.Options
		for _, url := range *urls {
			targets = append(targets, apiclient.Options{URL: url, Token: cmp.Or(*token, os.Getenv("VINTERDB_TOKEN")), CAFile: *caFile})
		}
		if len(targets) == 0 {
			manifest, err := cluster.LoadManifest(*dataDirectory)
			if err != nil {
				return nil, err
			}
			for _, member := range manifest.ListNodes(role) {
				if member.Party == *party {
					targets = append(targets, apiclient.Options{URL: member.HTTPURL, Token: cmp.Or(*token, member.Token)})
				}
			}
		}
		if len(targets) == 0 {
			return nil, fmt.Errorf("the local network has no %s node of party=%q", role, *party)
		}
		clients = make([]*apiclient.Client, len(targets))
		for index, target := range targets {
			clients[index], err = apiclient.New(target)
			if err != nil {
				return nil, err
			}
		}
		return clients, nil
	}
}
