package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
)

const (
	readTimeout = 20 * time.Second
	// After a remote read has failed, others fail at once for retryDelayFactor times its duration. A reader with
	// another source thus spends at most a tenth of its time on the archive.
	retryDelayFactor = 9
	minRetryDelay    = time.Second
	// maxRemoteReads bounds the threads that a network file system can block.
	maxRemoteReads = 256
)

type readFailure struct {
	objectName string
	err        error
	retryTime  time.Time
}

func newLostObjectError(name string, cause error) error {
	return fmt.Errorf("%w: archive object %s is missing or truncated: %s", durable.ErrCorrupt, name, cause.Error())
}

// readObject may still write to destination after it has returned an error.
func (archive *Archive) readObject(name string, destination []byte, offset int64) error {
	err := archive.local.readObject(archive.lifetime, name, destination, offset)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if archive.remote == nil {
		if formerURL := archive.readMarkedURL(); formerURL != "" {
			return newUnavailableError(fmt.Errorf("no URL is configured, but objects were moved to %s", formerURL))
		}
		return newLostObjectError(name, err)
	}
	start := time.Now()
	if failure := archive.readFailure.Load(); failure != nil && start.Before(failure.retryTime) {
		return failure.err
	}
	err = archive.readRemoteObject(archive.lifetime, name, destination, offset)
	if errors.Is(err, ErrUnavailable) {
		archive.readFailure.Store(&readFailure{name, err, time.Now().Add(max(minRetryDelay, retryDelayFactor*time.Since(start)))})
	}
	return err
}

// repeatFailedRead returns an error while the object of the last failed read is unavailable. Otherwise reads resume at once.
func (archive *Archive) repeatFailedRead(ctx context.Context) error {
	failure := archive.readFailure.Load()
	if failure == nil {
		return nil
	}
	if err := archive.readRemoteObject(ctx, failure.objectName, make([]byte, 1), 0); errors.Is(err, ErrUnavailable) {
		return fmt.Errorf("read %s: %w", failure.objectName, err)
	}
	archive.readFailure.CompareAndSwap(failure, nil)
	return nil
}

func (archive *Archive) readRemoteObject(ctx context.Context, name string, destination []byte, offset int64) error {
	err := archive.readWithTimeout(ctx, name, destination, offset)
	if err == nil {
		return nil
	}
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrCorrupt) {
		return newUnavailableError(err)
	}
	if markerErr := archive.checkMarker(ctx); markerErr != nil {
		return markerErr
	}
	return newLostObjectError(name, err)
}

// readWithTimeout uses a goroutine, because nothing interrupts a read from a network file system that does not answer.
func (archive *Archive) readWithTimeout(ctx context.Context, name string, destination []byte, offset int64) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	select {
	case archive.readSlots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	result := make(chan error, 1)
	go func() {
		result <- archive.remote.readObject(ctx, name, destination, offset)
		<-archive.readSlots
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
