package partynode

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/party/statesync"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/storage/inventory"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// A verifier without an inventory of its own asks another party's, and verifies the answer against a quorum statement. For what no
// root covers, it compares a hash with those of a quorum.

// A request to inventoryService has one of these kinds and, for a hash, a height.
const (
	inventoryService                                         = "verifier-inventory/1"
	requestInventory, requestPositionHash, requestResultHash = 1, 2, 3
)

// statementFileName has a ledger.JoinPoint as bytes, and the covers from the ends of the sealed ledger and of the results to its statement.
const statementFileName = "statement"

// InventoryOffer is the key index of a quorum statement.
type InventoryOffer struct {
	Statement  proof.QuorumStatement
	BaseRuns   []keyrun.BaseRun
	ExportRole ExportFunc
}

// InventoryHooks is a verifier's part of a join. directory has the role's files of an inventory.
type InventoryHooks struct {
	// Verify checks another party's files against a statement whose membership is given, and returns the statement's base runs.
	Verify func(directory string, statement *proof.QuorumStatement, membership *proof.Membership) ([]keyrun.BaseRun, error)
	// Adopt takes over the files once the state has joined. It may be called again after a crash.
	Adopt func(directory string) error
}

// ServeInventories makes a verifier answer those of other parties. findOffer selects the statement from which a peer can continue.
func (partyNode *Node) ServeInventories(findOffer func(peer proof.Node) (*InventoryOffer, error)) {
	slot := make(chan struct{}, 1) // Each answer reads data of every height.
	statesync.Handle(partyNode.runtime.Endpoint, inventoryService, func(ctx context.Context, peer proof.Node, output io.Writer, kind byte, request []byte) error {
		select {
		case slot <- struct{}{}:
			defer func() { <-slot }()
		case <-ctx.Done():
			return ctx.Err()
		}
		if peer.Role != proof.RoleVerifier {
			return fmt.Errorf("%s has role %s, expected %s", peer.Name, peer.Role, proof.RoleVerifier)
		} else if kind == requestInventory {
			offer, err := findOffer(peer)
			if err != nil {
				return err
			}
			return partyNode.writeOfferedInventory(ctx, output, offer)
		}
		reader, computeHash := canon.NewReader(request), partyNode.State.HashResults
		if kind == requestPositionHash {
			computeHash = partyNode.Ledger.HashPositions
		}
		hash, err := computeHash(ctx, proof.Height(reader.ReadUvarint()))
		if err == nil {
			_, err = output.Write(hash[:])
		}
		return err
	})
}

func (partyNode *Node) writeOfferedInventory(ctx context.Context, output io.Writer, offer *InventoryOffer) error {
	if !partyNode.runtime.Archive.IsRemote() || !partyNode.State.CanExportInventory() || keyrun.CountBases(offer.BaseRuns) < 2 {
		return errors.New("this verifier has no base in a remote archive")
	}
	buffered, height := bufio.NewWriterSize(output, 256<<10), offer.Statement.LastHeight
	addFile := inventory.NewStreamWriter(buffered)
	sealedHeight, err := partyNode.Ledger.ExportSealed(addFile.InDirectory(LedgerDirectoryName), height)
	if err != nil {
		return err
	}
	boundary, err := partyNode.State.ExportInventory(addFile.InDirectory(StateDirectoryName), offer.BaseRuns)
	if err != nil {
		return err
	}
	point, pointErr := partyNode.Ledger.EncodeJoinPoint(&offer.Statement)
	proofs, err := partyNode.appendCovers(canon.AppendBytes(nil, point), sealedHeight, boundary, height)
	if err := errors.Join(pointErr, err, offer.ExportRole(addFile.InDirectory(roleDirectoryName))); err != nil {
		return err
	}
	err = addFile.AddBytes(statementFileName, proofs)
	if err := errors.Join(err, buffered.Flush()); err != nil {
		return err
	}
	return partyNode.runtime.Archive.WaitForUploads(ctx)
}

// downloadPeerInventory fills directory from the first verifier whose inventory is valid.
func (partyNode *Node) downloadPeerInventory(ctx context.Context, directory string) error {
	if _, err := verifierclient.FetchJoinPoint(ctx, partyNode.runtime); err != nil { // It asks all at once, which spares a new network the timeouts.
		return err
	}
	client := partyNode.getVerifierClient()
	return client.TryPeers(ctx, func(peer proof.Node) error {
		err := client.Call(ctx, peer, inventoryService, requestInventory, nil, func(stream io.Reader) error {
			return inventory.ReadStream(stream, partyNode.runtime.FS, directory, partyNode.newFileChecker())
		})
		if err != nil {
			return err
		}
		return partyNode.verifyPeerInventory(ctx, peer, directory)
	})
}

// isInventoryFile accepts any file of the state and the role, which take only those that they know.
func isInventoryFile(name string) bool {
	directory, rest, _ := strings.Cut(name, "/")
	return name == statementFileName || directory == LedgerDirectoryName && ledger.ExportedNamePattern.MatchString(rest) ||
		directory == StateDirectoryName && rest != "" && strings.Count(rest, "/") <= 1 || directory == roleDirectoryName && rest != "" && !strings.Contains(rest, "/")
}

// newFileChecker keeps a peer from filling the disk, and from adding a file that a store would trust.
func (partyNode *Node) newFileChecker() func(name string, size uint64) error {
	const minFileBytes = 4 << 10
	remainingBytes := partyNode.getMaxLocalBytes() / 2
	return func(name string, size uint64) error {
		if !isInventoryFile(name) {
			return fmt.Errorf("unexpected file %q", name)
		} else if size = max(size, minFileBytes); size > remainingBytes {
			return errors.New("the inventory exceeds half of storage.max_local_mib")
		}
		remainingBytes -= size
		return nil
	}
}

// verifyPeerInventory adds the inventory's head. The results are confirmed once the state has joined.
func (partyNode *Node) verifyPeerInventory(ctx context.Context, peer proof.Node, directory string) error {
	runtime, fileSystem := partyNode.runtime, partyNode.runtime.FS
	encoded, err := durable.ReadFile(fileSystem, fileSystem.PathJoin(directory, statementFileName))
	reader := canon.NewReader(encoded)
	encodedPoint, logCover, resultCover := reader.ReadBytes(), proof.ReadHashes(&reader), proof.ReadHashes(&reader)
	if err := cmp.Or(err, reader.Finish()); err != nil {
		return err
	}
	point, err := verifierclient.VerifyJoinPoint(runtime, encodedPoint)
	if err != nil {
		return err
	}
	statement, membership := &point.Statement, point.GetStatementMembership()
	runs, err := partyNode.options.Inventory.Verify(fileSystem.PathJoin(directory, roleDirectoryName), statement, membership)
	if err != nil {
		return err
	}
	stored, err := state.ReadInventory(fileSystem, fileSystem.PathJoin(directory, StateDirectoryName))
	if err == nil {
		err = stored.Verify(statement.Statement, resultCover, runs)
	}
	if err == nil {
		err = partyNode.markPendingObjects(ctx, peer, directory, stored, statement.LastHeight)
	}
	if err == nil {
		err = stored.CheckRuns(ctx, runtime.Archive)
	}
	if err != nil {
		return err
	}
	otherParties := slices.DeleteFunc(slices.Clone(membership.Parties), func(party proof.Party) bool { return party.ID == runtime.Self.Party })
	head := inventoryHead{
		LogHead:  proof.LogHead{Epoch: statement.Epoch, Height: statement.LastHeight, Root: statement.LogRoot},
		branchID: point.GetMembership().GetBranchID(), attesterCount: max(1, min(membership.Quorum(), len(otherParties))),
	}
	if err := partyNode.verifySealedLedger(ctx, fileSystem.PathJoin(directory, LedgerDirectoryName), point, logCover, head.attesterCount); err != nil {
		return fmt.Errorf("the sealed ledger: %w", err)
	}
	return durable.WriteFile(fileSystem, fileSystem.PathJoin(directory, headFileName), head.encode())
}

func (partyNode *Node) verifySealedLedger(ctx context.Context, directory string, point *ledger.JoinPoint, cover []proof.Hash, attesterCount int) (err error) {
	options := partyNode.getLedgerOptions()
	if options.Directory = directory; !partyNode.hasPath(directory) {
		return nil
	}
	store, err := ledger.Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	if err := store.VerifyAdopted(point, cover); err != nil {
		return err
	}
	hash, err := store.HashPositions(ctx, store.Height())
	if err != nil {
		return err
	}
	return partyNode.confirmHash(ctx, requestPositionHash, store.Height(), hash, attesterCount)
}

// confirmHash returns nil once the verifiers of attesterCount other parties have answered a request with expected.
func (partyNode *Node) confirmHash(ctx context.Context, kind byte, height proof.Height, expected proof.Hash, attesterCount int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	lastErr := errors.New("too few verifiers")
	hasConfirmed := map[proof.PartyID]bool{}
	for _, peer := range verifierclient.ListOtherVerifiers(partyNode.runtime) {
		calls.Go(func() {
			var actual proof.Hash
			err := partyNode.getStateClient().Call(ctx, peer, inventoryService, kind, canon.AppendUvarint(nil, height), func(response io.Reader) error {
				_, err := io.ReadFull(response, actual[:])
				return err
			})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil || actual != expected {
				lastErr = fmt.Errorf("%s: %w", peer.Name, cmp.Or(err, fmt.Errorf("expected hash %s, actual %s", expected, actual)))
			} else if hasConfirmed[peer.Party] = true; len(hasConfirmed) >= attesterCount {
				cancel()
			}
		})
	}
	if calls.Wait(); len(hasConfirmed) < attesterCount {
		return fmt.Errorf("%d parties confirm the inventory at height=%d, expected %d; last error: %w", len(hasConfirmed), height, attesterCount, lastErr)
	}
	return nil
}
