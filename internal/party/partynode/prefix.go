package partynode

import (
	"context"
	"errors"
	"io"

	"github.com/vinterhall/vinterdb/internal/party/statesync"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// A request to prefixService has two heights. The response has the covers of the log tree and the result tree between them.
const prefixService = "verifier-prefix/1"

// appendCovers proves that the trees at logHeight and resultHeight are prefixes of those at lastHeight.
func (partyNode *Node) appendCovers(buffer []byte, logHeight, resultHeight, lastHeight proof.Height) ([]byte, error) {
	if max(logHeight, resultHeight) > lastHeight || lastHeight > partyNode.State.Height() {
		return nil, state.ErrHeightNotApplied
	}
	logCover, logErr := merkle.AppendCover(nil, partyNode.Ledger.Tree(), uint64(logHeight), uint64(lastHeight))
	resultCover, err := merkle.AppendCover(nil, partyNode.State.ResultTree(), uint64(resultHeight), uint64(lastHeight))
	return proof.AppendHashes(proof.AppendHashes(buffer, logCover), resultCover), errors.Join(logErr, err)
}

func (partyNode *Node) servePrefixProofs() {
	statesync.Handle(partyNode.runtime.Endpoint, prefixService, func(_ context.Context, _ proof.Node, output io.Writer, _ byte, request []byte) error {
		reader := canon.NewReader(request)
		height := proof.Height(reader.ReadUvarint())
		covers, err := partyNode.appendCovers(nil, height, height, proof.Height(reader.ReadUvarint()))
		if err == nil {
			_, err = output.Write(covers)
		}
		return err
	})
}

// confirmPrefix returns a height up to maxHeight at which the node's trees are prefixes of a quorum statement's. It is for a node whose
// disk cannot hold the batches up to that statement.
func (partyNode *Node) confirmPrefix(ctx context.Context, maxHeight proof.Height) (proof.Height, error) {
	const maxCoverBytes = 2 * (2*64*merkle.HashSize + 2)
	point, err := verifierclient.FetchJoinPoint(ctx, partyNode.runtime)
	if err != nil {
		return 0, err
	}
	statement := &point.Statement
	height := min(maxHeight, statement.LastHeight)
	batches, logErr := merkle.LoadFrontier(partyNode.Ledger.Tree(), uint64(height))
	results, err := merkle.LoadFrontier(partyNode.State.ResultTree(), uint64(height))
	if err := errors.Join(logErr, err); err != nil {
		return 0, err
	}
	client, request := partyNode.getVerifierClient(), canon.AppendUvarint(canon.AppendUvarint(nil, height), statement.LastHeight)
	err = client.TryPeers(ctx, func(peer proof.Node) error {
		return client.Call(ctx, peer, prefixService, 0, request, func(response io.Reader) error {
			encoded, err := io.ReadAll(io.LimitReader(response, maxCoverBytes))
			reader := canon.NewReader(encoded)
			return errors.Join(err,
				new(batches.Clone()).VerifyRoot(uint64(statement.LastHeight), proof.ReadHashes(&reader), statement.LogRoot),
				new(results.Clone()).VerifyRoot(uint64(statement.LastHeight), proof.ReadHashes(&reader), statement.ResultRoot))
		})
	})
	if err != nil {
		return 0, err
	}
	return height, nil
}
