package inventory

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// A file of minSeparateBytes has parts of its own, so that its growth changes no other file's.
	minSeparateBytes = 256 << 10
	// An unchanged part is uploaded again in one of rewritePeriod inventories, which replaces a lost or altered object.
	rewritePeriod = 32
)

// Publisher replaces the inventory of a Location. It is not safe for concurrent use.
type Publisher struct {
	location Location
	height   proof.Height
	// isUploaded has each part that may be in the archive. The value is true if this process has written it.
	isUploaded map[proof.Hash]bool
}

// NewPublisher reads the current manifest, if there is an intact one.
func NewPublisher(ctx context.Context, location Location) (*Publisher, error) {
	current, err := location.readManifest(ctx)
	if errors.Is(err, archive.ErrUnavailable) {
		return nil, err
	}
	publisher := &Publisher{location, current.height, map[proof.Hash]bool{}}
	for _, hash := range current.partHashes {
		publisher.isUploaded[hash] = false
	}
	return publisher, nil
}

// Height returns that of the inventory in the archive, or 0.
func (publisher *Publisher) Height() proof.Height { return publisher.height }

// Publish stores the files of addFiles, which returns their height. The previous inventory stays valid until the new one, and every
// object that was sealed before it, is durable in the remote archive.
func (publisher *Publisher) Publish(ctx context.Context, addFiles func(AddFileFunc) (proof.Height, error)) error {
	writer := &partWriter{ctx: ctx, publisher: publisher}
	height, err := addFiles(writer.addFile)
	if err == nil {
		err = writer.finishPart()
	}
	if err == nil {
		err = publisher.location.Archive.WaitForUploads(ctx)
	}
	if err == nil {
		err = publisher.location.writeManifest(ctx, manifest{height, writer.partHashes})
	}
	if err != nil {
		return fmt.Errorf("publish the inventory: %w", err)
	}
	publisher.height = height
	return publisher.removeOtherParts(ctx, writer.partHashes)
}

func (publisher *Publisher) removeOtherParts(ctx context.Context, keptHashes []proof.Hash) error {
	isKept := map[proof.Hash]bool{}
	for _, hash := range keptHashes {
		isKept[hash] = true
	}
	for hash := range publisher.isUploaded {
		if isKept[hash] {
			continue
		}
		publisher.isUploaded[hash] = false
		if err := publisher.location.Archive.RemoveObject(ctx, publisher.location.formatObjectName(hash)); err != nil {
			return err
		}
		delete(publisher.isUploaded, hash)
	}
	return nil
}

// partWriter cuts the stream into parts.
type partWriter struct {
	ctx        context.Context
	publisher  *Publisher
	part       []byte
	partHashes []proof.Hash
}

func (writer *partWriter) Write(data []byte) (length int, err error) {
	for length < len(data) && err == nil {
		addedLength := min(len(data)-length, maxPartBytes-len(writer.part))
		writer.part, length = append(writer.part, data[length:][:addedLength]...), length+addedLength
		if len(writer.part) == maxPartBytes {
			err = writer.finishPart()
		}
	}
	return length, err
}

func (writer *partWriter) finishPart() error {
	if len(writer.part) == 0 {
		return nil
	}
	publisher, hash := writer.publisher, proof.Hash(sha256.Sum256(writer.part))
	if isUploaded := publisher.isUploaded[hash]; !isUploaded || rand.N(rewritePeriod) == 0 {
		publisher.isUploaded[hash] = isUploaded
		if err := publisher.location.writeObject(writer.ctx, hash, writer.part); err != nil {
			return err
		}
		publisher.isUploaded[hash] = true
	}
	writer.part, writer.partHashes = writer.part[:0], append(writer.partHashes, hash)
	return writer.ctx.Err()
}

func (writer *partWriter) addFile(name string, content *io.SectionReader) error {
	separateParts := func() error {
		if content.Size() < minSeparateBytes {
			return nil
		}
		return writer.finishPart()
	}
	_, err := writer.Write(encodeFileHeader(name, content.Size()))
	if err == nil {
		err = separateParts()
	}
	if err == nil {
		_, err = io.CopyN(writer, content, content.Size())
	}
	if err != nil {
		return fmt.Errorf("add %s: %w", name, err)
	}
	return separateParts()
}

// AddBytes adds a file with the given content.
func (addFile AddFileFunc) AddBytes(name string, content []byte) error {
	return addFile(name, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
}

// AddCopy adds the bytes that the file at path has now.
func (addFile AddFileFunc) AddCopy(name string, fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return addFile(name, io.NewSectionReader(file, 0, info.Size()))
}

// InDirectory returns a function that adds files below directory.
func (addFile AddFileFunc) InDirectory(directory string) AddFileFunc {
	return func(name string, content *io.SectionReader) error { return addFile(directory+"/"+name, content) }
}
