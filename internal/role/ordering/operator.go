package ordering

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/proof"
)

// ResumePath is the HTTP endpoint that takes a ResumeRequest.
const ResumePath = "/v1/log/resume"

// ResumeRequest ends a restarted log node's wait for the named ones, which are gone for good.
type ResumeRequest struct {
	Without []string `json:"without"`
	// AllowDataLoss skips the comparison with the parties' ledgers.
	AllowDataLoss bool `json:"allow_data_loss,omitempty"`
}

// registerOperatorInterface installs the status source, the metrics and ResumePath.
func (service *logNode) registerOperatorInterface() {
	runtime := service.runtime
	runtime.ServeMembership(service.store)
	runtime.HandleHTTP("POST "+ResumePath, httpapi.ScopeAdmin, integrity.NewDocumentHandler(service.handleResume))
	runtime.SetThrottleSource(service.listThrottles)
	runtime.SetStatusSource(service.buildStatus)

	service.syncDuration = runtime.RegisterLatencyHistogram("log_sync_seconds", "Duration of a sync of the ledger.")
	runtime.RegisterCounter("log_overload_rejections_total", "Submissions rejected because their party's queue was full.", service.overloadCount.Load)
	runtime.RegisterGauge("log_term", "Raft term; it increases with each election.", func() float64 {
		return float64(service.status.Load().Term)
	})
	runtime.RegisterGauge("log_leader_id", "Node ID of the log leader, or 0 if none is known.", func() float64 {
		return float64(service.getLeaderID())
	})
	runtime.RegisterGauge("log_position", "Number of transactions in this node's log.", func() float64 {
		header := service.store.LastHeader()
		return float64(header.NextPosition() - 1)
	})
}

// isBlocked reports whether one update has run for so long that the published status is outdated.
func (service *logNode) isBlocked() bool {
	start := time.Duration(service.updateStart.Load())
	return start != 0 && service.ReadMonotonicClock()-start > relay.MaxStaleness
}

// getLeaderID returns 0 if no leader is known.
func (service *logNode) getLeaderID() proof.NodeID {
	if service.isBlocked() {
		return 0
	}
	return service.status.Load().Leader
}

func (service *logNode) buildStatus() httpapi.Status {
	core, checkpoint := service.status.Load(), service.store.Checkpoint()
	status := httpapi.Status{
		Height: service.store.CheckpointHeight(), Epoch: service.store.Membership().Latest().Epoch,
		Leader: new(service.getLeaderID() == service.runtime.Self.ID),
	}
	switch {
	case service.isBlocked():
		status.Detail = fmt.Sprintf("blocked for over %s, probably by its disk", relay.MaxStaleness)
	case status.Epoch < service.runtime.InitialMembership.Epoch:
		status.Detail = "the log precedes a fork recovery; if no other log node serves the new epoch, run `vinterdb log rebuild`"
	case core.IsRecovering:
		status.Detail = "recovering after a restart" + service.describeAwaitedVoters()
	case core.Leader == 0:
		status.Detail = "no leader" + service.describeAwaitedVoters()
	case checkpoint == nil || checkpoint.Term != core.Term:
		status.Detail = "waiting for a checkpoint of the current term"
	case core.IsFull:
		status.Detail = "refusing transactions: " + logclient.ErrFull.Error()
	case core.IsCatchingUp:
		status.Detail = "catching up with the leader"
	case core.IsJoining:
		status.Detail = "the replacement is not complete; keep the replaced log node running"
	}
	if _, isMember := service.runtime.Endpoint.Membership().FindNode(service.runtime.Self.ID); !isMember {
		status.Detail = "replaced by another log node; stop this one once its successor is ready"
	}
	status.Ready, status.Stale = status.Detail == "", status.Detail != ""
	return status
}

func (service *logNode) describeAwaitedVoters() string {
	names := *service.awaitedVoters.Load()
	if awaitedNames := service.agreement.awaitedNames.Load(); awaitedNames != nil {
		names = *awaitedNames
	}
	if len(names) == 0 {
		return ""
	}
	return "; no answer from " + strings.Join(names, ", ")
}

func (service *logNode) handleResume(content []byte) (any, error) {
	var request ResumeRequest
	if err := json.Unmarshal(content, &request); err != nil {
		return nil, err
	}
	if len(request.Without) == 0 {
		return nil, errors.New(`"without" must name at least one log node`)
	}
	history := service.store.Membership()
	var checkpoints relay.PeerCheckpoints
	if !request.AllowDataLoss {
		checkpoints = relay.QueryCheckpoints(context.Background(), service.runtime.Endpoint, history.Latest(), history.At(service.store.CheckpointHeight()))
	}
	err := errors.New("the log node is stopping")
	service.update(func(core *consensus.Node) {
		if err = nil; !request.AllowDataLoss {
			err = checkSavedBatchesRemain(checkpoints, core.FindNewestEntry(request.Without), history.Latest().Quorum())
		}
		if err == nil {
			err = core.ExcludeVoters(request.Without)
		}
	})
	return request, err
}

// checkSavedBatchesRemain returns an error unless a log that ends with newest has every batch that the queried nodes have.
func checkSavedBatchesRemain(checkpoints relay.PeerCheckpoints, newest consensus.EntryID, quorum int) error {
	if saved := checkpoints.Highest; saved.Height > newest.Height || saved.Term > newest.Term {
		return fmt.Errorf("%s has saved batches up to height=%d in term=%d, but the log nodes that have answered end at height=%d in term=%d. "+
			"Start the other log nodes, or have the parties rebuild the log with `vinterdb proposal create recover-fork`",
			checkpoints.Holder.Name, saved.Height, saved.Term, newest.Height, newest.Term)
	}
	if checkpoints.PartyCount < quorum {
		return fmt.Errorf("%d parties confirmed that this log has all their batches, expected at least %d. Retry when their nodes run, "+
			"or pass --allow-data-loss if no waiting log node has an old disk", checkpoints.PartyCount, quorum)
	}
	return nil
}

// RequestResume sends request to the running log node that config describes.
func RequestResume(ctx context.Context, config nodeconfig.Config, request ResumeRequest) error {
	return apiclient.CallOwnNode(ctx, config, http.MethodPost, ResumePath, request, nil)
}
