package backup

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/proof"
)

const manifestType proof.DocumentType = "backup"

const (
	manifestFileName = "backup.json"
	// historyDirectoryName holds a state without secondary indexes, which a restore derives anyway. The name
	// keeps a node from opening it.
	historyDirectoryName = "history"
)

// The versions of a Manifest. They are independent of proof.FormatVersion.
const (
	// initialVersion is what a node serves. In a directory it means that the state is in
	// partynode.StateDirectoryName if that is a directory, and otherwise in historyDirectoryName.
	initialVersion = 1
	// historyVersion means that the state is in historyDirectoryName.
	historyVersion = 2
)

// Manifest authenticates a backup. The ledger and the payloads reach Checkpoint, and the state reaches Statement, which
// is nil before the first quorum. A restored node replays the heights between them.
type Manifest struct {
	proof.Envelope
	Checkpoint proof.CheckpointProof `json:"checkpoint"`
	Statement  *proof.StatementProof `json:"statement,omitempty"`
}

// keepLaterHeights keeps a node that lags behind the backup from shortening it. previous is zero for a new backup.
func (manifest *Manifest) keepLaterHeights(previous Manifest) {
	if previous.Checkpoint.Height > manifest.Checkpoint.Height {
		manifest.Checkpoint = previous.Checkpoint
	}
	if previous.Statement != nil && (manifest.Statement == nil || previous.Statement.LastHeight > manifest.Statement.LastHeight) {
		manifest.Statement = previous.Statement
	}
}

// getStateHeight returns 0 without a Statement.
func (manifest Manifest) getStateHeight() proof.Height {
	if manifest.Statement == nil {
		return 0
	}
	return manifest.Statement.LastHeight
}

func checkManifestVersion(version uint32) error {
	if version < initialVersion || version > historyVersion {
		return fmt.Errorf("%w: the backup has version=%d, this release supports up to %d; upgrade VinterDB",
			proof.ErrUnsupportedVersion, version, historyVersion)
	}
	return nil
}

// readManifest returns the unverified manifest of the backup in directory.
func readManifest(directory string) (manifest Manifest, err error) {
	content, err := os.ReadFile(filepath.Join(directory, manifestFileName))
	if err != nil {
		return Manifest{}, err
	}
	// The version comes first, because a newer one may have unknown members.
	if json.Unmarshal(content, &manifest.Envelope) == nil {
		err = checkManifestVersion(manifest.Version)
	}
	if err == nil {
		err = proof.UnmarshalStrict(content, &manifest)
	}
	if err != nil {
		return Manifest{}, fmt.Errorf("%s: %w", manifestFileName, err)
	}
	return manifest, nil
}

// writeManifest completes the backup in directory, whose state is in the subdirectory stateName.
func writeManifest(directory, stateName string, manifest Manifest) error {
	manifest.Version = initialVersion
	if stateName == historyDirectoryName {
		manifest.Version = historyVersion
	}
	content, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(vfs.Default, filepath.Join(directory, manifestFileName), content)
}

// findStateName returns the subdirectory with the state of the backup in directory. manifest is zero for a new backup.
func (manifest Manifest) findStateName(directory string) string {
	if info, err := os.Stat(filepath.Join(directory, partynode.StateDirectoryName)); manifest.Version == initialVersion && err == nil && info.IsDir() {
		return partynode.StateDirectoryName
	}
	return historyDirectoryName
}

func verifyManifest(genesis *proof.Genesis, manifest Manifest) error {
	trust, err := proof.NewTrust(genesis)
	if err == nil {
		err = checkManifestVersion(manifest.Version)
	}
	if err == nil {
		err = trust.VerifyEnvelope(proof.NewEnvelope(manifest.Type, manifest.NetworkID), manifestType)
	}
	if err == nil {
		_, err = trust.VerifyCheckpoint(&manifest.Checkpoint)
	}
	if err == nil && manifest.Statement != nil {
		_, err = trust.VerifyStatement(manifest.Statement)
	}
	return err
}
