package governance

import (
	"context"
	"errors"
	"net/http"
	"os"

	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/node"
)

// AccountCopyPath is the HTTP path at which a replica node takes an AccountCopyRequest.
const AccountCopyPath = "/v1/accounts/copy"

// AccountCopyRequest asks for a copy of the party's SQL accounts under another party secret.
type AccountCopyRequest struct {
	// PartySecret is a result of node.DerivePartySecret.
	PartySecret []byte `json:"party_secret"`
}

// RotatePartySecret writes a new party secret to path, and has the running replica node that config describes
// store the SQL accounts under it. After a failure it leaves no new file.
func RotatePartySecret(ctx context.Context, config node.Config, path string) (accountCount int, _ error) {
	if config.SQL == (node.SQLConfig{}) {
		return 0, errors.New("the configuration has no [sql] section, expected that of a replica node")
	}
	secret, err := node.GenerateSecretFile(path)
	if err != nil {
		return 0, err
	}
	if err := apiclient.CallOwnNode(ctx, config, http.MethodPost, AccountCopyPath, AccountCopyRequest{node.DerivePartySecret(secret)}, &accountCount); err != nil {
		return 0, errors.Join(err, os.Remove(path))
	}
	return accountCount, nil
}
