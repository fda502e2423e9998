// Package offline verifies receipts, proofs, dispute bundles, exports and evidence with the genesis file alone,
// and describes what they prove. Like the packages that it imports, it uses only the standard library.
package offline

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/claim"
)

// MaxDocumentBytes leaves room for the indentation of the largest document that a prover builds.
const MaxDocumentBytes = 256 << 20

// IsVerificationFailure reports whether err rejects the content of a document, as opposed to a
// failure to obtain it.
func IsVerificationFailure(err error) bool {
	return errors.Is(err, proof.ErrInvalid) || errors.Is(err, canon.ErrMalformed) || errors.Is(err, proof.ErrUnsupportedVersion)
}

// ReadDocument reads at most MaxDocumentBytes.
func ReadDocument(input io.Reader) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(input, MaxDocumentBytes+1))
	if len(content) > MaxDocumentBytes {
		return nil, fmt.Errorf("the document exceeds %d bytes", MaxDocumentBytes)
	}
	return content, err
}

// ReadDocumentFile reads a file of at most MaxDocumentBytes, and returns it as UTF-8 without a byte order mark.
func ReadDocumentFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := ReadDocument(file)
	if err == nil {
		content, err = convertToUTF8(content)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return content, nil
}

// LoadTrust reads a genesis file and pins the statement at trustedStatementPath, unless that is empty.
func LoadTrust(genesisPath, trustedStatementPath string) (*proof.Genesis, *proof.Trust, error) {
	content, err := ReadDocumentFile(genesisPath)
	if err != nil {
		return nil, nil, fmt.Errorf("read genesis: %w", err)
	}
	genesis, err := proof.ParseGenesis(content)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", genesisPath, err)
	}
	trust, err := proof.NewTrust(genesis)
	if err != nil || trustedStatementPath == "" {
		return genesis, trust, err
	}
	content, err = ReadDocumentFile(trustedStatementPath)
	if err != nil {
		return nil, nil, err
	}
	document, err := proof.ParseDocument[proof.StatementDocument](content)
	if err == nil {
		trust, err = trust.Pin(document)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("trusted statement %s: %w", trustedStatementPath, err)
	}
	return genesis, trust, nil
}

// VerifyPath verifies a document file or an export directory. progress may be nil.
func VerifyPath(ctx context.Context, trust *proof.Trust, path string, progress ProgressFunc) (*Report, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return verifyDirectory(ctx, trust, path, progress)
	}
	content, err := ReadDocumentFile(path)
	if err != nil {
		return nil, err
	}
	return VerifyDocument(trust, content)
}

func verifyDirectory(ctx context.Context, trust *proof.Trust, directory string, progress ProgressFunc) (*Report, error) {
	isDatabase, err := IsDatabaseExport(directory)
	if err != nil {
		return nil, err
	}
	if isDatabase {
		export, err := OpenDatabaseExport(trust, directory)
		if err != nil {
			return nil, err
		}
		export.Progress = progress
		return export.VerifyAll(ctx, export.VerifySegmentFiles)
	}
	export, err := OpenExport(trust, directory)
	if err != nil {
		return nil, err
	}
	return export.VerifyRows(ctx, progress)
}

// VerifyDocument verifies a JSON document of any type, or an HTML dispute bundle.
func VerifyDocument(trust *proof.Trust, content []byte) (*Report, error) {
	if isBundle(content) {
		return verifyBundle(trust, content)
	}
	documentType, err := proof.ParseDocumentType(content)
	if err != nil {
		return nil, err
	}
	switch documentType {
	case proof.TypeReceipt:
		return verifyAs(trust, content, describeReceipt)
	case proof.TypeCheckpoint:
		return verifyAs(trust, content, describeCheckpoint)
	case proof.TypeStatement:
		return verifyAs(trust, content, describeStatement)
	case proof.TypeEvidence:
		return verifyAs(trust, content, describeEvidence)
	case claim.TypeRows:
		return verifyAs(trust, content, describeRows)
	case claim.TypeChanges:
		if isVersion1(content) {
			return verifyAs(trust, content, describeChangesV1)
		}
		return verifyAs(trust, content, describeChanges)
	case claim.TypeTables:
		return verifyAs(trust, content, describeTables)
	case claim.TypeTransactions:
		return verifyAs(trust, content, describeTransactions)
	case claim.TypeExport, claim.TypeDatabaseExport:
		return nil, errors.New("this file is one part of an export; verify its directory")
	}
	return nil, proof.NewInvalidError("unknown document type=%q", documentType)
}

func isVersion1(content []byte) bool {
	var envelope proof.Envelope
	return json.Unmarshal(content, &envelope) == nil && envelope.Version == 1
}

func verifyAs[T any](trust *proof.Trust, content []byte, describe func(*proof.Trust, *T) (*Report, error)) (*Report, error) {
	document, err := proof.ParseDocument[T](content)
	if err != nil {
		return nil, err
	}
	return describe(trust, document)
}
