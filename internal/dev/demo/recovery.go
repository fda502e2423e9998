package demo

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/role/ordering"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
)

// recoverFromFork does what docs/guide/membership.md tells the operators to do. The new log nodes run in this process.
func (scenario *scenario) recoverFromFork(ctx context.Context) (err error) {
	scenario.printHeading("6. The companies replace the ordering service")
	network := scenario.network
	logConfigs, proposal, err := scenario.approveRecovery(ctx)
	if err != nil {
		return err
	}
	scenario.printText("They approve new log nodes, and the history that has the contract, up to height %d. An approval alone moves no node.",
		proposal.Change.Action.GetBranchChange().SurvivingHeight)

	verifiers := network.ListNodes(proof.RoleVerifier)
	source, err := nodeconfig.Load(verifiers[0].ConfigFile)
	if err := errors.Join(err, network.TerminateNodes(syscall.SIGTERM, verifiers[0].Name)); err != nil {
		return err
	}
	logContext, stopLog := context.WithCancel(ctx)
	var logNodes errgroup.Group
	defer func() {
		stopLog()
		err = errors.Join(err, logNodes.Wait())
	}()
	for _, config := range logConfigs {
		if err := errors.Join(ordering.RebuildDataDirectory(ctx, config, source, &proposal.Change, func(proof.Height) {}), proposal.Install(config)); err != nil {
			return err
		}
		logNodes.Go(func() error {
			return node.RunWithConfig(logContext, config, slog.New(slog.DiscardHandler), proof.RoleLog, ordering.Run)
		})
	}

	for _, verifier := range verifiers {
		if err := scenario.installAnchor(ctx, verifier, proposal); err != nil {
			return err
		}
		scenario.printText("  %s chooses that branch for its own nodes: vinterdb anchor", verifier.Party)
	}
	if err := network.StartNode(verifiers[0].Name); err != nil {
		return err
	}
	if err := network.WaitUntilReady(ctx, cluster.ListNames(network.ListNodes(proof.RoleReplica))...); err != nil {
		return err
	}
	if err := scenario.commitScript(ctx, supplier, priceUpdate); err != nil {
		return err
	}
	scenario.printParagraph("A quorum has countersigned the new branch, and writes have resumed.")
	return nil
}

// approveRecovery creates log nodes at the addresses of the stopped ones, and returns the proposal that every party has approved.
func (scenario *scenario) approveRecovery(ctx context.Context) (logConfigs []nodeconfig.Config, _ *governance.Proposal, _ error) {
	network := scenario.network
	var descriptorPaths []string
	for _, replaced := range network.Genesis.LogNodes {
		name := "new" + replaced.Name
		directory := filepath.Join(filepath.Dir(network.GenesisFile), name)
		if err := governance.InitLogNode(directory, name, replaced.Address, governance.Deployment{}); err != nil {
			return nil, nil, err
		}
		config, err := nodeconfig.Load(filepath.Join(directory, name+".toml"))
		if err != nil {
			return nil, nil, err
		}
		config.GenesisFile, config.HTTP.Listen, config.Machine.VolatileFS = network.GenesisFile, "127.0.0.1:0", vfs.NewMem()
		logConfigs, descriptorPaths = append(logConfigs, config), append(descriptorPaths, filepath.Join(directory, governance.DescriptorFileName))
	}
	proposer, err := nodeconfig.Load(network.ListNodes(proof.RoleVerifier)[0].ConfigFile)
	if err != nil {
		return nil, nil, err
	}
	proposal, err := governance.CreateRecovery(ctx, proposer, descriptorPaths, false)
	if err != nil {
		return nil, nil, fmt.Errorf("propose the recovery: %w", err)
	}
	for _, party := range network.Genesis.Parties {
		adminKey, err := secretfile.LoadKey(network.GetKeyFile(party.Name))
		if err == nil {
			err = proposal.Approve(adminKey)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return logConfigs, proposal, nil
}

func (scenario *scenario) installAnchor(ctx context.Context, member cluster.Node, proposal *governance.Proposal) error {
	config, configErr := nodeconfig.Load(member.ConfigFile)
	adminKey, keyErr := secretfile.LoadKey(scenario.network.GetKeyFile(member.Party))
	target, targetErr := proposal.GetAnchorTarget()
	if err := errors.Join(configErr, keyErr, targetErr); err != nil {
		return err
	}
	_, err := governance.PartyAdmin{Config: config, AdminKey: adminKey}.InstallAnchor(ctx, target, nil)
	return err
}
