package node

import (
	"context"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// warningDelay lets a starting role load its ledger, which may have activated a later format version.
	warningDelay  = 5 * time.Second
	warningPeriod = time.Hour
)

func (runtime *Runtime) logWarnings(ctx context.Context) {
	for delay := warningDelay; notify.Sleep(ctx, delay) == nil; delay = warningPeriod {
		for _, warning := range []string{getFormatWarning(runtime.Endpoint.Membership()), getCertificateWarning(runtime.certificateExpiry, runtime.Now())} {
			if warning != "" {
				runtime.Logger.Warn(warning)
			}
		}
	}
}

// SetStatusSource installs the role's status function, which must be safe for concurrent use. Until
// then the node reports itself as starting, so the role calls it after it has registered its HTTP handlers.
func (runtime *Runtime) SetStatusSource(source func() httpapi.Status) {
	runtime.statusSource.Store(&source)
}

// SetStartingStatus sets what the node reports until SetStatusSource. nil restores the default.
func (runtime *Runtime) SetStartingStatus(status *httpapi.Status) {
	runtime.startingStatus.Store(status)
}

// GetStatus returns the node's current status.
func (runtime *Runtime) GetStatus() httpapi.Status {
	status := httpapi.Status{Stale: true, Detail: "starting"}
	if starting := runtime.startingStatus.Load(); starting != nil {
		status = *starting
	}
	if source := runtime.statusSource.Load(); source != nil {
		status = (*source)()
	}
	if runtime.Self.Role == proof.RoleLog && status.Leader == nil {
		status.Leader = new(false)
	}
	if err := runtime.Disk.Check(); err != nil {
		status.Ready, status.Detail = false, strings.TrimSuffix(err.Error()+"; "+status.Detail, "; ")
	}
	if refusal := runtime.Endpoint.DescribeKeyRefusal(); refusal != "" && !status.Ready {
		status.Detail = refusal + "; " + status.Detail
	}
	status.Name, status.Role, status.Party = runtime.Self.Name, runtime.Self.Role, runtime.PartyName
	membership := runtime.Endpoint.Membership()
	status.NetworkID, status.Warning = membership.NetworkID, getFormatWarning(membership)
	status.CertificateExpiry, status.CertificateWarning = runtime.certificateExpiry, getCertificateWarning(runtime.certificateExpiry, runtime.Now())
	status.FormatVersion, status.SupportedFormatVersion = membership.FormatVersion, proof.FormatVersion
	status.Alarms, status.Throttles = runtime.Alarms.ListActive(), runtime.listThrottles()
	status.IsArchiveFailing = runtime.Archive != nil && runtime.Archive.IsFailing()
	return status
}
