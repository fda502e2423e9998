// Package verifier implements the verifier role, which has two independent loops. The countersigner
// signs a statement for every interval that the node has replayed. The witness compares checkpoints
// with other nodes and never waits for replay. docs/internals/verification.md describes both.
package verifier

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/keyindex"
	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/party/contention"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/role/verifier/console"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	checkInterval         = 250 * time.Millisecond
	idleCheckInterval     = time.Second
	keyIndexDirectoryName = "keyindex"
	statementFileName     = "quorum-statement"
	statementSaveInterval = 5 * time.Second
)

var statementFormat = durable.Format{Name: "vinterdb quorum statement", Version: 1}

// environment holds what the parts of a verifier share.
type environment struct {
	runtime      *node.Runtime
	ledger       *ledger.Store
	state        *state.Store
	payloads     *payload.Store
	forkDetector *integrity.ForkDetector
	signatures   *signatureLog
	submitter    *submitter
}

type verifier struct {
	*environment
	source            *partynode.Node
	signer            *countersigner
	collector         *quorumCollector
	witness           *witness
	clocks            *clockMonitor
	earlierStatements *statementHistory
}

// Run runs a verifier until ctx ends or I/O fails. It is a node.RoleFunc.
func Run(ctx context.Context, runtime *node.Runtime) (err error) {
	source, err := partynode.Open(ctx, runtime, partynode.Options{
		DiscardAbove:          func(height proof.Height) error { return discardAbove(runtime, height) },
		FindMaxTransferHeight: findMaxTransferHeight,
		Inventory:             newInventoryHooks(runtime),
	})
	if err != nil {
		return err
	}
	defer func(ctx context.Context) { err = errors.Join(err, source.Close(ctx)) }(ctx)
	group, ctx := errgroup.WithContext(ctx)
	conflicts := new(contention.Tracker)
	group.Go(func() error {
		return source.Run(ctx, func(_ *proof.Batch, result *replay.Result) error {
			conflicts.CountConflicts(result.Outcomes)
			return nil
		})
	})
	group.Go(func() error { return verifySource(ctx, runtime, source, conflicts) })
	return group.Wait()
}

// verifySource countersigns and witnesses source, which the caller keeps current.
func verifySource(ctx context.Context, runtime *node.Runtime, source *partynode.Node, conflicts *contention.Tracker) (err error) {
	keys, err := loadSigningKeys(runtime)
	if err != nil {
		return err
	}
	signatures, err := openSignatureLog(runtime.FS, runtime.GetDataPath(signatureFileName))
	if err != nil {
		return err
	}
	defer signatures.close()
	keyIndex, err := keyindex.Open(keyindex.Options{
		FS: runtime.FS, Directory: runtime.GetDataPath(keyIndexDirectoryName), Store: source.State, Logger: runtime.Logger,
		OnPersisted: source.SetMaxSealedHeight, ReadVersions: source.NewSealedReader(ctx).ReadVersions,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, keyIndex.Close()) }()

	submitter := newSubmitter(runtime)
	shared := &environment{runtime, source.Ledger, source.State, source.Payloads.Store, source.ForkDetector, signatures, submitter}
	earlierStatements := new(statementHistory)
	signer := &countersigner{environment: shared, keyIndex: keyIndex, keys: keys, fetchFallbackRecords: source.FetchFallbackRecords}
	onQuorum := func(statement proof.QuorumStatement) {
		signer.storeOfferBefore(&statement)
		keyIndex.SetQuorumStatement(statement)
		source.SetQuorumStatement(statement)
		earlierStatements.addStatement(statement)
	}
	collector := &quorumCollector{environment: shared, onQuorum: onQuorum, peers: map[proof.NodeID]*peerRecord{}}
	witness := &witness{environment: shared, recordDenial: source.Subscriber.RecordDeniedCheckpoint, observedHeads: map[observedHeadKey]observedHead{}}
	clocks := &clockMonitor{environment: shared, peerClocks: map[proof.PartyID]clockReading{}}
	signer.onPublish = collector.acceptOwnProgress
	receipts := &receiptChecker{shared, source.Ledger.Membership().NewTrust(), collector, witness}
	witness.recheckReceipt = receipts.recheckReceipt
	source.Comparer.SetCheckpointAheadHandler(witness.acceptCheckpointAhead)
	verifier := &verifier{shared, source, signer, collector, witness, clocks, earlierStatements}
	if err := errors.Join(signer.publishSignatures(), verifier.loadStatement()); err != nil {
		return err
	}

	prover := audit.NewProver(audit.Source{
		Ledger: source.Ledger, State: source.State, KeyIndex: keyIndex, GetStatement: verifier.getProvableStatement,
		Keyring:      source.NewKeyring(requestrecord.NewCipher(runtime.Self.Party, runtime.PartySecret), nil),
		RequestBatch: func() { submitter.requestSubmission(proof.Hash{}) },
	})
	defer prover.Close()
	prover.Mount(runtime)
	(&partyServer{shared, collector, witness}).registerServices(source)
	source.ServeInventories(signer.findOffer)
	runtime.Endpoint.Handle(lastSignatureService, collector.serveLastSignatureQuery)
	runtime.HandleHTTP("POST /v1/receipts", httpapi.ScopeAudit, integrity.NewDocumentHandler(receipts.checkDocument))
	webConsole := console.Mount(runtime, source, prover, conflicts)
	verifier.registerStatus()

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return source.ReportReplay(ctx, submitter.log) })
	group.Go(func() error { return source.RetireBaseRuns(ctx, keyIndex.ListCountersignedBaseRuns) })
	group.Go(func() error { return source.PublishInventories(ctx, signer.prepareInventory) })
	for _, run := range []func(context.Context) error{signer.run, (&gossip{shared, collector, witness, clocks}).run, submitter.run, submitter.log.Run, verifier.runChecks, webConsole.Run} {
		group.Go(func() error { return run(ctx) })
	}
	return errors.Join(group.Wait(), verifier.saveStatement(), earlierStatements.saveStatements(runtime))
}

// discardAbove removes what a stopped verifier has derived from the batches above height, which a fork
// recovery abandons. Its countersignatures for them are kept beside the branch.
func discardAbove(runtime *node.Runtime, height proof.Height) error {
	return errors.Join(
		keyindex.DiscardFrom(runtime.FS, runtime.GetDataPath(keyIndexDirectoryName), height),
		abandonSignatures(runtime.FS, runtime.GetDataPath(signatureFileName), runtime.GetDataPath(integrity.BranchDirectoryName), height))
}

// runChecks runs the checks that depend on the passage of time.
func (verifier *verifier) runChecks(ctx context.Context) error {
	savedStatement, savedAt := verifier.collector.getStatement(), time.Now()
	for delay, knownAlarmCount := checkInterval, 0; ; {
		if err := notify.Sleep(ctx, delay); err != nil {
			return err
		}
		height := verifier.ledger.Height()
		delay = checkInterval
		if height == verifier.clocks.sampledHeight && verifier.witness.probe == nil {
			delay = idleCheckInterval
		}
		err := errors.Join(
			verifier.signatures.getFailure(),
			verifier.witness.checkObservedHeads(verifier.source.Subscriber.GetNewestConfirmation(), verifier.source.Comparer.GetNewestConfirmation()),
			verifier.clocks.checkNewestBatch(height, verifier.source.Subscriber.IsFresh(height)),
			verifier.forkDetector.Follower.RecordQuorumStatement(verifier.collector.getStatement()),
			verifier.collector.raiseOpenDisputes(time.Now()))
		if alarmCount := len(verifier.runtime.Alarms.ListActive()); alarmCount != knownAlarmCount {
			knownAlarmCount = alarmCount
			verifier.collector.changes.Broadcast() // This sends a summary to the party's replicas.
		}
		if statement := verifier.collector.getStatement(); statement != savedStatement && time.Since(savedAt) >= statementSaveInterval {
			savedStatement, savedAt, err = statement, time.Now(), errors.Join(err, verifier.saveStatement())
		}
		if err != nil {
			return err
		}
	}
}

func (verifier *verifier) getProvableStatement() (proof.QuorumStatement, bool) {
	// After a power loss the stored statement can be ahead of the state.
	if statement := verifier.collector.getStatement(); statement != nil && statement.LastHeight <= verifier.state.Height() {
		return *statement, true
	}
	return proof.QuorumStatement{}, false
}

// saveStatement lets a verifier that restarts without its peers still serve proofs.
func (verifier *verifier) saveStatement() error {
	statement := verifier.collector.getStatement()
	if statement == nil {
		return nil
	}
	return statementFormat.WriteFile(verifier.runtime.FS, verifier.runtime.GetDataPath(statementFileName), statement.Append(nil))
}

// loadStatement selects the newest stored statement that no fork recovery has abandoned.
func (verifier *verifier) loadStatement() error {
	earlier, earlierErr := readStatements(verifier.runtime, statementHistoryFileName)
	newest, newestErr := readStatements(verifier.runtime, statementFileName)
	for _, statement := range append(earlier, newest...) {
		own, found, err := verifier.signatures.findCovering(statement.LastHeight)
		if err != nil {
			return err
		}
		if found && own.Statement == statement.Statement {
			verifier.collector.statement = &statement
			verifier.earlierStatements.addStatement(statement)
		}
	}
	if statement := verifier.collector.statement; statement != nil {
		verifier.collector.onQuorum(*statement)
	}
	return errors.Join(earlierErr, newestErr)
}
