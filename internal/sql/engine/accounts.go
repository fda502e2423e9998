package engine

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// accountStore reads the party's accounts from its encrypted row of catalog.PartyRecords.
type accountStore struct {
	node          Node
	administrator *account.Account
	cipher        *account.Cipher
	key           []byte
	cached        atomic.Pointer[cachedDirectory]
	// mutex serializes the replacements of cached.
	mutex sync.Mutex
}

// cachedDirectory is valid while catalog.PartyRecords has versionCount versions.
type cachedDirectory struct {
	directory    account.Directory
	versionCount uint64
	// height is that of the snapshot that was read.
	height proof.Height
}

// recordValueOrdinal is that of the value column of catalog.PartyRecords.
const recordValueOrdinal = 2

func newAccountStore(config Config) (*accountStore, error) {
	if config.AdminUser == "" || config.AdminPassword == "" || len(config.AdminUser) > account.MaxNameSize {
		return nil, fmt.Errorf("the SQL administrator needs a password and a user name of 1 to %d bytes", account.MaxNameSize)
	}
	cipher, err := account.NewCipher(config.PartySecret)
	if err != nil {
		return nil, err
	}
	store := &accountStore{node: config.Node, administrator: account.NewAdministrator(config.AdminUser, config.AdminPassword), cipher: cipher}
	store.key = catalog.PartyRecords.AppendPrimaryKey(nil, store.newRow(nil))
	return store, nil
}

func (store *accountStore) newRow(record []byte) []table.Value {
	return []table.Value{table.NewUint(uint64(store.node.Party())), table.NewString(store.cipher.RecordName()), table.NewBytes(record)}
}

// decodeRow returns an empty directory for a nil row.
func (store *accountStore) decodeRow(row []byte) (account.Directory, error) {
	if row == nil {
		return account.Directory{}, nil
	}
	record, err := catalog.PartyRecords.DecodeValue(row, recordValueOrdinal)
	if err != nil {
		return nil, err
	}
	return store.cipher.Decrypt(record.Bytes())
}

// findAccount returns the account at the newest height, or nil, and the directory with its roles. Both are immutable.
func (store *accountStore) findAccount(name string) (*account.Account, account.Directory, error) {
	if name == store.administrator.Name {
		return store.administrator, nil, nil
	}
	directory, err := store.readDirectory()
	return directory[name], directory, err
}

func (store *accountStore) readDirectory() (account.Directory, error) {
	if cached := store.cached.Load(); cached != nil && cached.versionCount == store.node.Store().Snapshot().VersionCount(catalog.PartyRecordsID) {
		return cached.directory, nil
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	snapshot, previous := store.node.Store().Snapshot(), cmp.Or(store.cached.Load(), &cachedDirectory{})
	directory, recordHeight, err := store.readRecord(snapshot)
	if err != nil {
		return nil, err
	}
	continued := store.findContinuedAccounts(previous, directory, recordHeight)
	for name, current := range directory {
		current.Generation = cmp.Or(continued[name], &account.Account{Generation: uint64(recordHeight)}).Generation
	}
	store.cached.Store(&cachedDirectory{directory, snapshot.VersionCount(catalog.PartyRecordsID), snapshot.Height()})
	return directory, nil
}

// readRecord returns the accounts in snapshot, and the height of their last change.
func (store *accountStore) readRecord(snapshot *state.Snapshot) (account.Directory, proof.Height, error) {
	row, _, err := snapshot.Get(catalog.PartyRecordsID, store.key)
	if err != nil {
		return nil, 0, err
	}
	directory, err := store.decodeRow(row.Data)
	return directory, row.Height, err
}

// findContinuedAccounts returns the accounts of previous that every version of the record has, up to current at recordHeight.
// Changes of the record conflict, so a height has at most one version.
func (store *accountStore) findContinuedAccounts(previous *cachedDirectory, current account.Directory, recordHeight proof.Height) account.Directory {
	continued := maps.Clone(previous.directory)
	for len(continued) > 0 && recordHeight > previous.height+1 {
		var earlier account.Directory
		snapshot, err := store.node.Store().SnapshotAt(recordHeight - 1)
		if err == nil {
			earlier, recordHeight, err = store.readRecord(snapshot)
		}
		if err != nil { // Without the history, only the clients that know the current password stay connected.
			maps.DeleteFunc(continued, func(name string, old *account.Account) bool {
				return current[name] == nil || current[name].Verifier != old.Verifier
			})
			break
		}
		maps.DeleteFunc(continued, func(name string, _ *account.Account) bool { return earlier[name] == nil })
	}
	return continued
}

// ListAccounts returns only the user's own account unless the user may manage accounts.
func (execution *execution) ListAccounts() []*account.Account {
	session := execution.session
	if session.user.CheckPrivileges(account.CreateUser, account.Scope{}) != nil {
		return []*account.Account{session.user}
	}
	var directory account.Directory
	row, err := execution.Snapshot().GetData(catalog.PartyRecordsID, session.engine.accounts.key)
	if err == nil {
		directory, err = session.engine.accounts.decodeRow(row)
	}
	if err != nil {
		session.addWarning("Warning", sqlerror.NewError(sqlerror.CodeUnknown, "The party's accounts cannot be read: %v", err))
	}
	accounts := append(slices.Collect(maps.Values(directory)), session.engine.accounts.administrator)
	slices.SortFunc(accounts, func(left, right *account.Account) int { return strings.Compare(left.Name, right.Name) })
	return accounts
}

// changeAccounts reads the record and writes it back, so concurrent changes conflict.
func (store *accountStore) changeAccounts(transaction *txn.Transaction, editor account.Editor, command parse.Command) error {
	row, err := transaction.Get(catalog.PartyRecords, store.key, table.AllColumns)
	if err != nil {
		return err
	}
	editor.Directory, err = store.decodeRow(row)
	if err != nil {
		return err
	}
	if err := editor.Apply(command); err != nil {
		return err
	}
	if err := transaction.Rules().RequireAccountExtensions(); err != nil && editor.Directory.HasExtensions() {
		return err
	}
	values := store.newRow(store.cipher.Encrypt(editor.Directory))
	if row == nil {
		return transaction.Insert(catalog.PartyRecords, values)
	}
	return transaction.Update(catalog.PartyRecords, store.key, values, table.AllColumns)
}

func (execution *execution) executeCommand(cached *statement) error {
	session, command := execution.session, cached.parsed.Command
	switch command := command.(type) {
	case *parse.NoOperation:
		return session.replies.writeResult(dml.Result{})
	case *parse.FlushPrivileges:
		if err := session.commitImplicitly(); err != nil {
			return err
		}
		return session.replies.writeResult(dml.Result{})
	case *parse.ShowGrants:
		return session.replies.showGrants(command)
	case *parse.SetRole:
		if err := session.setRole(command); err != nil {
			return err
		}
		return session.replies.writeResult(dml.Result{})
	}
	session.process.startStatement("(account statement)", session.ParserOptions) // The text may hold a password.
	accounts := session.engine.accounts
	if err := execution.executeStandaloneRequest(cached, func() error {
		_, err := session.runAutocommit(true, func(transaction *txn.Transaction) error {
			editor := account.Editor{Actor: session.user, ReservedName: accounts.administrator.Name, DefaultDatabase: session.database}
			return accounts.changeAccounts(transaction, editor, command)
		})
		return err
	}); err != nil {
		return err
	}
	return session.replies.writeResult(dml.Result{})
}
