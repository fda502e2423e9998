package tamper

import (
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/dishonest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

func TestWithheldPayloadIsFlaggedAndNotCountersigned(t *testing.T) {
	for name, fault := range map[string]dishonest.PayloadFault{
		"missing": dishonest.PayloadsMissing, "damaged": dishonest.PayloadsDamaged, "swapped": dishonest.PayloadsSwapped, "erased": dishonest.PayloadsErased,
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, cluster.Options{})
			n.commitStatement("party1-replica1", "CREATE TABLE bids (id BIGINT PRIMARY KEY, terms VARCHAR(64)) POLICY (SELECT (terms) BY ALL)")
			n.waitForQuorum(n.commitStatement("party1-replica1", "INSERT INTO bids VALUES (1, 'first')").Height)
			n.log.SetPayloadFault(fault)
			withheld := n.commitStatement("party1-replica1", "INSERT INTO bids VALUES (2, 'other')")
			for _, alarm := range n.waitForAlarms(n.listPartyNodes(), alarmstore.KindWithheld) {
				require.Equal(t, withheld.Height, alarm.Height)
			}

			n.insertPrice("party2-replica1", 1)
			require.Equal(t, "first", n.queryString("party2-replica1", "SELECT terms FROM bids WHERE id = 1"))
			var refusal *mysql.MySQLError
			require.ErrorAs(t, n.OpenDB("party2-replica1").QueryRow("SELECT terms FROM bids WHERE id = 2").Scan(new(string)), &refusal)
			require.EqualValues(t, 1290, refusal.Number)
			for _, name := range n.verifiers {
				require.Less(t, n.WaitForStatus(name, func(httpapi.Status) bool { return true }).CountersignedHeight, withheld.Height)
			}

			n.log.SetPayloadFault(dishonest.PayloadsIntact)
			n.waitForQuorum(withheld.Height)
			require.Equal(t, "other", n.queryString("party2-replica1", "SELECT terms FROM bids WHERE id = 2"))
			n.requireOnlyAlarms(alarmstore.KindWithheld)
		})
	}
}
