package changefeed

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"

	"github.com/vinterhall/vinterdb/proof"
)

// Cursors that name no event.
const (
	CursorStart = "start"
	CursorNow   = "now"
)

const cursorVersion = 1

// ErrInvalidRequest is wrapped by errors that no retry and no other replica node will cure.
var ErrInvalidRequest = errors.New("invalid change feed request")

// ErrBehind means that this node has not applied the cursor's height yet.
var ErrBehind = errors.New("this node is behind the cursor")

// cursor follows all events up to completedHeight and the first eventCount events of the next height.
type cursor struct {
	completedHeight proof.Height
	eventCount      uint64
}

// getNewestHeight returns the last height that the consumer has seen any part of.
func (c cursor) getNewestHeight() proof.Height {
	return c.completedHeight + proof.Height(min(c.eventCount, 1))
}

// formatCursor adds a checksum over the subscribed tables and the newest batch, so that a cursor is
// refused for other tables, on another network, and after a fork recovery abandoned its events.
func (feed *Feed) formatCursor(c cursor) (string, error) {
	if height := c.getNewestHeight(); feed.checksum == "" || height != feed.checksumHeight {
		batchHash := feed.ledger.Membership().Latest().NetworkID
		if height > 0 {
			header, err := feed.ledger.ReadHeader(height)
			if err != nil {
				return "", err
			}
			batchHash = header.Hash()
		}
		checksum := sha256.Sum256(fmt.Appendf(batchHash[:], "%q", feed.names))
		feed.checksum, feed.checksumHeight = fmt.Sprintf("%x", checksum[:6]), height
	}
	text := make([]byte, 0, 64)
	for _, number := range [...]uint64{cursorVersion, uint64(c.completedHeight), c.eventCount} {
		text = append(strconv.AppendUint(text, number, 10), '-')
	}
	return string(append(text, feed.checksum...)), nil
}

func (feed *Feed) parseCursor(text string) (parsed cursor, err error) {
	switch text {
	case CursorStart:
		return cursor{}, nil
	case CursorNow:
		return cursor{completedHeight: feed.state.Height()}, nil
	}
	var version int
	if _, err := fmt.Sscanf(text, "%d-%d-%d-", &version, &parsed.completedHeight, &parsed.eventCount); err != nil || version != cursorVersion {
		return parsed, fmt.Errorf("%w: cursor=%q, expected %q, %q or an event's cursor", ErrInvalidRequest, text, CursorStart, CursorNow)
	}
	if height := max(parsed.completedHeight, parsed.getNewestHeight()); height > feed.state.Height() {
		return parsed, fmt.Errorf("%w: it needs height=%d", ErrBehind, height)
	}
	expected, err := feed.formatCursor(parsed)
	if err == nil && expected != text {
		err = fmt.Errorf("%w: cursor=%q belongs to other tables, another network or an abandoned branch", ErrInvalidRequest, text)
	}
	return parsed, err
}
