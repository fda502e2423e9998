package logclient

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
)

// A follower of an earlier release refuses an activation that the leader orders.
func TestOnlyTheLeadersRefusalOfAProposalIsFinal(t *testing.T) {
	for _, leaderReply := range []Reply{{Code: CodeOrdered, Height: 7}, {Code: CodeInvalid, Detail: "refused by the leader"}} {
		var refusalCount atomic.Int64
		endpoint := startLogNodes(t, func(_ context.Context, index int, conn *transport.Conn) error {
			for isLeader := index == 0; ; {
				kind, _, err := conn.Receive(IdleTimeout)
				switch {
				case err != nil:
				case kind == KindPing:
					err = conn.Send(KindStatus, Status{Term: 1, IsLeader: isLeader}.Encode(transport.RevisionFormat4))
				case !isLeader:
					refusalCount.Add(1)
					err = conn.Send(KindReply, Reply{Code: CodeInvalid, Detail: "unsupported format version"}.Encode())
				case refusalCount.Load() <= 2: // A third refusal is a retry, so the client has read an earlier one.
					err = conn.Send(KindReply, Reply{Code: CodeOverloaded}.Encode())
				default:
					err = conn.Send(KindReply, leaderReply.Encode())
				}
				if err != nil {
					return err
				}
			}
		})
		change := &proof.ConfigChange{Action: proof.ConfigAction{SetPartyNodes: &proof.PartyNodes{Party: 1}}}
		height, err := ProposeConfigChange(t.Context(), change, endpoint)
		require.Equal(t, leaderReply.Err(), err)
		require.Equal(t, leaderReply.Height, height)
	}
}
