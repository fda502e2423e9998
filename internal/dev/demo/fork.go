package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/dishonest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	evidenceFileName        = "evidence.json"
	writeRefusedErrorNumber = 1290
	priceUpdate             = "UPDATE prices SET unit_price = 50.00 WHERE id = 7"
)

func (scenario *scenario) forkLog(ctx context.Context) (err error) {
	scenario.printHeading("5. The ordering service rewrites history")
	network := scenario.network
	var configFiles []string
	for _, logNode := range network.ListNodes(proof.RoleLog) {
		configFiles = append(configFiles, logNode.ConfigFile)
	}
	service, err := dishonest.Start(ctx, configFiles)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, service.Close()) }()
	partyNodes := slices.Concat(network.ListNodes(proof.RoleVerifier), network.ListNodes(proof.RoleReplica))
	for _, member := range partyNodes {
		if err := network.StartNode(member.Name); err != nil {
			return err
		}
	}
	if err := network.WaitUntilReady(ctx, cluster.ListNames(partyNodes)...); err != nil {
		return err
	}

	scenario.printText("The network restarts, but now the operator of the ordering service is dishonest. "+
		"With the keys of all three log nodes, it signs a second history, without the contract (transaction %d).", scenario.contractReceipt.Position)
	branch, err := service.GetMainBranch().Drop(scenario.contractReceipt.Position)
	if err != nil {
		return err
	}
	start := time.Now()
	service.Show(branch)
	alarms := make([]alarmstore.Alarm, len(partyNodes))
	for index, member := range partyNodes {
		alarms[index], err = waitForForkAlarm(ctx, member)
		if err != nil {
			return err
		}
	}
	scenario.printText("  Alarm: all %d nodes of the parties flagged it within %.2f s.", len(alarms), time.Since(start).Seconds())
	if err := scenario.verifyEvidence(ctx, partyNodes[0], alarms[0]); err != nil {
		return err
	}

	err = scenario.commitScript(ctx, supplier, priceUpdate)
	if actual := sqlclient.GetErrorNumber(err); actual != writeRefusedErrorNumber {
		return errors.Join(fmt.Errorf("write after the fork: expected MySQL error %d, actual %d", writeRefusedErrorNumber, actual), err)
	}
	scenario.printParagraph("Writes stop until a quorum of parties decides which history continues.")
	scenario.printText("  Refused: %v", err)
	return nil
}

func waitForForkAlarm(ctx context.Context, member cluster.Node) (alarm alarmstore.Alarm, err error) {
	err = member.WaitForStatus(ctx, func(status httpapi.Status) bool {
		for _, alarm = range status.Alarms {
			if alarm.Kind == alarmstore.KindFork || alarm.Kind == alarmstore.KindRollback {
				return true
			}
		}
		return false
	})
	return alarm, err
}

func (scenario *scenario) verifyEvidence(ctx context.Context, verifier cluster.Node, alarm alarmstore.Alarm) error {
	evidence, err := verifier.Get(ctx, "/v1/alarms/"+alarm.ID+"/evidence")
	if err == nil {
		err = scenario.saveFile(evidenceFileName, evidence)
	}
	if err != nil {
		return err
	}
	report, err := scenario.verifyFile(ctx, evidenceFileName)
	if err != nil {
		return err
	}
	scenario.printParagraph("The alarm comes with %s, which anyone can check offline.", evidenceFileName)
	scenario.printText("  Proven: %s", report.Finding.Description)
	return nil
}
