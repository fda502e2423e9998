package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
)

const (
	// Replay waits for frameTimeout before it asks other parties. Each timeout grows by a second per megabyte.
	readTimeout, frameTimeout = 20 * time.Second, 5 * time.Second
	// A read without an answer is repeated after a second, plus a second per megabyte.
	minRepeatInterval, repeatIntervalPerByte = time.Second, time.Microsecond
	// After a remote read has failed, others fail at once until it succeeds, or until the archive answers another read after
	// retryDelayFactor times its duration. A reader with another source thus spends at most a tenth of its time on the archive.
	retryDelayFactor = 9
	minRetryDelay    = time.Second
	probeInterval    = 100 * time.Millisecond
	// maxRemoteReads bounds the threads that a network file system can block.
	maxRemoteReads = 256
)

type readFailure struct {
	objectName string
	err        error
	retryTime  time.Time
	// isLimitedToObject is set from retryTime on, once the archive has answered another read. The failure then suspends none.
	isLimitedToObject atomic.Bool
}

func newMissingObjectError(name string) error { return fmt.Errorf("%w %s", ErrObjectMissing, name) }

func isFramedObject(name string) bool { return strings.HasSuffix(name, framedSuffix) }

// getSuspendingError returns the error with which remote reads now fail at once, or nil.
func (archive *Archive) getSuspendingError() error {
	if failure := archive.readFailure.Load(); failure != nil && !failure.isLimitedToObject.Load() {
		return failure.err
	}
	return nil
}

// readRange returns fewer than length bytes if the object ends before.
func (archive *Archive) readRange(ctx context.Context, name string, offset int64, length int, timeout time.Duration) ([]byte, error) {
	if !archive.hasOnlyRemoteFrames.Load() || !isFramedObject(name) {
		if data, err := archive.local.readRange(ctx, name, offset, length); !errors.Is(err, fs.ErrNotExist) {
			return data, err
		}
	}
	if archive.remote == nil {
		if formerURL := archive.readMarkedURL(); formerURL != "" {
			return nil, newUnavailableError(fmt.Errorf("no URL is configured, but objects were moved to %s", formerURL))
		}
		return nil, newMissingObjectError(name)
	}
	start := time.Now()
	if err := archive.getSuspendingError(); err != nil {
		return nil, err
	}
	if timeout == frameTimeout {
		if err := archive.silence.beginRead(); err != nil {
			return nil, err
		}
		defer archive.silence.endRead()
	}
	if data, isRead := archive.readDirectly(ctx, name, offset, length, start.Add(minRepeatInterval)); isRead {
		return data, nil
	}
	requestContext, cancel := context.WithDeadline(ctx, start.Add(timeout+time.Duration(length)*repeatIntervalPerByte))
	defer cancel()
	data, err := archive.readRemoteRange(requestContext, name, offset, length)
	if errors.Is(err, ErrUnavailable) && ctx.Err() == nil {
		failure := &readFailure{objectName: name, err: err, retryTime: time.Now().Add(max(minRetryDelay, retryDelayFactor*time.Since(start)))}
		if previous := archive.readFailure.Load(); (previous == nil || previous.isLimitedToObject.Load()) && archive.readFailure.CompareAndSwap(previous, failure) {
			go archive.probeRemote(failure)
		}
	}
	return data, err
}

func (archive *Archive) readExactRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	data, err := archive.readRange(ctx, name, offset, length, readTimeout)
	if err == nil && len(data) < length {
		return nil, fmt.Errorf("%w: archive object %s is truncated: expected %d bytes at offset=%d, actual %d", durable.ErrCorrupt, name, length, offset, len(data))
	}
	return data, err
}

// probeRemote repeats the failed read while it suspends the others.
func (archive *Archive) probeRemote(failure *readFailure) {
	for archive.WaitForRetry() && archive.readFailure.Load() == failure {
		if time.Now().After(failure.retryTime) && archive.checkMarker(archive.lifetime) == nil {
			failure.isLimitedToObject.Store(true)
			_ = archive.repeatFailedRead(archive.lifetime) // Upload reports the outage.
			return
		}
		_ = archive.repeatFailedRead(archive.lifetime) // As above.
	}
}

// readDirectly is the first attempt of a short read from S3.
func (archive *Archive) readDirectly(ctx context.Context, name string, offset int64, length int, deadline time.Time) (data []byte, isRead bool) {
	if archive.direct == nil || length > maxDirectBytes || ctx.Err() != nil || archive.lifetime.Err() != nil {
		return nil, false
	}
	select {
	case archive.readSlots <- struct{}{}:
		defer func() { <-archive.readSlots }()
	default:
		return nil, false
	}
	data, err := archive.direct.readRange(ctx, name, offset, length, deadline)
	if !errors.Is(err, errDirectReadsPaused) {
		archive.readCount.Add(1)
	}
	if err == nil {
		archive.silence.recordAnswer()
	}
	return data, err == nil
}

// repeatFailedRead returns an error while the object of the last failed read is unavailable. Otherwise reads resume at once.
func (archive *Archive) repeatFailedRead(ctx context.Context) error {
	failure := archive.readFailure.Load()
	if failure == nil {
		return nil
	}
	if _, err := archive.readRemoteRange(ctx, failure.objectName, 0, 1); errors.Is(err, ErrUnavailable) {
		return fmt.Errorf("read %s: %w", failure.objectName, err)
	}
	archive.readFailure.CompareAndSwap(failure, nil)
	return nil
}

func (archive *Archive) readRemoteRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	data, err := archive.readWithTimeout(ctx, name, offset, length)
	if err == nil {
		return data, nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, newUnavailableError(err)
	}
	if markerErr := archive.checkMarker(ctx); markerErr != nil {
		return nil, markerErr
	}
	return archive.readMissingRange(ctx, name, offset, length)
}

type readResult struct {
	data []byte
	err  error
}

// readWithTimeout returns the first answer to a request that it repeats at doubling intervals, so that one stuck connection
// costs little. It uses goroutines, because nothing interrupts a read from a network file system that does not answer.
func (archive *Archive) readWithTimeout(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout+time.Duration(length)*repeatIntervalPerByte)
	defer cancel()
	results, slots, interval := make(chan readResult), archive.readSlots, minRepeatInterval+time.Duration(length)*repeatIntervalPerByte
	var repetition <-chan time.Time
	for {
		select {
		case slots <- struct{}{}:
			slots, repetition, interval = nil, time.After(interval), 2*interval
			go func() {
				archive.readCount.Add(1)
				data, err := archive.remote.readRange(ctx, name, offset, length)
				if ctx.Err() == nil {
					archive.silence.recordAnswer()
				}
				<-archive.readSlots
				select {
				case results <- readResult{data, err}:
				case <-ctx.Done():
				}
			}()
		case <-repetition:
			slots = archive.readSlots
		case result := <-results:
			return result.data, result.err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
