// Package auditor is the auditor's side of package audit: it requests proofs, checks that they answer
// the question asked, verifies files offline, and describes what they prove.
package auditor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/claim"
)

// MaxDocumentBytes leaves room for the indentation of the largest document that a prover builds.
const MaxDocumentBytes = 4 * audit.DefaultMaxDocumentBytes

// IsVerificationFailure reports whether err rejects the content of a document, as opposed to a
// failure to obtain it.
func IsVerificationFailure(err error) bool {
	return errors.Is(err, proof.ErrInvalid) || errors.Is(err, canon.ErrMalformed) || errors.Is(err, proof.ErrUnsupportedVersion) ||
		errors.Is(err, state.ErrUnauthentic)
}

func readDocument(input io.Reader) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(input, MaxDocumentBytes+1))
	if len(content) > MaxDocumentBytes {
		return nil, fmt.Errorf("the document exceeds %d bytes", MaxDocumentBytes)
	}
	return content, err
}

// ReadDocumentFile reads a file of at most MaxDocumentBytes.
func ReadDocumentFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readDocument(file)
}

// LoadTrust reads a genesis file and pins the statement at trustedStatementPath, unless that is empty.
func LoadTrust(genesisPath, trustedStatementPath string) (*proof.Genesis, *proof.Trust, error) {
	genesis, err := proof.LoadGenesis(genesisPath)
	if err != nil {
		return nil, nil, err
	}
	trust, err := proof.NewTrust(genesis)
	if err != nil || trustedStatementPath == "" {
		return genesis, trust, err
	}
	content, err := ReadDocumentFile(trustedStatementPath)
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
		export, err := OpenExport(trust, path)
		if err != nil {
			return nil, err
		}
		return export.VerifyRows(ctx, progress)
	}
	content, err := ReadDocumentFile(path)
	if err != nil {
		return nil, err
	}
	return VerifyDocument(trust, content)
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
		return verifyAs(trust, content, describeChanges)
	case claim.TypeExport:
		return nil, errors.New("this file is one part of an export; verify its directory")
	}
	return nil, proof.NewInvalidError("unknown document type=%q", documentType)
}

func verifyAs[T any](trust *proof.Trust, content []byte, describe func(*proof.Trust, *T) (*Report, error)) (*Report, error) {
	document, err := proof.ParseDocument[T](content)
	if err != nil {
		return nil, err
	}
	return describe(trust, document)
}
