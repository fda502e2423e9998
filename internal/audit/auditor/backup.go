package auditor

import (
	"bufio"
	"context"
	"io"
	"time"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/party/backup"
	"github.com/vinterhall/vinterdb/proof"
)

// OpenBackup returns a client whose proofs come from the backup in directory. It trusts the backup no more than a verifier.
// A backup has no key index and no keys, so it proves no absence or range, and discloses nothing.
func OpenBackup(genesis *proof.Genesis, trust *proof.Trust, directory string) (*Client, error) {
	reader, err := backup.OpenReader(genesis, directory)
	if err != nil {
		return nil, err
	}
	prover := audit.NewProver(audit.Source{
		Ledger: reader.Ledger, State: reader.State, WaitTimeout: time.Nanosecond,
		GetStatement: func() (proof.QuorumStatement, bool) { return reader.Statement, true },
	})
	return &Client{trust: trust, localProver: prover, closeStores: reader.Close}, nil
}

// Close releases the backup of OpenBackup. All other calls must have returned.
func (client *Client) Close() error {
	if client.localProver == nil {
		return nil
	}
	client.localProver.Close()
	return client.closeStores()
}

func (client *Client) runLocalQuery(ctx context.Context, path string, query audit.Query, consume func(io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	reader, writer := io.Pipe()
	writerDone := make(chan struct{})
	go func() {
		defer close(writerDone)
		output := bufio.NewWriterSize(writer, 1<<16)
		err := client.localProver.WriteAnswer(ctx, path, query, output)
		if err == nil {
			err = output.Flush()
		}
		writer.CloseWithError(err)
	}()
	err := consume(reader)
	cancel()
	reader.CloseWithError(context.Canceled)
	<-writerDone
	return err
}
