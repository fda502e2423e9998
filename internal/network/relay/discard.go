package relay

import (
	"context"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// DiscardStreams causes the log the traffic that the party node self would, without verifying or storing
// anything. Benchmarks use it in place of a party. It starts at height 1 and runs until ctx ends.
func DiscardStreams(ctx context.Context, endpoint *transport.Endpoint, self, leader proof.Node) error {
	source, isAssigned := findAssignedLogNode(endpoint.Membership(), self.Party, leader)
	switch rank := len(listUpstreamSiblings(endpoint.Membership(), self)); {
	case rank == 1:
		source = listSecondLogNodes(endpoint.Membership(), self.Party, leader)[0]
	case rank > 0 || !isAssigned:
		return nil
	}
	return endpoint.Call(ctx, source, ServiceName, func(_ context.Context, conn *transport.Conn) error {
		err := conn.Send(frameSubscribe, logPrefix{root: new(merkle.Tree).Root()}.encode())
		for kind := frameStatus; err == nil; kind, _, err = conn.Receive(receiveTimeout) {
			if kind == frameStatus {
				_ = conn.Send(framePoll, logPrefix{}.encode()) // After a failure, Receive fails too.
			}
		}
		return err
	})
}
