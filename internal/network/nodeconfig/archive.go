package nodeconfig

import (
	"net/url"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/storage/archive"
)

const archiveDirectoryName = "archive"

func (storage *StorageConfig) getArchiveURL() string {
	if storage.ArchiveURL != "" || storage.ArchiveDirectory == "" {
		return storage.ArchiveURL
	}
	return (&url.URL{Scheme: "file", Path: storage.ArchiveDirectory}).String()
}

// NewArchive returns the archive of the configured data directory.
func (config *Config) NewArchive(fileSystem vfs.FS) (*archive.Archive, error) {
	directory := fileSystem.PathJoin(config.DataDirectory, archiveDirectoryName)
	return archive.New(archive.Options{FS: fileSystem, Directory: directory, URL: config.Storage.getArchiveURL()})
}
