package statesync

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/vinterhall/vinterdb/internal/storage/state/baserun"
	"github.com/vinterhall/vinterdb/proof"
)

// FetchRunFrames is a baserun.FetchFunc. It asks the other parties' verifiers, because the party's own nodes share its archive.
func (client Client) FetchRunFrames(ctx context.Context, request []byte, readResponse func(io.Reader) error) error {
	var failures []error
	for _, peer := range client.ListPeers() {
		if peer.Party == client.Party || peer.Role != proof.RoleVerifier {
			continue
		}
		err := client.callPeer(ctx, peer, frameRunRequest, request, readResponse)
		if err == nil || ctx.Err() != nil {
			return err
		}
		failures = append(failures, fmt.Errorf("peer %s: %w", peer.Name, err))
	}
	if len(failures) == 0 {
		return baserun.ErrNoPeers
	}
	return errors.Join(failures...)
}
