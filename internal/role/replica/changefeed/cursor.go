package changefeed

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
)

// Cursors that name no event.
const (
	CursorStart = "start"
	CursorNow   = "now"
	// CursorSnapshot is CursorNow, preceded by the rows at that height.
	CursorSnapshot = "snapshot"
)

// ErrInvalidRequest is wrapped by errors that no retry and no other replica node will cure.
var ErrInvalidRequest = errors.New("invalid change feed request")

// ErrBehind means that this node has not applied the cursor's height yet.
var ErrBehind = errors.New("this node is behind the cursor")

// cursor follows all events up to completedHeight and the first eventCount events of the next height.
type cursor struct {
	completedHeight proof.Height
	eventCount      uint64
	// lacksInsert says that the last counted event is the delete of a key's old spelling. The following insert has the
	// same eventCount, because earlier releases sent one update for both.
	lacksInsert bool
}

// partialCursorVersion encodes cursor.lacksInsert.
const partialCursorVersion = 3

func (c *cursor) advancePast(change *history.Change) {
	if !c.lacksInsert {
		c.eventCount++
	}
	c.lacksInsert = change.PrecedesInsert
}

// includesEvent reports whether c is at or after the cursor of an event of the same height.
func (c *cursor) includesEvent(event cursor) bool {
	return event.completedHeight == c.completedHeight &&
		(event.eventCount < c.eventCount || event.eventCount == c.eventCount && (event.lacksInsert || !c.lacksInsert))
}

// getNewestHeight returns the last height that the consumer has seen any part of.
func (c *cursor) getNewestHeight() proof.Height {
	return c.completedHeight + proof.Height(min(c.eventCount, 1))
}

// selectCursorVersion returns 2 within a height that has an operation on a table, where version 1 counted
// other events. Any other cursor without lacksInsert means the same to every release.
func (feed *Feed) selectCursorVersion(c cursor) uint64 {
	if c.lacksInsert {
		return partialCursorVersion
	}
	if c.eventCount > 0 && feed.timeline.HasTableOperation(c.getNewestHeight()) {
		return 2
	}
	return 1
}

// getChecksum covers the subscribed tables and a cursor's newest batch, so that the cursor is
// refused for other tables, on another network, and after a fork recovery abandoned its events.
func (feed *Feed) getChecksum(height proof.Height) (string, error) {
	if feed.checksum == "" || height != feed.checksumHeight {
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
	return feed.checksum, nil
}

func (feed *Feed) formatCursor(c cursor) (string, error) {
	checksum, err := feed.getChecksum(c.getNewestHeight())
	text := make([]byte, 0, 64)
	for _, number := range [...]uint64{feed.selectCursorVersion(c), uint64(c.completedHeight), c.eventCount} {
		text = append(strconv.AppendUint(text, number, 10), '-')
	}
	return string(append(text, checksum...)), err
}

func newMalformedCursorError(text string) error {
	return fmt.Errorf("%w: cursor=%.200q, expected %q, %q, %q or an event's cursor", ErrInvalidRequest, text, CursorStart, CursorNow, CursorSnapshot)
}

func newForeignCursorError(text string) error {
	return fmt.Errorf("%w: cursor=%.200q belongs to other tables, another network or an abandoned branch", ErrInvalidRequest, text)
}

func (feed *Feed) parseCursor(text string) (parsed cursor, err error) {
	switch text {
	case CursorStart:
		return cursor{}, nil
	case CursorNow:
		return cursor{completedHeight: feed.timeline.LastHeight}, nil
	}
	var version uint64
	if _, err := fmt.Sscanf(text, "%d-%d-%d-", &version, &parsed.completedHeight, &parsed.eventCount); err != nil || version < 1 || version > partialCursorVersion {
		return parsed, newMalformedCursorError(text)
	}
	parsed.lacksInsert = version == partialCursorVersion && parsed.eventCount > 0
	if height := max(parsed.completedHeight, parsed.getNewestHeight()); height > feed.timeline.LastHeight {
		return parsed, fmt.Errorf("%w: it needs height=%d", ErrBehind, height)
	}
	expected, err := feed.formatCursor(parsed)
	if err != nil || expected == text {
		return parsed, err
	}
	if version != 1 || expected[1:] != text[1:] {
		return parsed, newForeignCursorError(text)
	}
	replacement, err := feed.formatCursor(cursor{completedHeight: parsed.completedHeight})
	return parsed, cmp.Or(err, fmt.Errorf("%w: cursor=%q is from an earlier release, which had other events for the schema change at height=%d; use cursor=%q to receive that height again",
		ErrInvalidRequest, text, parsed.getNewestHeight(), replacement))
}
