package sibling

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const serviceName = "sibling/1"

// Every frame holds the sender's applied height.
const (
	frameAcknowledgement byte = iota
	// frameRequest is also an acknowledgement. The listener answers it with frameReport or frameRefusal.
	frameRequest
	frameReport
	frameRefusal
	// frameHealth continues with the sender's health. It and the later kinds need transport.RevisionFormat4.
	frameHealth
	// The listener answers frameReadHeightRequest with frameReadHeight or frameRefusal.
	frameReadHeightRequest
	frameReadHeight
)

// maxOpenRequests bounds what waits in the socket of a paused sibling.
const maxOpenRequests = 4

// link is the dialed connection to one sibling. Its channels have a capacity of 1.
type link struct {
	peer                                                     proof.Node
	acknowledgementDue, requestDue, readHeightDue, healthDue chan struct{}
	isConnected                                              bool
	stop                                                     context.CancelFunc // nil until Run starts the link
	// health counts for remainingPeriodCount more of this node's periods.
	health               health
	remainingPeriodCount int
	isCurrentRelease     bool
}

func newLink(peer proof.Node) *link {
	return &link{
		peer: peer, acknowledgementDue: make(chan struct{}, 1), requestDue: make(chan struct{}, 1), readHeightDue: make(chan struct{}, 1), healthDue: make(chan struct{}, 1),
	}
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (group *Group) setConnected(sibling *link, isConnected bool) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	sibling.isConnected = isConnected
	if state := group.barrier.siblings[sibling.peer.ID]; state != nil {
		state.hasLostConnection = !isConnected
	}
}

func (group *Group) runLink(ctx context.Context, conn *transport.Conn, sibling *link) error {
	isCurrentRelease := conn.Revision() >= transport.RevisionFormat4
	group.mutex.Lock()
	sibling.isCurrentRelease = isCurrentRelease
	group.mutex.Unlock()
	group.setConnected(sibling, true)
	defer group.setConnected(sibling, false)
	// requestTimes has one element for each unanswered request.
	requestTimes, answered := make(chan time.Time, maxOpenRequests), make(chan struct{}, 1)
	directions, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	directions.Go(func() error {
		for {
			kind, height, err := group.receiveHeight(conn)
			if err != nil {
				return err
			} else if len(requestTimes) == 0 {
				return errors.New("a report answers no request")
			}
			requestTime := <-requestTimes
			switch kind {
			case frameReport:
				group.addReport(sibling, report{height, requestTime, time.Now()})
			case frameReadHeight:
				group.addReadHeight(readHeight{height, requestTime})
			}
			sendSignal(answered)
		}
	})
	directions.Go(func() error {
		err := group.sendHeight(conn, frameAcknowledgement)
		for err == nil {
			var requestDue, readHeightDue <-chan struct{}
			if len(requestTimes) < maxOpenRequests {
				requestDue = sibling.requestDue
			}
			// One request serves all the reads that began during the previous one.
			if len(requestTimes) == 0 && isCurrentRelease {
				readHeightDue = sibling.readHeightDue
			}
			select {
			case <-ctx.Done():
				err = ctx.Err()
			case <-answered:
			case <-sibling.acknowledgementDue:
				err = group.sendHeight(conn, frameAcknowledgement)
			case <-sibling.healthDue:
				if isCurrentRelease {
					err = group.sendHeight(conn, frameHealth)
				}
			case <-requestDue:
				requestTimes <- time.Now()
				err = group.sendHeight(conn, frameRequest)
			case <-readHeightDue:
				requestTimes <- time.Now()
				err = group.sendHeight(conn, frameReadHeightRequest)
			}
		}
		return err
	})
	return directions.Wait()
}

func (group *Group) serveSibling(_ context.Context, conn *transport.Conn) error {
	if conn.Peer().Party != group.config.Self.Party {
		return fmt.Errorf("node %s belongs to another party", conn.Peer().Name)
	}
	for {
		kind, _, err := group.receiveHeight(conn)
		switch {
		case err != nil:
		case kind == frameReadHeightRequest:
			err = group.sendReadHeight(conn)
		case kind != frameRequest:
		case time.Since(group.startTime) <= MaxCommitDelay:
			// The previous process may have acknowledged more. After MaxCommitDelay, every reader has that anyway.
			err = group.sendHeight(conn, frameRefusal)
		default:
			err = group.sendHeight(conn, frameReport)
		}
		if err != nil {
			return err
		}
	}
}

func (group *Group) sendReadHeight(conn *transport.Conn) error {
	height, found := group.config.FindReadHeight()
	if !found {
		return group.sendHeight(conn, frameRefusal)
	}
	return conn.Send(frameReadHeight, canon.AppendUvarint(nil, height))
}

func (group *Group) sendHeight(conn *transport.Conn, kind byte) error {
	group.mutex.Lock()
	payload := canon.AppendUvarint(nil, group.appliedHeight)
	if kind == frameHealth {
		payload = canon.AppendBool(payload, group.health.isSlow)
		for _, duration := range []time.Duration{group.health.delay, group.health.queueDelay, group.health.replayCost} {
			payload = canon.AppendVarint(payload, duration)
		}
	}
	group.mutex.Unlock()
	return conn.Send(kind, payload)
}

// receiveHeight records the next frame as an acknowledgement, and the health in it.
func (group *Group) receiveHeight(conn *transport.Conn) (kind byte, _ proof.Height, _ error) {
	kind, payload, err := conn.Receive(0)
	if err != nil {
		return 0, 0, err
	}
	reader := canon.NewReader(payload)
	height := proof.Height(reader.ReadUvarint())
	var received health
	if kind == frameHealth {
		received = health{reader.ReadBool(), time.Duration(reader.ReadVarint()), time.Duration(reader.ReadVarint()), time.Duration(reader.ReadVarint())}
	}
	if err := reader.Finish(); err != nil {
		return 0, 0, err
	}
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if sibling := group.links[conn.Peer().ID]; sibling != nil && kind == frameHealth {
		sibling.health, sibling.remainingPeriodCount = received, healthPeriodCount
	}
	group.barrier.acknowledge(conn.Peer().ID, height)
	group.releaseDue()
	return kind, height, nil
}
