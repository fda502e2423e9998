package bench

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/proof"
)

// In a distributed run, one worker process for each replica node sends that node's share of the load. The
// coordinator loads the data, adds up the workers' results and runs the checks. They exchange messages
// through a table, so they need no listener or credentials of their own.
const (
	messageTable   = tablePrefix + "messages"
	messageVersion = 4
	// planMessageName is not a valid node name. A worker's result has the name of its node.
	planMessageName     = "(plan)"
	messageChunkBytes   = 256 << 10
	messagePollInterval = 200 * time.Millisecond
	// workerStartDelay lets the workers read the plan and open their connections.
	workerStartDelay = 3 * time.Second
)

// runPlan is the coordinator's message to the workers.
type runPlan struct {
	Options                           Options
	FirstGroup, GroupCount, RunNumber int64
	StartTime                         time.Time
}

// workerShare is the part of the load that one worker sends.
type workerShare struct {
	// nodeIndex counts the replica nodes of all parties, and dsnIndex those of the worker's party.
	nodeIndex, partyIndex, dsnIndex int
}

func (t Target) findWorkerShare(nodeName string) (*workerShare, error) {
	replicas := t.listNodes(proof.RoleReplica)
	index := slices.IndexFunc(replicas, func(replica cluster.Node) bool { return replica.Name == nodeName })
	if index < 0 {
		return nil, fmt.Errorf("worker=%q, expected one of the replica nodes %v", nodeName, cluster.ListNames(replicas))
	}
	dsn := replicas[index].DSN
	partyIndex := t.findPartyIndex(dsn)
	return &workerShare{slices.Index(t.listDSNs(), dsn), partyIndex, slices.Index(t.parties[partyIndex].dsns, dsn)}, nil
}

// RunCoordinator is Run, except that the workers send the load.
func (b *Benchmark) RunCoordinator(ctx context.Context) (*Report, error) {
	if err := b.LoadData(ctx); err != nil {
		return nil, fmt.Errorf("load data: %w", err)
	}
	startTime, err := b.publishPlan(ctx)
	if err != nil {
		return nil, fmt.Errorf("publish the plan: %w", err)
	}
	usageSamples, err := b.runClients(ctx, nil, startTime)
	if err != nil {
		return nil, err
	}
	dsns, err := b.synchronizeMajority(ctx)
	if err != nil {
		return nil, err
	}
	replicas := b.target.listNodes(proof.RoleReplica)
	results := make([]workerResult, len(replicas))
	err = b.runQueryTasks(ctx, "the workers' results", dsns, len(replicas), func(index int, conn *sqlclient.Conn) error {
		return waitForMessage(ctx, conn, replicas[index].Name, &results[index], func() bool { return results[index].StartTime.Equal(startTime) })
	})
	if err != nil {
		return nil, err
	}
	for index := range results {
		if err := b.addWorkerResult(&results[index], usageSamples); err != nil {
			b.clientErr = errors.Join(b.clientErr, fmt.Errorf("worker=%s: %w", replicas[index].Name, err))
		}
	}
	report := b.buildReport(len(b.createClients()), usageSamples)
	report.Checks = b.RunChecks(ctx)
	return report, ctx.Err()
}

func (b *Benchmark) publishPlan(ctx context.Context) (startTime time.Time, _ error) {
	conn, err := dialForMaintenance(ctx, b.target.listDSNs()[0])
	if err != nil {
		return startTime, err
	}
	defer conn.Close()
	if err := b.recreateTables(ctx, conn, messageTable+" (name VARCHAR(200), remaining_bytes BIGINT, chunk MEDIUMBLOB, PRIMARY KEY (name, remaining_bytes))"); err != nil {
		return startTime, err
	}
	startTime = time.Now().Add(workerStartDelay)
	return startTime, writeMessage(ctx, b.target.parties[0].dsns, 0, planMessageName, runPlan{b.options, b.firstGroup, b.groupCount, b.runNumber, startTime})
}

// RunWorker waits for a coordinator's plan and sends the load of the replica node nodeName. Of its own
// options only ThreadCount applies. Its report covers that node's clients, and has only the check of their answers.
func (b *Benchmark) RunWorker(ctx context.Context, nodeName string) (report *Report, err error) {
	b.share, err = b.target.findWorkerShare(nodeName)
	if err != nil {
		return nil, err
	}
	startTime, err := b.adoptPlan(ctx)
	if err != nil {
		return nil, err
	}
	clients := slices.DeleteFunc(b.createClients(), func(c *client) bool {
		return c.partyIndex != b.share.partyIndex || c.dsnIndex != b.share.dsnIndex
	})
	if len(clients) == 0 {
		return nil, fmt.Errorf("connections=%d leaves none for worker=%s", b.options.ConnectionCount, nodeName)
	}
	usageSamples, err := b.runClients(ctx, clients, startTime)
	if err != nil {
		return nil, err
	}
	dsns, err := b.waitForFinalOutcomes(ctx, b.synchronizeMajority)
	if err != nil {
		return nil, err
	}
	report = b.buildReport(len(clients), usageSamples)
	b.checkAnswers(&report.Checks)
	return report, writeMessage(ctx, dsns, b.share.nodeIndex, nodeName, b.buildWorkerResult(startTime, usageSamples))
}

func (b *Benchmark) adoptPlan(ctx context.Context) (startTime time.Time, _ error) {
	dsns, waitStart := b.target.listDSNs(), time.Now()
	conn, err := dialForMaintenance(ctx, dsns[b.share.nodeIndex])
	if err != nil {
		return startTime, err
	}
	defer conn.Close()
	var plan runPlan
	b.progress.Printf("waiting for the coordinator")
	if err := waitForMessage(ctx, conn, planMessageName, &plan, func() bool { return plan.StartTime.After(waitStart) }); err != nil {
		return startTime, err
	}
	plan.Options.ThreadCount, plan.Options.ReceiptSampleSize = b.options.ThreadCount, max(1, plan.Options.ReceiptSampleSize/len(dsns))
	if err := plan.Options.validate(); err != nil {
		return startTime, err
	}
	b.options, b.firstGroup, b.groupCount, b.runNumber = plan.Options, plan.FirstGroup, plan.GroupCount, plan.RunNumber
	b.distributions, b.receipts = newDistributions(b.options, b.target.parties), newReceiptLog(b.receipts.trust, b.options)
	b.fillPools()
	return plan.StartTime, nil
}

// writeMessage commits the chunks in order, so a message is complete once the one without remaining bytes exists.
func writeMessage(ctx context.Context, dsns []string, dsnIndex int, name string, message any) error {
	conn := &failoverConnection{dsns: dsns, dsnIndex: dsnIndex}
	defer conn.close()
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(message); err != nil {
		return err
	}
	content := append([]byte{messageVersion}, s2.Encode(nil, encoded.Bytes())...)
	remainingBytes := int64(len(content))
	for chunk := range slices.Chunk(content, messageChunkBytes) {
		remainingBytes -= int64(len(chunk))
		err := conn.commitWithRetries(ctx, func(conn *sqlclient.Conn) error {
			_, err := conn.Exec("INSERT INTO "+messageTable+" VALUES (?, ?, ?)", name, remainingBytes, chunk)
			return err
		})
		if err != nil {
			return fmt.Errorf("write the message %s to %s: %w", name, messageTable, err)
		}
	}
	return nil
}

func readMessage[Message any](conn *sqlclient.Conn, name string) (message Message, _ error) {
	var content []byte
	isComplete := false
	_, err := conn.Query("SELECT remaining_bytes, chunk FROM "+messageTable+" WHERE name = ? ORDER BY remaining_bytes DESC",
		func(row *sqlclient.Row) { content, isComplete = append(content, row.Bytes(1)...), row.Int(0) == 0 }, name)
	switch {
	case err != nil:
		return message, err
	case !isComplete || len(content) == 0:
		return message, errors.New("it has not been written")
	case content[0] != messageVersion:
		return message, fmt.Errorf("version=%d, expected %d: the coordinator and the workers must be of one release", content[0], messageVersion)
	}
	if content, err = s2.Decode(nil, content[1:]); err == nil {
		err = gob.NewDecoder(bytes.NewReader(content)).Decode(&message)
	}
	return message, err
}

// waitForMessage polls for maintenanceTimeout until isCurrent accepts message. The table need not exist yet.
func waitForMessage[Message any](ctx context.Context, conn *sqlclient.Conn, name string, message *Message, isCurrent func() bool) (err error) {
	for deadline := time.Now().Add(maintenanceTimeout); ; {
		*message, err = readMessage[Message](conn, name)
		if err == nil {
			if isCurrent() {
				return nil
			}
			err = errors.New("it belongs to an earlier run")
		}
		isExpired := time.Now().After(deadline)
		if !isExpired {
			isExpired = notify.Sleep(ctx, messagePollInterval) != nil
		}
		if isExpired {
			return fmt.Errorf("wait for the message %s in %s: %w", name, messageTable, err)
		}
	}
}
