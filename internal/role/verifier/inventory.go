package verifier

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/vinterhall/vinterdb/internal/audit/keyindex"
	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/internal/storage/inventory"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// The role's part of an inventory is the outline of the key index and, in the party's own, the countersignatures.

const (
	// offerFileName has the last anchors before the newest maxStoredOffers configuration changes. A verifier that such a change
	// has admitted signs from there on, so it cannot start with a later key index.
	offerFileName   = "inventory-offers"
	maxStoredOffers = 64
)

var offerFormat = durable.Format{Name: "vinterdb inventory offers", Version: 1}

// offer is the outline of a quorum statement's key index.
type offer struct {
	statement proof.QuorumStatement
	outline   keyindex.Outline
}

// prepareInventory returns nil while the key index has no signed interval. It takes the outline first, so that the countersignatures cover it.
func (signer *countersigner) prepareInventory() partynode.ExportFunc {
	outline, found := signer.keyIndex.DescribeSigned()
	if !found {
		return nil
	}
	return func(addFile inventory.AddFileFunc) error {
		file, err := signer.runtime.FS.Open(signer.runtime.GetDataPath(signatureFileName))
		if err != nil {
			return err
		}
		defer file.Close()
		size := durable.FileHeaderSize + int64(signer.signatures.published.Load().count)*signatureEntrySize
		return errors.Join(addFile.AddBytes(keyindex.OutlineFileName, outline.EncodeFile()), addFile(signatureFileName, io.NewSectionReader(file, 0, size)))
	}
}

func (signer *countersigner) getCurrentOffer() (_ offer, found bool) {
	anchor, found := signer.keyIndex.AcquireAnchor()
	if !found {
		return offer{}, false
	}
	defer anchor.Release()
	return offer{anchor.Statement, anchor.Describe()}, true
}

// readOffers returns the stored offers, oldest first. A damaged file only makes a new party copy all history.
func readOffers(runtime *node.Runtime) (offers []offer) {
	content, _ := offerFormat.ReadFile(runtime.FS, runtime.GetDataPath(offerFileName))
	for reader := canon.NewReader(content); reader.Remaining() > 0 && reader.Err() == nil; {
		if stored := (offer{proof.ReadQuorumStatement(&reader), keyindex.ReadOutline(&reader)}); reader.Err() == nil {
			offers = append(offers, stored)
		}
	}
	return offers
}

// storeOfferBefore precedes the move of the key index's anchor to next.
func (signer *countersigner) storeOfferBefore(next *proof.QuorumStatement) {
	current, found := signer.getCurrentOffer()
	if !found || current.statement.MembershipHash == next.MembershipHash || len(current.outline.BaseRuns) == 0 {
		return
	}
	offers := append(readOffers(signer.runtime), current)
	var content []byte
	for _, stored := range offers[max(0, len(offers)-maxStoredOffers):] {
		content = stored.outline.Append(stored.statement.Append(content))
	}
	if err := offerFormat.WriteFile(signer.runtime.FS, signer.runtime.GetDataPath(offerFileName), content); err != nil {
		signer.runtime.Logger.Warn("store the key index's outline for a new party", "error", err)
	}
}

// findOwnSignature returns that of a verifier in statement. canStart is false if it lacks one that the verifier owes.
func findOwnSignature(id proof.NodeID, statement *proof.QuorumStatement, membership *proof.Membership) (signature *proof.NodeSignature, canStart bool) {
	if index := slices.IndexFunc(statement.Signatures, func(signature proof.NodeSignature) bool { return signature.Node == id }); index >= 0 {
		return &statement.Signatures[index], true
	}
	_, isMember := membership.FindNode(id)
	return nil, !isMember
}

// findOffer returns the newest key index after which peer skips no countersignature.
func (signer *countersigner) findOffer(peer proof.Node) (*partynode.InventoryOffer, error) {
	offers := readOffers(signer.runtime)
	if current, found := signer.getCurrentOffer(); found {
		offers = append(offers, current)
	}
	for _, candidate := range slices.Backward(offers) {
		statement := &candidate.statement
		root, err := signer.ledger.RootAt(statement.LastHeight) // A fork recovery may have abandoned it.
		if _, canStart := findOwnSignature(peer.ID, statement, signer.ledger.Membership().At(statement.LastHeight)); canStart && err == nil && root == statement.LogRoot {
			return &partynode.InventoryOffer{Statement: *statement, BaseRuns: candidate.outline.BaseRuns, ExportRole: func(addFile inventory.AddFileFunc) error {
				return addFile.AddBytes(keyindex.OutlineFileName, candidate.outline.EncodeFile())
			}}, nil
		}
	}
	return nil, fmt.Errorf("this verifier has no key index from before the first interval that %s must sign", peer.Name)
}

func newInventoryHooks(runtime *node.Runtime) partynode.InventoryHooks {
	return partynode.InventoryHooks{
		Verify: func(directory string, statement *proof.QuorumStatement, membership *proof.Membership) ([]keyrun.BaseRun, error) {
			return verifyOffer(runtime, directory, statement, membership)
		},
		Adopt: func(directory string) error { return adoptInventory(runtime, directory) },
	}
}

// verifyOffer also replaces the countersignatures in directory with the node's own one in statement, if there is one.
func verifyOffer(runtime *node.Runtime, directory string, statement *proof.QuorumStatement, membership *proof.Membership) ([]keyrun.BaseRun, error) {
	outline, err := keyindex.ReadOutlineFile(runtime.FS, directory)
	if err == nil {
		err = outline.Verify(&statement.Statement)
	}
	if err != nil {
		return nil, err
	}
	own, canStart := findOwnSignature(runtime.Self.ID, statement, membership)
	if !canStart {
		return nil, fmt.Errorf("the statement at height=%d lacks the signature of %s, which must sign up to there", statement.LastHeight, runtime.Self.Name)
	}
	path := runtime.FS.PathJoin(directory, signatureFileName)
	if err := runtime.FS.RemoveAll(path); err != nil || own == nil {
		return outline.BaseRuns, errors.Join(err, durable.SyncDirectory(runtime.FS, directory))
	}
	log, err := openSignatureLog(runtime.FS, path)
	if err != nil {
		return nil, err
	}
	return outline.BaseRuns, errors.Join(log.appendEntry(proof.Countersignature{Statement: statement.Statement, NodeSignature: *own}), log.syncEntries(), log.close())
}

// adoptInventory moves the files from directory to a verifier that has just joined.
func adoptInventory(runtime *node.Runtime, directory string) error {
	fileSystem, keyIndexDirectory := runtime.FS, runtime.GetDataPath(keyIndexDirectoryName)
	if _, err := fileSystem.Stat(fileSystem.PathJoin(directory, keyindex.OutlineFileName)); err == nil {
		if err := runtime.RemoveDataPath(keyIndexDirectoryName); err != nil {
			return err
		}
	}
	if err := durable.MakeDirectory(fileSystem, keyIndexDirectory); err != nil {
		return err
	}
	for name, destination := range map[string]string{signatureFileName: runtime.Config.DataDirectory, keyindex.OutlineFileName: keyIndexDirectory} {
		if err := fileSystem.Rename(fileSystem.PathJoin(directory, name), fileSystem.PathJoin(destination, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := durable.SyncDirectory(fileSystem, destination); err != nil {
			return err
		}
	}
	return nil
}
