package backup

import (
	"errors"
	"fmt"
	"os"

	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
)

// Reader gives access to the stores of a backup without writing to it. Only Statement is verified.
type Reader struct {
	Ledger *ledger.Store
	// State may lack secondary indexes.
	State *state.Store
	// Statement is the backup's newest quorum statement. State reaches it.
	Statement proof.QuorumStatement

	source        stores
	unlock        func()
	linkDirectory string
}

// OpenReader opens the backup in directory, which cannot be extended until Close.
func OpenReader(genesis *proof.Genesis, directory string) (_ *Reader, err error) {
	manifest, err := readManifest(directory)
	if err == nil {
		err = verifyManifest(genesis, manifest)
	}
	if err != nil {
		return nil, fmt.Errorf("backup in %s: %w", directory, err)
	} else if manifest.Statement == nil {
		return nil, fmt.Errorf("the backup in %s precedes the first countersigned statement", directory)
	}
	reader := &Reader{Statement: manifest.Statement.QuorumStatement}
	if reader.unlock, err = lockForReading(directory); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, reader.Close())
		}
	}()
	if reader.linkDirectory, err = os.MkdirTemp("", "vinterdb-backup-"); err != nil {
		return nil, err
	}
	if reader.source, err = (Copier{Genesis: genesis}).openWithoutWriting(directory, manifest.findStateName(directory), reader.linkDirectory); err != nil {
		return nil, err
	}
	reader.Ledger, reader.State = reader.source.ledger, reader.source.state
	if err := reader.source.checkHeights(manifest); err != nil {
		return nil, err
	}
	return reader, nil
}

// Close releases the backup.
func (reader *Reader) Close() (err error) {
	defer reader.unlock()
	if reader.Ledger != nil {
		err = reader.source.close()
	}
	return errors.Join(err, os.RemoveAll(reader.linkDirectory))
}
