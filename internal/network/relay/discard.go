package relay

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// DiscardStreams causes the log the traffic that the party node self would, without verifying or storing
// anything. Benchmarks use it in place of a party. It starts at height 1 and runs until ctx ends.
func DiscardStreams(ctx context.Context, endpoint *transport.Endpoint, self, leader proof.Node) error {
	membership := endpoint.Membership()
	rank := slices.Index(listPartyNodesByRank(membership, self.Party), self)
	if rank > 1 || self.Role != proof.RoleReplica {
		return nil
	}
	logNodes := slices.DeleteFunc(listLogNodesByPreference(membership, self.Party), func(peer proof.Node) bool { return peer == leader })
	logNodes = append(logNodes, leader)
	group, ctx := errgroup.WithContext(ctx)
	discardFrames := func(peer proof.Node, isStatusConnection bool, firstKind byte, firstPayload []byte) {
		group.Go(func() error {
			return endpoint.Call(ctx, peer, ServiceName, func(ctx context.Context, conn *transport.Conn) error {
				return discardConnection(ctx, conn, isStatusConnection, firstKind, firstPayload)
			})
		})
	}
	for index, peer := range logNodes {
		discardFrames(peer, true, frameWatch, canon.AppendBool(nil, index == 1))
	}
	if rank == 0 {
		discardFrames(logNodes[0], false, frameSubscribe, logPrefix{root: new(merkle.Tree).Root()}.encode())
	}
	return group.Wait()
}

func discardConnection(ctx context.Context, conn *transport.Conn, isStatusConnection bool, firstKind byte, firstPayload []byte) error {
	const partyNodeCount = 4
	next, pollDelay := poll{prefix: unknownPrefix}, keepAliveInterval
	if isStatusConnection {
		next.challenge, pollDelay = make(challenge, partyNodeCount*nonceSize), time.Duration(0)
	}
	var buffer []byte
	err := conn.Send(firstKind, firstPayload)
	for kind := frameStatus; err == nil; kind, buffer, err = conn.ReceiveInto(buffer, receiveTimeout) {
		if kind == frameStatus {
			go func() {
				if notify.Sleep(ctx, pollDelay) == nil {
					_ = conn.Send(framePoll, next.encode()) // After a failure, Receive fails too.
				}
			}()
		}
	}
	return err
}
