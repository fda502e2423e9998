package governance

import (
	"context"
	"errors"
	"net/http"
	"os"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
)

// RotatePartySecret writes a new party secret to path, and has the running replica node that config describes
// store the SQL accounts under it. After a failure it leaves no new file.
func RotatePartySecret(ctx context.Context, config nodeconfig.Config, path string) (accountCount int, _ error) {
	if config.SQL == (nodeconfig.SQLConfig{}) {
		return 0, errors.New("the configuration has no [sql] section, expected that of a replica node")
	}
	secret, err := secretfile.GenerateSecret(path)
	if err != nil {
		return 0, err
	}
	request := httpapi.AccountCopyRequest{PartySecret: nodeconfig.DerivePartySecret(secret)}
	if err := apiclient.CallOwnNode(ctx, config, http.MethodPost, httpapi.AccountCopyPath, request, &accountCount); err != nil {
		return 0, errors.Join(err, os.Remove(path))
	}
	return accountCount, nil
}
