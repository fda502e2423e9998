// Package token manages a party's scoped, expiring bearer tokens.
//
// A token is a party record, so one commit creates or revokes it on all the party's nodes. Every member
// stores the record, so it is named by a keyed hash of the token, and its value is a version byte and the
// Description as JSON, encrypted with AES-256-GCM under the party secret and bound to the name.
package token

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	recordVersion = 1
	recordPrefix  = "token/"
	// MaxLifetime is the longest validity of a token.
	MaxLifetime = 366 * 24 * time.Hour
)

// IssuableScopes are the scopes that a token may have. Only the operator's token has httpapi.ScopeAdmin.
var IssuableScopes = []httpapi.Scope{httpapi.ScopeStatus, httpapi.ScopeAudit, httpapi.ScopeDisclose, httpapi.ScopeFeed, httpapi.ScopeBackup}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

// Description is everything about a token except its secret.
type Description struct {
	httpapi.Grant
	ExpiresAt time.Time `json:"expires_at"`
}

func (description Description) validate(now time.Time) error {
	if !namePattern.MatchString(description.Name) {
		return fmt.Errorf("name=%q must match %s", description.Name, namePattern)
	}
	isUnknown := func(scope httpapi.Scope) bool { return !slices.Contains(IssuableScopes, scope) }
	if len(description.Scopes) == 0 || slices.ContainsFunc(description.Scopes, isUnknown) {
		return fmt.Errorf("scopes=%q, expected one or more of %q", description.Scopes, IssuableScopes)
	}
	if slices.ContainsFunc(description.Tables, func(name string) bool { return !strings.Contains(name, ".") }) {
		return fmt.Errorf("tables=%q, expected DATABASE.TABLE or DATABASE.*", description.Tables)
	}
	if description.HasScope(httpapi.ScopeBackup) && len(description.Tables) > 0 {
		return fmt.Errorf("scope %q reads all tables, so it excludes tables=%q", httpapi.ScopeBackup, description.Tables)
	}
	if lifetime := description.ExpiresAt.Sub(now); lifetime <= 0 || lifetime > MaxLifetime {
		return fmt.Errorf("lifetime=%s, expected more than 0 and at most %s", lifetime.Round(time.Second), MaxLifetime)
	}
	return nil
}

// Directory reads one party's tokens from the replayed state. It is safe for concurrent use.
type Directory struct {
	runtime   *node.Runtime
	store     *state.Store
	cipher    cipher.AEAD
	announced announcedChanges
}

// NewDirectory returns the directory of the runtime's party.
func NewDirectory(runtime *node.Runtime, store *state.Store) (*Directory, error) {
	if runtime.PartySecret == nil {
		return nil, errors.New("party_secret_file is required on replica nodes and verifiers")
	}
	directory := &Directory{runtime: runtime, store: store, announced: announcedChanges{heights: map[string]proof.Height{}}}
	runtime.Endpoint.Handle(announcementService, directory.serveAnnouncement)
	block, err := aes.NewCipher(directory.deriveSecret("vinterdb token encryption"))
	if err == nil {
		directory.cipher, err = cipher.NewGCMWithRandomNonce(block)
	}
	return directory, err
}

func (directory *Directory) deriveSecret(label string) []byte {
	mac := hmac.New(sha256.New, directory.runtime.PartySecret)
	mac.Write([]byte(label))
	return mac.Sum(nil)
}

func (directory *Directory) getRecordName(token string) string {
	return recordPrefix + hex.EncodeToString(directory.deriveSecret("vinterdb token name "+token))
}

func (directory *Directory) encryptRecord(recordName string, description Description) ([]byte, error) {
	plaintext, err := json.Marshal(description)
	return directory.cipher.Seal([]byte{recordVersion}, nil, plaintext, []byte(recordName)), err
}

func (directory *Directory) decryptRecord(recordName string, record []byte) (description Description, isValid bool) {
	if len(record) == 0 || record[0] != recordVersion {
		return description, false
	}
	plaintext, err := directory.cipher.Open(nil, nil, record[1:], []byte(recordName))
	if err != nil {
		return description, false
	}
	isValid = json.Unmarshal(plaintext, &description) == nil
	return description, isValid
}

// Authenticate returns the grant of a token that exists and has not expired.
func (directory *Directory) Authenticate(token string) (httpapi.Grant, error) {
	recordName := directory.getRecordName(token)
	announcedHeight := directory.announced.getHeight(recordName) // A later read could miss a change that snapshot lacks.
	snapshot := directory.store.Snapshot()
	if snapshot.Height() < announcedHeight {
		return httpapi.Grant{}, errChangeNotApplied
	}
	record, err := catalog.ReadPartyRecord(snapshot.GetData, directory.runtime.Self.Party, recordName)
	description, isValid := directory.decryptRecord(recordName, record)
	if err != nil || !isValid || !directory.runtime.Now().Before(description.ExpiresAt) {
		return httpapi.Grant{}, cmp.Or(err, httpapi.ErrInvalidToken)
	}
	return description.Grant, nil
}

// readTokens returns the party's tokens by record name, expired ones included.
func (directory *Directory) readTokens() (map[string]Description, error) {
	schema := catalog.PartyRecords
	prefix := schema.AppendIndexKeyValue(nil, schema.GetIndex(0), 0, table.NewUint(uint64(directory.runtime.Self.Party)))
	rows := directory.store.Snapshot().Scan(schema.ID, state.Range{Lower: prefix, Upper: table.AppendPrefixEnd(slices.Clone(prefix))})
	defer rows.Close()
	tokens, values := map[string]Description{}, make([]table.Value, len(schema.Columns))
	for rows.Next() {
		if err := schema.DecodeRow(values, rows.Row().Data); err != nil {
			return nil, err
		}
		recordName := string(values[1].Bytes())
		if description, isToken := directory.decryptRecord(recordName, values[2].Bytes()); isToken {
			tokens[recordName] = description
		}
	}
	return tokens, rows.Err()
}
