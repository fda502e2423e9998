package account

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	// A record has extendedRecordVersion only if it needs that. Release 0.4.0 refuses it, and then admits only the administrator.
	plainRecordVersion, extendedRecordVersion byte = 1, 2
	// SecretSize is the minimum size of a party secret, in bytes.
	SecretSize = 32
	keySize    = 32
	keyIDSize  = 8
)

// Cipher encrypts a Directory under a party's secret. Every party stores the
// record, so it must not reveal password verifiers to the others.
//
// A record is a version byte, then the directory encrypted with AES-256-GCM and a
// random nonce, with the version byte as additional data.
type Cipher struct {
	aead       cipher.AEAD
	recordName string
}

// NewCipher derives the key from the secret that all of a party's nodes share.
func NewCipher(partySecret []byte) (*Cipher, error) {
	if len(partySecret) < SecretSize {
		return nil, fmt.Errorf("party secret has %d bytes, expected at least %d", len(partySecret), SecretSize)
	}
	derived, err := hkdf.Key(sha256.New, partySecret, nil, "vinterdb sql accounts", keySize+keyIDSize)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(derived[:keySize])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return &Cipher{aead: aead, recordName: fmt.Sprintf("sql_accounts/%x", derived[keySize:])}, err
}

// RecordName returns the name under which the record is stored. It depends on the
// secret, so a node with a wrong secret cannot overwrite the party's accounts.
func (cipher *Cipher) RecordName() string { return cipher.recordName }

// Encrypt returns the record of directory.
func (cipher *Cipher) Encrypt(directory Directory) []byte {
	version := plainRecordVersion
	if directory.HasExtensions() {
		version = extendedRecordVersion
	}
	return cipher.aead.Seal([]byte{version}, nil, encodeDirectory(directory, version), []byte{version})
}

// HasExtensions reports whether the directory has a role or a TLS requirement.
func (directory Directory) HasExtensions() bool {
	for _, account := range directory {
		if account.IsRole || account.TLS.Level != parse.RequireNone {
			return true
		}
	}
	return false
}

// Decrypt returns the directory in record.
func (cipher *Cipher) Decrypt(record []byte) (Directory, error) {
	if len(record) == 0 || record[0] < plainRecordVersion || record[0] > extendedRecordVersion {
		return nil, fmt.Errorf("account record %s does not have format version %d or %d; upgrade this node", cipher.recordName, plainRecordVersion, extendedRecordVersion)
	}
	encoded, err := cipher.aead.Open(nil, nil, record[1:], record[:1])
	if err != nil {
		return nil, fmt.Errorf("decrypt account record %s: %w", cipher.recordName, err)
	}
	return decodeDirectory(encoded, record[0])
}

func encodeDirectory(directory Directory, version byte) []byte {
	encoded := canon.AppendCount(nil, len(directory))
	for _, name := range slices.Sorted(maps.Keys(directory)) {
		account := directory[name]
		encoded = canon.AppendString(encoded, name)
		encoded = append(append(encoded, account.Verifier.DoubleSHA1[:]...), account.Verifier.DoubleSHA256[:]...)
		encoded = canon.AppendCount(canon.AppendBool(encoded, account.IsLocked), len(account.Grants))
		for _, grant := range account.Grants {
			encoded = canon.AppendString(canon.AppendString(encoded, grant.Scope.Database), grant.Scope.Table)
			encoded = canon.AppendUvarint(encoded, grant.Privileges)
		}
		if version == extendedRecordVersion {
			encoded = account.appendExtensions(encoded)
		}
	}
	return encoded
}

func decodeDirectory(encoded []byte, version byte) (Directory, error) {
	reader, directory := canon.NewReader(encoded), Directory{}
	for range reader.ReadCount(sha256.Size) {
		account := &Account{Name: reader.ReadString()}
		reader.ReadInto(account.Verifier.DoubleSHA1[:])
		reader.ReadInto(account.Verifier.DoubleSHA256[:])
		account.IsLocked = reader.ReadBool()
		for range reader.ReadCount(3) {
			scope := Scope{Database: reader.ReadString(), Table: reader.ReadString()}
			account.Grants = append(account.Grants, Grant{Scope: scope, Privileges: Privileges(reader.ReadUvarint32())})
		}
		if version == extendedRecordVersion {
			account.readExtensions(&reader)
		}
		directory[account.Name] = account
	}
	return directory, reader.Finish()
}

func (account *Account) appendExtensions(encoded []byte) []byte {
	encoded = canon.AppendCount(canon.AppendBool(encoded, account.IsRole), len(account.Roles))
	for _, role := range account.Roles {
		encoded = canon.AppendBool(canon.AppendString(encoded, role.Name), role.IsDefault)
	}
	return canon.AppendString(canon.AppendString(append(encoded, byte(account.TLS.Level)), account.TLS.Subject), account.TLS.Issuer)
}

func (account *Account) readExtensions(reader *canon.Reader) {
	account.IsRole = reader.ReadBool()
	for range reader.ReadCount(2) {
		account.Roles = append(account.Roles, RoleGrant{Name: reader.ReadString(), IsDefault: reader.ReadBool()})
	}
	account.TLS = parse.TLSRequirement{Level: parse.TLSLevel(reader.ReadUint8()), Subject: reader.ReadString(), Issuer: reader.ReadString()}
	if account.TLS.Level > parse.RequireX509 || account.IsRole && !account.IsLocked {
		reader.Failf("account %q: invalid TLS level=%d, or an unlocked role", account.Name, account.TLS.Level)
	}
}
