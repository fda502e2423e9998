package console_test

import (
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

func loadPublicKey(t *testing.T, member cluster.Node) proof.PublicKey {
	config, err := nodeconfig.Load(member.ConfigFile)
	require.NoError(t, err)
	identity, err := nodeconfig.LoadIdentity(config)
	require.NoError(t, err)
	return identity.Self.PublicKey
}

func TestClientsAndCommandsUseTLS(t *testing.T) {
	t.Parallel()
	const loopbackName, wildcardName = "party1-replica1", "party2-replica1"
	files, publicKeyHash := clustertest.WriteCertificate(t)
	network := clustertest.Start(t, cluster.Options{Topology: clustertest.SmallTopology, EditConfig: func(name string, config *nodeconfig.Config) {
		config.TLS = files
		if name == wildcardName {
			config.SQL.Listen = strings.Replace(config.SQL.Listen, "127.0.0.1", "0.0.0.0", 1)
		}
	}})
	loopback, wildcard, verifier := network.GetNode(loopbackName), network.GetNode(wildcardName), network.GetNode(verifierName)
	wildcard.DSN = strings.Replace(wildcard.DSN, "0.0.0.0", "127.0.0.1", 1)
	runSQL := func(t *testing.T, member cluster.Node, script string) string {
		command := clustertest.NewCommand(t, "vinterdb", "sql", "--dsn", member.DSN+"?tls=true", "-e", script)
		command.Env = append(os.Environ(), "SSL_CERT_FILE="+files.CertificateFile)
		command.Stderr = t.Output()
		output, err := command.Output()
		require.NoError(t, err)
		return strings.TrimSpace(string(output))
	}
	runSQL(t, loopback, "CREATE TABLE items (id INT PRIMARY KEY)")

	t.Run("SQL", func(t *testing.T) {
		require.Equal(t, "1", runSQL(t, loopback, "INSERT INTO items VALUES (1); SELECT id FROM items WHERE id = 1"))
		require.Equal(t, "2", runSQL(t, wildcard, "SELECT 2"))
		_, err := sqlclient.Dial(t.Context(), wildcard.DSN, sqlclient.Options{})
		require.EqualValues(t, 3159, sqlclient.GetErrorNumber(err), err)
		require.NoError(t, network.WithTest(t).OpenDB(loopbackName).Ping(), "TLS is optional on a loopback listener")
	})
	t.Run("status", func(t *testing.T) {
		arguments := []string{"status", "--url", loopback.HTTPURL + "," + verifier.HTTPURL, "--token", verifier.Token}
		untrusted := clustertest.RunCommand(t, "vinterdb", arguments...)
		require.NotZero(t, untrusted.ExitCode)
		require.Contains(t, untrusted.Stdout, "certificate")
		trusted := clustertest.RunCommand(t, "vinterdb", append(arguments, "--ca-file", files.CertificateFile)...)
		require.Zero(t, trusted.ExitCode, trusted.Stderr)
		require.Contains(t, trusted.Stdout, loopbackName)
		require.Contains(t, trusted.Stdout, verifierName)
	})
	t.Run("console", func(t *testing.T) {
		page := openPage(t, verifier.HTTPURL, chromedp.Flag("ignore-certificate-errors-spki-list", publicKeyHash))
		page.submitToken(verifier.Token)
		page.waitForText("Parties and nodes")
		require.Equal(t, "https:", evaluateScript[string](page, "location.protocol"))
		page.clickLabel("Tables")
		page.clickLabel("Prove this selection")
		bundlePath := page.downloadFile("Download bundle", "dispute-trade-items-*.html")
		require.Contains(t, clustertest.RunSuccessfully(t, "vinterdb-verify", "--genesis", network.GenesisFile, bundlePath), "created the row with id 1")
		page.requireNoMarkup()
	})
	t.Run("key rotate", func(t *testing.T) {
		for _, member := range []cluster.Node{loopback, verifier} {
			oldKey := loadPublicKey(t, member)
			result := clustertest.RunCommand(t, "vinterdb", "key", "rotate", "--config", member.ConfigFile, "--admin-key", network.GetKeyFile(member.Party))
			require.Zero(t, result.ExitCode, result.Stderr)
			require.NotEqual(t, oldKey, loadPublicKey(t, member))
		}
		require.Equal(t, "3", runSQL(t, loopback, "INSERT INTO items VALUES (3); SELECT id FROM items WHERE id = 3"))
	})
}
