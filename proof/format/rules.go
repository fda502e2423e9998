// Package format defines the format versions of a ledger and the differences between them.
//
// A body, a schema and an expression each start with the lowest version that can express their content, so
// each value has one encoding, and a value without newer features is readable by older releases. A decoder
// accepts the versions up to that of its Rules.
package format

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// LatestVersion is the newest version of the ledger formats and replay rules that this release supports.
const LatestVersion = 4

// ErrInactive is wrapped by every error that reports a feature of a version that the network has not activated.
var ErrInactive = errors.New("format version is not active")

// Rules selects the decoders, limits and work constants of one format version. Replay derives it from each
// batch's header. The zero value is the rules of LatestVersion.
//
// Each difference between versions is a named method, so that callers never compare version numbers.
type Rules struct {
	// versionOffset is LatestVersion minus the version.
	versionOffset int64
}

// NewRules returns the rules of version.
func NewRules(version uint32) Rules { return Rules{LatestVersion - int64(version)} }

// Version returns the format version.
func (rules Rules) Version() uint32 { return uint32(LatestVersion - rules.versionOffset) }

// RequireVersion returns an error that wraps ErrInactive if feature, which needs version, is not available.
func (rules Rules) RequireVersion(version uint32, feature string) error {
	if version <= rules.Version() {
		return nil
	}
	return fmt.Errorf("%w: %s needs format version %d, and the network runs version %d; upgrade the nodes, then propose activate-format %d",
		ErrInactive, feature, version, rules.Version(), version)
}

// ReadVersion reads the first byte of an encoding, and fails reader unless the rules accept that version.
func (rules Rules) ReadVersion(reader *canon.Reader) uint32 {
	version := uint32(reader.ReadUint8())
	if version < 1 || version > rules.Version() {
		reader.Failf("format version=%d, expected 1 to %d", version, rules.Version())
	}
	return version
}

// CheckLowestVersion fails reader unless an encoding declares the lowest version that can express its content.
func CheckLowestVersion(reader *canon.Reader, declaredVersion, lowestVersion uint32) {
	if declaredVersion != lowestVersion {
		reader.Failf("format version=%d, expected %d for this content", declaredVersion, lowestVersion)
	}
}
