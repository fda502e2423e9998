package archive

import (
	"errors"

	"github.com/vinterhall/vinterdb/internal/base/durable"
)

// objectDamageError locates the frame that a missing or altered object did not supply. It wraps durable.ErrCorrupt.
type objectDamageError struct {
	file       *File
	frameIndex int
	cause      error
}

func (damage *objectDamageError) Error() string { return damage.cause.Error() }

func (damage *objectDamageError) Unwrap() error { return damage.cause }

// IsObjectDamage reports whether err wraps the failure of File.ReadAt on a missing or altered object.
func IsObjectDamage(err error) bool {
	_, isDamage := errors.AsType[*objectDamageError](err)
	return isDamage
}

// IsObjectRestored reports whether err satisfies IsObjectDamage and the failed read now succeeds. It can wait for the network.
func IsObjectRestored(err error) bool {
	damage, isDamage := errors.AsType[*objectDamageError](err)
	if !isDamage {
		return false
	}
	_, err = damage.file.readFrame(damage.frameIndex)
	return err == nil
}

// ByteRange is the offsets [Start, End).
type ByteRange struct{ Start, End uint64 }

// ListDamagedRanges returns the bytes that Unseal would now replace with zeros. It leaves other errors to Unseal.
func (archive *Archive) ListDamagedRanges(path string) (ranges []ByteRange) {
	file, err := archive.Open(path)
	if err != nil {
		return nil
	}
	for index := range file.frames {
		if _, err := file.readFrame(index); errors.Is(err, durable.ErrCorrupt) {
			start := uint64(index) * frameBytes
			ranges = append(ranges, ByteRange{start, min(start+frameBytes, uint64(file.size))})
		}
	}
	return ranges
}
