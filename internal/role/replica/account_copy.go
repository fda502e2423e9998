package replica

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/txn"
)

func (r *replica) mountAccountCopy() {
	const maxRequestBytes = 1 << 10
	r.runtime.HandleHTTP("POST "+httpapi.AccountCopyPath, httpapi.ScopeAdmin, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var body httpapi.AccountCopyRequest
		decodeErr := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxRequestBytes)).Decode(&body)
		target, cipherErr := account.NewCipher(body.PartySecret)
		if err := errors.Join(decodeErr, cipherErr); err != nil {
			httpapi.WriteError(response, http.StatusBadRequest, err)
			return
		}
		accountCount, err := r.copyAccounts(request.Context(), target)
		if err == nil {
			err = r.copyRequestKeys(request.Context(), body.PartySecret)
		}
		if err != nil {
			httpapi.WriteError(response, http.StatusServiceUnavailable, err)
			return
		}
		httpapi.WriteJSON(response, http.StatusOK, accountCount)
	}))
}

// copyAccounts commits the party's current accounts as the record of target.
func (r *replica) copyAccounts(ctx context.Context, target *account.Cipher) (accountCount int, _ error) {
	source, err := account.NewCipher(r.runtime.PartySecret)
	if err != nil {
		return 0, err
	}
	if isStale := r.BeginRead(ctx); isStale {
		return 0, txn.ErrStale
	}
	record, err := catalog.ReadPartyRecord(r.Store().Snapshot().GetData, r.Party(), source.RecordName())
	if err != nil || record == nil {
		return 0, err
	}
	directory, err := source.Decrypt(record)
	if err != nil {
		return 0, err
	}
	return len(directory), r.WritePartyRecord(ctx, target.RecordName(), target.Encrypt(directory))
}

// copyRequestKeys lets nodes with targetSecret answer repetitions of the requests that committed under earlier secrets.
func (r *replica) copyRequestKeys(ctx context.Context, targetSecret []byte) error {
	source := requestrecord.NewCipher(r.Party(), r.runtime.PartySecret)
	name, keyring, err := source.BuildKeyring(r.Store().Snapshot().GetData, requestrecord.NewCipher(r.Party(), targetSecret))
	if err != nil {
		return err
	}
	return r.WritePartyRecord(ctx, name, keyring)
}
