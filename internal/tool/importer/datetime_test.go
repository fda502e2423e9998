package importer

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNamedTimeZoneInDSN(t *testing.T) {
	// In Oslo, daylight saving time of 2027 begins on March 28 and ends on October 31, both at 01:00 UTC.
	const content = "n,instant\n1,2027-07-01 12:00:00\n2,2027-03-28T01:30:00+01:00\n3,2027-03-27T20:30:00-05:00\n4,2027-10-31T00:30:00Z\n"
	for zone, expectedFirstTime := range map[string]string{"Europe/Oslo": "10:00", "UTC": "12:00", "SYSTEM": "12:00", "+1:00": "11:00"} {
		t.Run(zone, func(t *testing.T) {
			f := newFixture(t, "n INT PRIMARY KEY, instant TIMESTAMP")
			f.dsnSuffix = "?time_zone=" + url.QueryEscape("'"+zone+"'")
			f.requireImport(content, Options{}, 4, 0)
			require.Equal(t, expectedFirstTime+",00:30,01:30,00:30", f.queryText("SELECT GROUP_CONCAT(DATE_FORMAT(instant, '%H:%i') ORDER BY n) FROM t"))
		})
	}
}

func TestTimestampAtZoneTransitionIsRefused(t *testing.T) {
	f := newFixture(t, "instant TIMESTAMP NULL, local_time DATETIME")
	f.dsnSuffix = "?time_zone=" + url.QueryEscape("'Europe/Oslo'")
	for text, expected := range map[string]string{"2027-10-31T01:30:00Z": "occurs twice", "2027-03-28 02:30:00": "does not exist"} {
		_, err := f.importFile("instant\n"+text+"\n", Options{})
		require.ErrorContains(t, err, expected)
	}
	f.requireImport("local_time\n2027-10-31T01:30:00Z\n", Options{}, 1, 0)
	require.Equal(t, "2027-10-31 02:30:00", f.queryText("SELECT local_time FROM t"))
}
