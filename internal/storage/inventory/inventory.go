// Package inventory keeps, in a party's archive, the small files without which a verifier cannot use its sealed history.
//
// An inventory is a stream of files, each a name as bytes, a uvarint length and the content. The stream is cut into parts, which
// are objects named after their hash, so that a later inventory uploads only the parts that have changed. The manifest is the one
// object that is overwritten. It has an HMAC, a height and the hashes of the parts.
package inventory

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	objectKind       = "inventory"
	maxPartBytes     = 4 << 20
	maxManifestBytes = 32 << 20
)

// ErrNotFound means that the archive answers, but has no inventory.
var ErrNotFound = errors.New("the archive has no inventory")

// AddFileFunc adds a file to an inventory. name is a relative path with slashes. It reads content before it returns.
type AddFileFunc func(name string, content *io.SectionReader) error

// Location is where one party's inventory is.
type Location struct {
	Archive   *archive.Archive
	NetworkID proof.Hash
	Party     proof.PartyID
	// Secret authenticates the manifest.
	Secret []byte
}

type manifest struct {
	height     proof.Height
	partHashes []proof.Hash
}

// formatObjectName takes the zero hash for the manifest. No two parties share an object, so each deletes only its own.
func (location *Location) formatObjectName(partHash proof.Hash) archive.ObjectName {
	return archive.NewObjectName(objectKind, sha256.Sum256(canon.AppendUvarint(slices.Concat(location.NetworkID[:], partHash[:]), location.Party)))
}

func (location *Location) computeTag(content []byte) []byte {
	mac := hmac.New(sha256.New, location.Secret)
	mac.Write([]byte("vinterdb inventory 1\x00" + location.formatObjectName(proof.Hash{})))
	mac.Write(content)
	return mac.Sum(nil)
}

func (location *Location) readObject(ctx context.Context, object *archive.Object) (content []byte, _ error) {
	err := location.Archive.ReadFrames(ctx, object, 0, 1, func(_ int, frame []byte) error {
		content = slices.Clone(frame)
		return nil
	})
	return content, err
}

func (location *Location) writeObject(ctx context.Context, partHash proof.Hash, content []byte) error {
	var builder archive.ObjectBuilder
	builder.AddFrame(content)
	return location.Archive.PutObject(ctx, location.formatObjectName(partHash), &builder)
}

func (location *Location) readManifest(ctx context.Context) (manifest, error) {
	name := location.formatObjectName(proof.Hash{})
	if exists, err := location.Archive.HasObject(ctx, name); err != nil {
		return manifest{}, err
	} else if !exists {
		return manifest{}, ErrNotFound
	}
	content, err := location.readObject(ctx, &archive.Object{Name: name, MaxFrameBytes: maxManifestBytes, VerifyFrame: func(_ int, content []byte) error {
		if len(content) < sha256.Size || !hmac.Equal(content[:sha256.Size], location.computeTag(content[sha256.Size:])) {
			return errors.New("it was altered, or written with another party secret")
		}
		return nil
	}})
	if err != nil {
		return manifest{}, err
	}
	reader := canon.NewReader(content[sha256.Size:])
	return manifest{proof.Height(reader.ReadUvarint()), proof.ReadHashes(&reader)}, reader.Finish()
}

func (location *Location) writeManifest(ctx context.Context, written manifest) error {
	content := proof.AppendHashes(canon.AppendUvarint(nil, written.height), written.partHashes)
	return location.writeObject(ctx, proof.Hash{}, append(location.computeTag(content), content...))
}

func (location *Location) readPart(ctx context.Context, expected proof.Hash) ([]byte, error) {
	return location.readObject(ctx, &archive.Object{Name: location.formatObjectName(expected), MaxFrameBytes: maxPartBytes, VerifyFrame: func(_ int, content []byte) error {
		if actual := proof.Hash(sha256.Sum256(content)); actual != expected {
			return fmt.Errorf("expected hash %s, actual %s", expected, actual)
		}
		return nil
	}})
}
