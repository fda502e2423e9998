package cluster

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/display"
)

const pollInterval = 20 * time.Millisecond

// WaitUntil calls check until it returns nil. If ctx ends first, the error includes check's last complete result.
func WaitUntil(ctx context.Context, check func() error) error {
	var lastErr error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), lastErr)
		case <-time.After(pollInterval):
		}
	}
}

// CheckStatus returns an error that describes the node's status, unless that satisfies isExpected.
func (n Node) CheckStatus(ctx context.Context, isExpected func(httpapi.Status) bool) error {
	status, err := n.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	if !isExpected(status) {
		return fmt.Errorf("%s: height=%d countersigned_height=%d quorum_height=%d ready=%t stale=%t alarms=%d detail=%q", n.Name,
			status.Height, status.CountersignedHeight, status.QuorumHeight, status.Ready, status.Stale, len(status.Alarms), status.Detail)
	}
	return nil
}

// WaitForStatus polls the node until its status satisfies isExpected or ctx ends.
func (n Node) WaitForStatus(ctx context.Context, isExpected func(httpapi.Status) bool) error {
	return WaitUntil(ctx, func() error { return n.CheckStatus(ctx, isExpected) })
}

// StatusResult is a node's status, or its name and the reason why the status could not be read.
type StatusResult struct {
	httpapi.Status
	IsReachable bool  `json:"reachable"`
	Err         error `json:"-"`
}

// GetStatuses reads the status of all nodes in parallel.
func GetStatuses(ctx context.Context, nodes []Node) []StatusResult {
	results := make([]StatusResult, len(nodes))
	var requests sync.WaitGroup
	for index, member := range nodes {
		requests.Go(func() {
			status, err := member.GetStatus(ctx)
			if err != nil {
				status = httpapi.Status{Name: member.Name, Role: member.Role, Party: member.Party, Alarms: []alarmstore.Alarm{}, Stale: true, Detail: err.Error()}
			}
			results[index] = StatusResult{status, err == nil, err}
		})
	}
	requests.Wait()
	return results
}

// WriteStatusTable writes one line per node, followed by the alarms.
func WriteStatusTable(output io.Writer, results []StatusResult) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "NODE\tHEIGHT\tCOUNTERSIGNED\tQUORUM\tLAG\tALARMS\tSTATE\n")
	var alarms strings.Builder
	for _, result := range results {
		figures := "-\t-\t-\t-\t-"
		if result.IsReachable && result.Role == proof.RoleLog {
			figures = fmt.Sprintf("%d\t-\t-\t-\t%d", result.Height, len(result.Alarms))
		} else if result.IsReachable {
			figures = fmt.Sprintf("%d\t%s\t%s\t%s\t%d", result.Height, formatKnownHeight(result.CountersignedHeight),
				formatKnownHeight(result.QuorumHeight), formatLag(result.CountersignatureLagSeconds), len(result.Alarms))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", display.EscapeText(result.Name), figures, display.EscapeText(result.describeState()))
		for _, alarm := range result.Alarms {
			line := fmt.Sprintf("ALARM %s on %s at height %d: %s", alarm.Kind, result.Name, alarm.Height, alarm.Message)
			if alarm.EvidenceFile != "" {
				line += "; evidence: " + alarm.EvidenceFile
			}
			fmt.Fprintf(&alarms, "\n%s\n", display.EscapeText(line))
		}
	}
	fmt.Fprint(table, alarms.String())
	for _, result := range results {
		if result.CertificateWarning != "" {
			fmt.Fprintf(table, "\nWARNING: %s: %s\n", display.EscapeText(result.Name), display.EscapeText(result.CertificateWarning))
		}
	}
	if index := slices.IndexFunc(results, func(result StatusResult) bool { return result.Warning != "" }); index >= 0 {
		fmt.Fprintf(table, "\nWARNING: %s\n", display.EscapeText(results[index].Warning))
	}
	return table.Flush()
}

const unknownText = "unknown"

func formatKnownHeight(height proof.Height) string {
	if height == 0 {
		return unknownText
	}
	return fmt.Sprint(height)
}

func formatLag(seconds *float64) string {
	if seconds == nil {
		return unknownText
	}
	return fmt.Sprintf("%.1f s", *seconds)
}

func (r StatusResult) describeState() string {
	state := "ready"
	switch {
	case !r.IsReachable:
		state = "unreachable"
	case r.Stale:
		state = "stale"
	case !r.Ready:
		state = "not ready"
	case r.Leader != nil && *r.Leader:
		state = "leader"
	}
	if r.Detail != "" {
		state += ": " + r.Detail
	}
	if r.IsArchiveFailing {
		state += "; the archive is unavailable"
	}
	return state
}

// CheckAlarms returns an error that describes the first alarm in results, or nil if there is none.
func CheckAlarms(results []StatusResult) error {
	for _, result := range results {
		if len(result.Alarms) > 0 {
			return fmt.Errorf("node %q has an alarm of kind %q: %q", result.Name, result.Alarms[0].Kind, result.Alarms[0].Message)
		}
	}
	return nil
}
