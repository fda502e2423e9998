package memorybudget

import "sync/atomic"

// UncountedBytes is the memory that a Reservation may hold beyond what it has taken from its pool, so
// that small users never touch the shared counter. For 10,000 connections it amounts to 625 MiB.
const UncountedBytes = 64 << 10

// Pool limits the sum of many reservations. It is safe for concurrent use.
type Pool struct {
	// Limit is in bytes, and must not change after the first reservation.
	Limit     int64
	usedBytes atomic.Int64
}

// Reservation is one user's share of a pool. It is unlimited if Pool is nil, and not safe for concurrent use.
type Reservation struct {
	Pool       *Pool
	takenBytes int64
}

// GrowTo makes the reservation cover size bytes. If the pool has too few, it returns false and changes nothing.
func (reservation *Reservation) GrowTo(size int64) bool { return reservation.GrowBeyondLimit(size, 0) }

// GrowBeyondLimit is GrowTo, except that the pool may exceed its limit by excessBytes.
func (reservation *Reservation) GrowBeyondLimit(size, excessBytes int64) bool {
	shortage := size - reservation.takenBytes
	if shortage <= UncountedBytes || reservation.Pool == nil {
		return true
	}
	return reservation.takeBytes(shortage, excessBytes)
}

func (reservation *Reservation) takeBytes(byteCount, excessBytes int64) bool {
	if reservation.Pool.usedBytes.Add(byteCount)-excessBytes > reservation.Pool.Limit {
		reservation.Pool.usedBytes.Add(-byteCount)
		return false
	}
	reservation.takenBytes += byteCount
	return true
}

// Release returns everything to the pool. The reservation can grow again afterwards.
func (reservation *Reservation) Release() { reservation.ShrinkTo(0) }

// ShrinkTo returns to the pool what the reservation has taken beyond size bytes.
func (reservation *Reservation) ShrinkTo(size int64) {
	if excess := reservation.takenBytes - size; excess > 0 {
		reservation.Pool.usedBytes.Add(-excess)
		reservation.takenBytes = size
	}
}
