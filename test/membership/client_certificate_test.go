package membership_test

import (
	"crypto/tls"
	"database/sql"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// openTLSDB presents the certificate at certificatePrefix unless that is empty, even if the server names other authorities.
func (c *consortium) openTLSDB(name, user, password, certificatePrefix string) *sql.DB {
	config := mysql.NewConfig()
	config.Net, config.Addr, config.User, config.Passwd, config.DBName = "tcp", c.loadConfig(name).SQL.Listen, user, password, "trade"
	var err error
	config.TLS, err = apiclient.LoadTLSConfig(c.getPath("farm", "ca.crt"))
	require.NoError(c.t, err)
	if certificatePrefix != "" {
		certificate, err := tls.LoadX509KeyPair(certificatePrefix+".tls.crt", certificatePrefix+".tls.key")
		require.NoError(c.t, err)
		config.TLS.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	}
	connector, err := mysql.NewConnector(config)
	require.NoError(c.t, err)
	db := sql.OpenDB(connector)
	c.t.Cleanup(func() { db.Close() })
	return db
}

func TestRolesAndCertificatesSurviveASecretRotationAndAnEmptyDisk(t *testing.T) {
	t.Parallel()
	c, foreignDirectory := foundTLSParty(t), t.TempDir()
	for _, name := range []string{"erp", "other"} {
		c.run("key", "certify-client", name, "--directory", c.getPath("farm", ""))
	}
	c.run("key", "certify-client", "erp", "--directory", foreignDirectory)
	c.requireRefusal("is a node's certificate", "key", "certify-client", firstReplica, "--directory", c.getPath("farm", ""))
	config, erpPrefix := c.loadConfig(firstReplica), c.getPath("farm", "erp")
	adminDB := c.openTLSDB(firstReplica, "admin", c.readFile(config.SQL.AdminPasswordFile), "")
	sqltest.ExecuteAll(t, adminDB, "CREATE TABLE events (id INT PRIMARY KEY)", "CREATE ROLE reader", "GRANT SELECT ON trade.* TO reader",
		"CREATE USER erp IDENTIFIED BY 'secret' DEFAULT ROLE reader REQUIRE SUBJECT '/CN=erp'",
		"CREATE USER anyone IDENTIFIED BY 'secret' DEFAULT ROLE reader REQUIRE X509",
		"CREATE USER issued IDENTIFIED BY 'secret' DEFAULT ROLE reader REQUIRE ISSUER '/CN=erp'")
	readEvents := func(user, password, certificatePrefix string) error {
		return c.openTLSDB(firstReplica, user, password, certificatePrefix).QueryRow("SELECT COUNT(*) FROM events").Scan(new(int))
	}
	require.ErrorContains(t, readEvents("erp", "secret", erpPrefix), "1045", "without sql.client_ca_file")

	secretPath := c.getPath("farm", "new.secret")
	c.run("key", "rotate-secret", "--config", c.getConfigPath(firstReplica), "--output", secretPath)
	c.stopNodes(syscall.SIGTERM, firstReplica)
	config.PartySecretFile, config.SQL.ClientCAFile = secretPath, c.getPath("farm", "ca.crt")
	require.NoError(t, nodeconfig.Write(c.getConfigPath(firstReplica), config))
	require.NoError(t, os.RemoveAll(config.DataDirectory))
	c.startNodes(firstReplica)

	require.NoError(t, readEvents("erp", "secret", erpPrefix))
	require.NoError(t, readEvents("anyone", "secret", c.getPath("farm", "other")))
	for _, login := range [][3]string{
		{"erp", "wrong", erpPrefix}, {"erp", "secret", ""}, {"anyone", "secret", ""}, {"erp", "secret", c.getPath("farm", "other")}, {"issued", "secret", erpPrefix},
	} {
		require.ErrorContains(t, readEvents(login[0], login[1], login[2]), "1045", login)
	}
	for _, refusedPrefix := range []string{filepath.Join(foreignDirectory, "erp"), c.getPath("farm", firstReplica)} {
		require.Error(t, readEvents("anyone", "secret", refusedPrefix), refusedPrefix)
	}
	c.requireRefusal("1045", "sql", "-e", "SELECT 1", fmt.Sprintf("--dsn=anyone:secret@tcp(%s)/trade", config.SQL.Listen))
}
