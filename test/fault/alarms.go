package fault

import (
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

var clockReadingPattern = regexp.MustCompile(`was received at (\S+) by the clocks`)

// collectAlarms runs whenever all nodes are up, because a node that loses its disk loses its alarms.
func (s *Session) collectAlarms() {
	for _, member := range s.Network.ListAllNodes() {
		for _, raised := range s.Network.WaitForStatus(member.Name, func(httpapi.Status) bool { return true }).Alarms {
			alarm := history.Alarm{
				Node: member.Name, Kind: string(raised.Kind), Subject: raised.Subject, Message: raised.Message,
				RaisedAt: raised.RaisedAt.Sub(s.startTime), SeenAt: s.GetElapsed(),
			}
			if match := clockReadingPattern.FindStringSubmatch(raised.Message); match != nil {
				reading, err := time.Parse(time.RFC3339Nano, match[1])
				require.NoError(s.t, err)
				alarm.ClockReading = reading.Sub(s.startTime)
			}
			if !slices.ContainsFunc(s.history.Alarms, func(known history.Alarm) bool {
				known.SeenAt = alarm.SeenAt
				return known == alarm
			}) {
				s.LogEvent("alarm %+v", alarm)
				s.Statistics.AddCount("alarms: "+alarm.Kind, 1)
				s.history.Alarms = append(s.history.Alarms, alarm)
			}
			s.acknowledgeAlarm(member, raised.ID)
		}
	}
	for index := range s.history.Misbehaviors {
		if misbehavior := &s.history.Misbehaviors[index]; misbehavior.End == 0 {
			misbehavior.End = s.GetElapsed()
		}
	}
	for index := range s.history.Damages {
		if damage := &s.history.Damages[index]; damage.End == 0 {
			damage.End = s.GetElapsed()
		}
	}
}

// acknowledgeAlarm is necessary because an active alarm suppresses later ones with the same kind and subject.
func (s *Session) acknowledgeAlarm(member cluster.Node, alarmID string) {
	clustertest.WaitUntil(s.t, func() error {
		response, err := sendRequest(s.t.Context(), member, http.MethodPost, "/v1/alarms/"+alarmID+"/acknowledge")
		require.NotErrorAs(s.t, err, new(*apiclient.StatusError), "acknowledge alarm %s on %s", alarmID, member.Name)
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
}
