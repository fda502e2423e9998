package relay

import (
	"context"
	"errors"
	"math/bits"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// The fetch service returns single batches. A request holds a height and a tree height, and the
// reply the result of ledger.Store.ProveBatch and the encoded batch.
const (
	fetchServiceName      = "ledger-fetch/1"
	frameFetch       byte = 1
)

func (server *Server) serveFetches(_ context.Context, conn *transport.Conn) error {
	for {
		_, payload, err := conn.Receive(receiveTimeout)
		if err != nil {
			return err
		}
		reader := canon.NewReader(payload)
		height, treeHeight := proof.Height(reader.ReadUvarint()), proof.Height(reader.ReadUvarint())
		hashes, proofErr := server.store.ProveBatch(height, treeHeight)
		encoded, readErr := server.store.ReadEncodedBatch(height)
		if err := errors.Join(reader.Finish(), proofErr, readErr); err != nil {
			return err
		}
		if err := conn.Send(frameFetch, proof.AppendHashes(nil, hashes), encoded); err != nil {
			return err
		}
	}
}

// Fetcher reads single batches of a known log from an untrusted peer.
type Fetcher struct {
	conn *transport.Conn
	head proof.LogHead
}

// CallFetcher connects to peer and runs use with a Fetcher for the log with the height and root of head.
func CallFetcher(ctx context.Context, endpoint *transport.Endpoint, peer proof.Node, head proof.LogHead, use func(Fetcher) error) error {
	return endpoint.CallAnyKey(ctx, peer, fetchServiceName, func(_ context.Context, conn *transport.Conn) error {
		return use(Fetcher{conn, head})
	})
}

// FetchBatch returns the verified batch at height, and the hashes that ledger.Store.RepairBatch takes.
func (fetcher Fetcher) FetchBatch(height proof.Height) (*proof.Batch, []proof.Hash, error) {
	if err := fetcher.requestBatch(height); err != nil {
		return nil, nil, err
	}
	return fetcher.receiveBatch(height)
}

// VisitBatches passes the verified batches from height on to visit, until that needs no more or the log ends. It
// requests ahead, so the Fetcher is unusable afterwards.
func (fetcher Fetcher) VisitBatches(height proof.Height, visit func(*proof.Batch) (needsMore bool)) error {
	const maxPendingRequests = 256
	for nextRequested, needsMore := height, true; height <= fetcher.head.Height && needsMore; height++ {
		for ; nextRequested < height+maxPendingRequests && nextRequested <= fetcher.head.Height; nextRequested++ {
			if err := fetcher.requestBatch(nextRequested); err != nil {
				return err
			}
		}
		batch, _, err := fetcher.receiveBatch(height)
		if err != nil {
			return err
		}
		needsMore = visit(batch)
	}
	return nil
}

func (fetcher Fetcher) requestBatch(height proof.Height) error {
	return fetcher.conn.Send(frameFetch, canon.AppendUvarint(canon.AppendUvarint(nil, height), fetcher.head.Height))
}

func (fetcher Fetcher) receiveBatch(height proof.Height) (*proof.Batch, []proof.Hash, error) {
	_, payload, err := fetcher.conn.Receive(receiveTimeout)
	if err != nil {
		return nil, nil, err
	}
	reader := canon.NewReader(payload)
	hashes := proof.ReadHashes(&reader)
	batch, err := proof.DecodeBatch(reader.ReadRaw(reader.Remaining()))
	if err == nil {
		err = ledger.VerifyBatchProof(height, batch, fetcher.head, hashes)
	}
	if err != nil {
		return nil, nil, err
	}
	return batch, hashes, nil
}

// FetchRoot returns the verified root of the log at height.
func (fetcher Fetcher) FetchRoot(height proof.Height) (proof.Hash, error) {
	batch, hashes, err := fetcher.FetchBatch(height)
	if err != nil {
		return proof.Hash{}, err
	}
	frontier, err := merkle.NewFrontier(uint64(height-1), hashes[:bits.OnesCount64(uint64(height-1))])
	if err != nil {
		return proof.Hash{}, err
	}
	frontier.Append(batch.Header.Hash())
	return frontier.Root(), nil
}
