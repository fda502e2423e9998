package console_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

// listRowIDs returns the first cells of the rows that the API selects on all pages, separated by commas.
func (network *network) listRowIDs(query string) string {
	var ids []string
	for start := ""; ; {
		var page struct {
			Rows []struct{ Cells []string }
			Next string
		}
		require.NoError(network.t, json.Unmarshal([]byte(network.requireStatus(http.StatusOK, network.GetNode(verifierName).Token, "rows?start="+start+"&"+query)), &page))
		for _, row := range page.Rows {
			ids = append(ids, row.Cells[0])
		}
		if start = page.Next; start == "" {
			return strings.Join(ids, ",")
		}
	}
}

func TestSearchSelectsTheSameRowsAsSQL(t *testing.T) {
	network := startNetwork(t)
	network.executeSQL("party1", `CREATE TABLE parts (id INT PRIMARY KEY, name VARCHAR(20), kind INT, n INT, created_at DATETIME(3),
		KEY (name(5)), KEY (n), KEY (created_at), KEY (kind, n), KEY daily (created_at, n))`,
		`INSERT INTO parts VALUES (1, 'birch log', 1, NULL, '2027-01-05 23:59:59.999'), (2, 'birch plywood', 1, -2147483648, '2027-01-06'),
		(3, 'Birch veneer', 1, 6, '2027-01-06 23:59:59.999'), (4, NULL, 1, 7, '2027-01-07'), (5, 'oak', 2, 8, NULL)`)
	conn := network.Dial("party1-replica1", sqlclient.Options{})
	for query, condition := range map[string]string{
		"index=name&from=birch+veneer&to=birch+veneer":          "name = 'birch veneer'",
		"index=name&from=birch+m":                               "name >= 'birch m'",
		"index=name&to=birch+q":                                 "name <= 'birch q'",
		"index=daily&from=2027-01-06&to=2027-01-06&from=6&to=6": "DATE(created_at) = '2027-01-06' AND n = 6",
		"index=daily&from=2027-01-06&to=2027-01-06&from=0":      "DATE(created_at) = '2027-01-06' AND n >= 0",
		"index=daily&from=2027-01-06&to=2027-01-06&to=6":        "DATE(created_at) = '2027-01-06' AND n <= 6",
		"index=daily&from=2027-01-06&to=2027-01-06&to=5":        "DATE(created_at) = '2027-01-06' AND n <= 5",
		"index=n&to=6":  "n <= 6",
		"column=n&to=6": "n <= 6",
		"column=name&from=BIRCH+LOG&to=BIRCH+LOG":                "name = 'BIRCH LOG'",
		"index=n&from=%5CN&to=%5CN":                              "n IS NULL",
		"index=kind&from=1&to=1&to=6":                            "kind = 1 AND n <= 6",
		"index=created_at&from=2027-01-06&to=2027-01-06":         "DATE(created_at) = '2027-01-06'",
		"index=created_at&to=2027-01-06+00:00:00":                "created_at <= '2027-01-06'",
		"index=created_at&from=2027-1-6&to=2027-1-6":             "DATE(created_at) = '2027-01-06'",
		"index=created_at&from=2027-01-06+14:05":                 "created_at >= '2027-01-06 14:05'",
		"index=created_at&to=2027-01-06+01:00:00%2B01:00":        "created_at <= '2027-01-06 01:00:00+01:00'",
		"index=created_at&to=2027-01-05+23:59:59.9999":           "created_at <= '2027-01-05 23:59:59.9999'",
		"index=created_at&from=2027-01-05+23:59:59.9991":         "created_at >= '2027-01-05 23:59:59.9991'",
		"index=n&from=6.4&to=7.5":                                "n BETWEEN 6.4 AND 7.5",
		"index=n&from=6.5&to=6.5":                                "n = 6.5",
		"index=kind&from=1&to=1&to=6.5":                          "kind = 1 AND n <= 6.5",
		"index=kind&from=1&to=1&from=9999999999":                 "kind = 1 AND n >= 9999999999",
		"index=n&from=-9999999999":                               "n >= -9999999999",
		"index=n&to=-9999999999":                                 "n <= -9999999999",
		"index=n&to=9999999999":                                  "n <= 9999999999",
		"column=n&from=9999999999":                               "n >= 9999999999",
		"index=name&to=birch+log+that+is+longer+than+the+column": "name <= 'birch log that is longer than the column'",
	} {
		expected, err := conn.QueryText("SELECT COALESCE(GROUP_CONCAT(id ORDER BY id), '') FROM parts WHERE " + condition)
		require.NoError(t, err)
		require.Equal(t, expected, network.listRowIDs("table=trade.parts&"+query), condition)
	}
	for columnType, lowest := range map[string]string{
		"BIGINT": "-9223372036854775808", "INT UNSIGNED": "0", "DECIMAL(22,2)": "-99999999999999999999.99", "DECIMAL(4,2) UNSIGNED": "0", "FLOAT": "-3.4e38",
		"DOUBLE": "-1.7e308", "DATE": "1000-01-01", "TIMESTAMP": "1970-01-01 00:00:01", "TIME": "-838:59:59", "YEAR": "1901", "ENUM('a', 'b')": "a",
		"SET('a', 'b')": "a", "BINARY(2)": "a",
	} {
		network.executeSQL("party1", "DROP TABLE IF EXISTS typed", fmt.Sprintf("CREATE TABLE typed (id INT PRIMARY KEY, v %s NULL, KEY (v))", columnType),
			fmt.Sprintf("INSERT INTO typed VALUES (1, NULL), (2, '%s')", lowest))
		require.Equal(t, "2", network.listRowIDs("table=trade.typed&index=v&to="+url.QueryEscape(lowest)), columnType)
	}

	page := network.openConsole()
	page.openRoute("disputes?table=trade.parts&index=n&to=6")
	network.requireVerified(page.downloadFile("Download bundle", "dispute-*.html"), "exactly 2 rows")
	page.openRoute("disputes?table=trade.parts&index=name&from=birch+veneer&to=birch+veneer")
	page.clickLabel("Download bundle")
	page.waitForText("2 of its 3 do not match", "confirms the ledger, not consent to a row")
}

func TestSearchFollowsCollationAndMemberText(t *testing.T) {
	network := startNetwork(t)
	network.executeSQL("party1", "CREATE TABLE lots (id INT PRIMARY KEY, name TEXT, size ENUM('small', 'medium', 'large'), weight JSON, KEY (size))",
		"INSERT INTO lots VALUES (1, 'Öberg', 'small', '10'), (2, 'Berg', 'large', '9'), (3, NULL, NULL, NULL)")
	for query, expected := range map[string]string{"text=oberg": "1", "index=size&from=small": "1", "column=size&to=medium": "2", "index=size&from=n": "1"} {
		require.Equal(t, expected, network.listRowIDs("table=trade.lots&"+query), query)
	}
	for _, query := range []string{"sort=weight", "column=weight&from=10.0"} {
		network.requireStatus(http.StatusBadRequest, network.GetNode(verifierName).Token, "rows?table=trade.lots&"+query)
	}
}

func TestSortedPagesFollowAnIndex(t *testing.T) {
	network := startNetwork(t)
	network.executeSQL("party1", "CREATE TABLE lots (id INT PRIMARY KEY, grade INT, weight INT, KEY (grade))", insertNumbers("lots", "n, NULLIF(n % 7, 0), n % 5", 130))
	conn := network.Dial("party1-replica1", sqlclient.Options{})
	for query, clauses := range map[string]string{
		"sort=id&descending=1":                       "ORDER BY id DESC",
		"sort=id&descending=1&from=10&to=120":        "WHERE id BETWEEN 10 AND 120 ORDER BY id DESC",
		"sort=grade":                                 "ORDER BY grade, id",
		"sort=grade&descending=1&column=weight&to=3": "WHERE weight <= 3 ORDER BY grade DESC, id DESC",
		"sort=grade&from=10":                         "WHERE id >= 10 ORDER BY grade, id",
		"sort=weight&descending=1":                   "ORDER BY weight DESC, id DESC",
	} {
		condition, order, _ := strings.Cut(clauses, "ORDER BY")
		expected, err := conn.QueryText("SELECT GROUP_CONCAT(id ORDER BY " + order + ") FROM lots " + condition)
		require.NoError(t, err)
		require.Equal(t, expected, network.listRowIDs("table=trade.lots&"+query), query)
	}
}
