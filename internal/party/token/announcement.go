package token

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// announcementService tells a node of the same party that a token has changed, because its replay can lag without a bound.
// The request has the record's name and a height that includes the change. The reply is empty.
const announcementService = "token-announcement/1"

const (
	announcementFrameKind byte = 1
	// replayTimeout is how long a node delays its reply to apply the change first.
	replayTimeout       = 2 * time.Second
	announcementTimeout = 2 * replayTimeout
)

var errChangeNotApplied = errors.New("the token has just been created or revoked, and this node has not replayed that yet")

// announcedChanges has the height of the last announced change of each record. It is not durable, because a starting node
// accepts no token until it has caught up.
type announcedChanges struct {
	mutex   sync.Mutex
	heights map[string]proof.Height
}

// addChange also forgets the changes up to appliedHeight.
func (changes *announcedChanges) addChange(recordName string, height, appliedHeight proof.Height) {
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	changes.heights[recordName] = max(changes.heights[recordName], height)
	maps.DeleteFunc(changes.heights, func(_ string, height proof.Height) bool { return height <= appliedHeight })
}

func (changes *announcedChanges) getHeight(recordName string) proof.Height {
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	return changes.heights[recordName]
}

// writeRecord commits a token's record. On return, only the unconfirmedNodes of the party can answer from the earlier record.
func (directory *Directory) writeRecord(ctx context.Context, replica Replica, recordName string, record []byte) (unconfirmedNodes []string, _ error) {
	if err := replica.WritePartyRecord(ctx, recordName, record); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
	defer cancel()
	runtime, request := directory.runtime, canon.AppendUvarint(canon.AppendString(nil, recordName), directory.store.Height())
	sendAnnouncement := func(_ context.Context, conn *transport.Conn) error {
		err := conn.Send(announcementFrameKind, request)
		if err == nil {
			_, _, err = conn.Receive(announcementTimeout)
		}
		return err
	}
	var calls sync.WaitGroup
	var resultMutex sync.Mutex
	for _, peer := range runtime.Endpoint.ListPartyNodes(runtime.Self.Party) {
		if peer.ID == runtime.Self.ID {
			continue
		}
		calls.Go(func() {
			if err := runtime.Endpoint.Call(ctx, peer, announcementService, sendAnnouncement); err != nil {
				runtime.Logger.Warn("a node did not confirm the change of a token, which takes effect there once it has caught up", "peer", peer.Name, "error", err)
				resultMutex.Lock()
				defer resultMutex.Unlock()
				unconfirmedNodes = append(unconfirmedNodes, peer.Name)
			}
		})
	}
	calls.Wait()
	return unconfirmedNodes, nil
}

func (directory *Directory) serveAnnouncement(ctx context.Context, conn *transport.Conn) error {
	if peer := conn.Peer(); peer.Party != directory.runtime.Self.Party {
		return fmt.Errorf("%s does not belong to party %s", peer.Name, directory.runtime.PartyName)
	}
	_, payload, err := conn.Receive(announcementTimeout)
	if err != nil {
		return err
	}
	reader := canon.NewReader(payload)
	recordName, height := reader.ReadString(), proof.Height(reader.ReadUvarint())
	if err := reader.Finish(); err != nil {
		return err
	}
	directory.announced.addChange(recordName, height, directory.store.Height())
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	_ = directory.store.WaitForHeight(ctx, height) // After the timeout, Authenticate refuses the token until that height.
	return conn.Send(announcementFrameKind, nil)
}
