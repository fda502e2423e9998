package verifier

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/internal/party/verifierclient"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const minSummaryInterval = 50 * time.Millisecond

// partyServer is the verifier's side of package verifierclient.
type partyServer struct {
	*environment
	collector *quorumCollector
	witness   *witness
}

func (server *partyServer) registerServices(source *partynode.Node) {
	server.runtime.Endpoint.Handle(verifierclient.JoinPointService, server.serveJoinPoint)
	server.runtime.Endpoint.Handle(verifierclient.StatementService, func(_ context.Context, conn *transport.Conn) error {
		if statement := server.collector.getStatement(); statement != nil {
			return conn.Send(verifierclient.FrameKind, statement.Append(nil))
		}
		return nil
	})
	for service, handler := range map[string]transport.Handler{
		verifierclient.SummaryService: server.serveSummaries, verifierclient.SignatureService: server.serveSignatures,
		verifierclient.HistoryService: source.NewHistoryHandler(),
	} {
		server.runtime.Endpoint.Handle(service, func(ctx context.Context, conn *transport.Conn) error {
			if peer := conn.Peer(); peer.Party != server.runtime.Self.Party {
				return fmt.Errorf("%s does not belong to party %s", peer.Name, server.runtime.PartyName)
			}
			return handler(ctx, conn)
		})
	}
}

func (server *partyServer) serveJoinPoint(_ context.Context, conn *transport.Conn) error {
	statement := server.collector.getStatement()
	if statement == nil {
		return nil
	}
	encoded, err := server.ledger.EncodeJoinPoint(statement)
	if err != nil {
		return err
	}
	return conn.Send(verifierclient.FrameKind, encoded)
}

func (server *partyServer) serveSummaries(ctx context.Context, conn *transport.Conn) error {
	var reports notify.Signal
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for {
			_, payload, err := conn.Receive(verifierclient.ReceiveTimeout)
			if err != nil {
				return err
			}
			reader := canon.NewReader(payload)
			report := integrity.ReadReport(&reader)
			if err := reader.Finish(); err != nil {
				return err
			}
			server.witness.acceptReport(conn.Peer(), report)
			reports.Broadcast()
		}
	})
	group.Go(func() error {
		for reporter := server.forkDetector.NewReporter(conn.Peer()); ; {
			reported, collectorChanged, evidenceChanged := reports.Changed(), server.collector.changes.Changed(), server.forkDetector.Changed()
			summary := verifierclient.Summary{
				Report: reporter.BuildReport(), CountersignedHeights: server.collector.listHeights(), Statement: server.collector.getStatement(),
				Alarms: slices.DeleteFunc(server.runtime.Alarms.ListActive(), integrity.HasEvidence),
			}
			if err := conn.Send(verifierclient.FrameKind, summary.Encode()); err != nil {
				return err
			}
			if err := notify.Sleep(ctx, minSummaryInterval); err != nil {
				return err
			}
			select {
			case <-reported:
			case <-collectorChanged:
			case <-evidenceChanged:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	return group.Wait()
}

func (server *partyServer) serveSignatures(_ context.Context, conn *transport.Conn) error {
	for {
		_, payload, err := conn.Receive(verifierclient.ReceiveTimeout)
		if err != nil {
			return err
		}
		reader := canon.NewReader(payload)
		height, limit := proof.Height(reader.ReadUvarint()), min(reader.ReadUvarint(), verifierclient.MaxSignaturesPerReply)
		if err := reader.Finish(); err != nil {
			return err
		}
		signatures, err := server.signatures.readFrom(height, int(limit))
		if err != nil {
			return err // runChecks reports it, unless the verifier has stopped and closed the file.
		}
		reply := canon.AppendCount(nil, len(signatures))
		for _, signature := range signatures {
			reply = signature.Append(reply)
		}
		if err := conn.Send(verifierclient.FrameKind, reply); err != nil {
			return err
		}
	}
}
