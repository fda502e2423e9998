//go:build !amd64 || purego

package merkle

var hasLanes = false

func hashLanes(*[laneCount]*byte, *[laneCount]uint32, *[laneCount]*Hash) {
	panic("merkle: hashLanes requires hasLanes")
}
