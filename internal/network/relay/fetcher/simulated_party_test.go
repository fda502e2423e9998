package fetcher

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	batchInterval = 4 * time.Millisecond
	// streamBytesPerSecond is the mean rate of the ledger.
	streamBytesPerSecond = 1_000_000
	reportBytes          = 100
	unlimitedRate        = 1 << 30
)

// conditions are the faults of a host. healthy has none.
type conditions struct {
	isPaused, isDown, isOverloaded bool
	// bytesPerSecond limits each of its connections across the link.
	bytesPerSecond int
	extraRoundTrip time.Duration
	// relayDelay delays what a party node sends to its siblings.
	relayDelay time.Duration
	// lag delays a log node's copy of the log. It announces overstatedHeight more batches than it has.
	lag                      time.Duration
	overstatedHeight         proof.Height
	isWithholding, isForging bool
}

var healthy = conditions{bytesPerSecond: unlimitedRate}

// host is a log node or a party node.
type host struct {
	Peer
	conditions
	isPreviousRelease bool
	height            proof.Height
	// timers applies to a log node.
	timers timerSampler
	// heartbeatHeight is that of the newest heartbeat that it has published, which the leader sent at heartbeatTime.
	heartbeatHeight proof.Height
	heartbeatTime   time.Duration

	// The remaining fields apply to party nodes.
	machine  *Machine
	links    []*simulatedLink
	buffered []receivedRange
	// delays has the time from each batch's checkpoint to its arrival.
	delays []time.Duration
}

type receivedRange struct {
	RangeReceived
	isForged bool
}

// connection is a status or data connection. It is open once its channels exist.
type connection struct {
	openTime time.Duration
	up, down *channel
}

// simulatedLink is the two connections from client to server, with the server's state for them.
type simulatedLink struct {
	client, server *host
	status, data   connection

	isWatched, isSubscribed                 bool
	sentHeight                              proof.Height
	requests                                []Action
	sentProgress                            Progress
	reportTime, pollTime, sentHeartbeatTime time.Duration
}

// simulation runs the machines of one party against simulated log nodes.
type simulation struct {
	network
	t           *testing.T
	logs, nodes []*host
	isIdle      bool
	// totalBytes and commitTimes are indexed by height.
	totalBytes  []int
	commitTimes []time.Duration
	// nextBatchBytes, if not 0, is the size of the next batch.
	nextBatchBytes int
}

// newSimulation returns three replica nodes and a verifier, 30 ms from logCount log nodes. The last of those leads.
func newSimulation(t *testing.T, seed uint64, logCount int) *simulation {
	s := &simulation{t: t, totalBytes: []int{0}, commitTimes: []time.Duration{0}}
	s.network = network{random: rand.New(rand.NewPCG(seed, 0)), roundTrip: 30 * time.Millisecond, bytesPerSecond: unlimitedRate}
	for rank := range 4 {
		s.nodes = append(s.nodes, &host{Peer: Peer{SourceID(rank), Sibling, rank, rank == 3}, conditions: healthy})
	}
	for index := range logCount {
		s.logs = append(s.logs, &host{Peer: Peer{ID: SourceID(10 + index), Kind: LogNode}, conditions: healthy})
	}
	return s
}

func (s *simulation) getHeight() proof.Height { return proof.Height(len(s.totalBytes) - 1) }

func (s *simulation) getTime() time.Time { return time.Unix(0, 0).Add(s.now) }

// run advances the clock, and calls each of onTick once per tick.
func (s *simulation) run(duration time.Duration, onTick ...func()) {
	for end := s.now + duration; s.now < end; {
		for _, call := range onTick {
			call()
		}
		s.advance()
		if s.now%batchInterval == 0 && !s.isIdle {
			const meanBytes = int(streamBytesPerSecond * batchInterval / time.Second)
			byteCount := max(s.nextBatchBytes, meanBytes/2+s.random.IntN(meanBytes))
			s.totalBytes, s.commitTimes, s.nextBatchBytes = append(s.totalBytes, s.totalBytes[s.getHeight()]+byteCount), append(s.commitTimes, s.now), 0
		}
		for _, log := range s.logs {
			if !log.isPaused {
				log.timers.recordStep(s.getTime())
				log.timers.scheduleSample(s.getTime(), true)
			}
			for !log.isPaused && log.height < s.getHeight() && s.commitTimes[log.height+1]+log.lag <= s.now {
				log.height++
			}
		}
		if leader := s.logs[len(s.logs)-1]; s.now%(200*time.Millisecond) == 0 && !leader.isPaused {
			leader.heartbeatHeight, leader.heartbeatTime = leader.height, s.now
		}
		for _, node := range s.nodes {
			s.runNode(node)
		}
	}
}

func (s *simulation) runNode(node *host) {
	switch {
	case node.isDown:
		for _, link := range node.links {
			link.status.close()
			link.data.close()
		}
		node.machine, node.links, node.buffered = nil, nil, nil
	case node.isPaused:
	case node.machine == nil:
		node.machine = New(s.getTime(), node.height)
		peers := PeersChanged{Self: node.Peer}
		for _, peer := range slices.Concat(s.nodes, s.logs) {
			if peer != node {
				peers.Peers = append(peers.Peers, peer.Peer)
			}
		}
		s.step(node, peers)
	case !s.getTime().Before(node.machine.Deadline()):
		s.step(node)
	}
	for _, link := range slices.Clone(node.links) {
		if !node.isPaused {
			s.maintainLink(link)
		}
		if !link.server.isPaused && !link.server.isDown {
			s.serveStatus(link)
			s.serveData(link)
		}
	}
}

func (connection *connection) close() {
	if connection.up != nil {
		connection.up.isClosed, connection.down.isClosed = true, true
	}
	connection.up, connection.down, connection.openTime = nil, nil, 0
}

func (link *simulatedLink) closeData() {
	link.data.close()
	link.isSubscribed, link.requests = false, nil
}

func (s *simulation) maintainLink(link *simulatedLink) {
	client, server := link.client, link.server
	if !slices.Contains(client.links, link) {
		return
	} else if server.isDown {
		if link.status.up != nil || link.data.up != nil {
			link.status.close()
			link.closeData()
			link.isWatched = false
			s.step(client, Disconnected{server.ID}, Lost{server.ID})
		}
		return
	}
	dial := func(connection *connection) (isNew bool) {
		if connection.openTime == 0 || connection.up == nil && (server.isPaused || s.bytesPerSecond == 0 && server.Kind != Sibling) {
			connection.openTime = s.now + 3*s.getRoundTrip(client, server)
		}
		if isNew = connection.up == nil && s.now >= connection.openTime; isNew {
			connection.up, connection.down = s.openChannel(client, server), s.openChannel(server, client)
		}
		return isNew
	}
	if dial(&link.status) {
		link.pollTime = -time.Hour
	}
	if dial(&link.data) {
		s.step(client, Connected{server.ID, !server.isPreviousRelease})
	}
}

func (host *host) getProgress() Progress {
	if host.machine != nil {
		return host.machine.GetProgress()
	}
	return Progress{Height: host.height + host.overstatedHeight, TimerLateness: host.timers.GetMean()}
}

func (s *simulation) sendReport(link *simulatedLink, isProbeReply bool, more ...Event) {
	isPollReply := len(more) > 0 || s.now-link.pollTime >= time.Second
	if isPollReply {
		link.pollTime = s.now
	}
	link.sentProgress, link.reportTime = link.server.getProgress(), s.now
	report := Reported{link.server.ID, link.sentProgress, 0, isProbeReply}
	sendTime := s.now
	link.status.down.send(reportBytes, func() {
		if isPollReply && !link.server.isPreviousRelease {
			report.RoundTrip = s.getRoundTrip(link.client, link.server)/2 + s.now - sendTime
		}
		s.step(link.client, append(more, report)...)
	})
}

func (s *simulation) serveStatus(link *simulatedLink) {
	server, progress, age := link.server, link.server.getProgress(), s.now-link.reportTime
	switch {
	case link.status.down == nil:
	case server.heartbeatTime > link.sentHeartbeatTime:
		client, height, heartbeatTime := link.client, server.heartbeatHeight, server.heartbeatTime
		link.sentHeartbeatTime = heartbeatTime
		s.sendReport(link, false, Heartbeat{server.ID, 1})
		link.status.down.send(1, func() {
			const maxPendingCount = 10 // The batches of a current node follow within milliseconds.
			if height > client.height+maxPendingCount {
				return
			} else if server.Kind == LogNode && !client.isOverloaded {
				client.heartbeatHeight, client.heartbeatTime = height, heartbeatTime
			}
			if server.Kind == Sibling {
				s.step(client, Confirmed{})
			}
		})
	case s.now-link.pollTime >= time.Second, progress.HasUrgentChange(link.sentProgress),
		link.isWatched && progress.Height > link.sentProgress.Height && age >= 20*time.Millisecond:
		s.sendReport(link, false)
	}
}

// takeBatches returns the end and the size of a group after afterHeight.
func (s *simulation) takeBatches(afterHeight, limit proof.Height, maxBytes int) (lastHeight proof.Height, byteCount int) {
	for lastHeight = afterHeight; lastHeight < limit && byteCount < maxBytes; {
		lastHeight++
		byteCount = s.totalBytes[lastHeight] - s.totalBytes[afterHeight]
	}
	return lastHeight, byteCount
}

func (s *simulation) serveData(link *simulatedLink) {
	client, server, isForged := link.client, link.server, link.server.isForging
	for link.data.down != nil && link.data.down.unsentBytes < socketBufferBytes && !server.isWithholding {
		switch {
		case len(link.requests) > 0 && link.requests[0].LastHeight > server.height:
			link.requests = nil
			link.data.down.send(1, func() {
				link.closeData()
				s.step(client, Disconnected{server.ID})
			})
		case len(link.requests) > 0:
			request := link.requests[0]
			lastHeight, byteCount := s.takeBatches(request.AfterHeight, request.LastHeight, request.MaxBytes)
			reply := RangeReceived{server.ID, request.AfterHeight, lastHeight, byteCount, byteCount}
			link.requests = link.requests[1:]
			link.data.down.send(byteCount, func() {
				client.buffered = append(client.buffered, receivedRange{reply, isForged})
				s.step(client, reply)
			})
		case link.isSubscribed && link.sentHeight < server.height:
			afterHeight := link.sentHeight
			lastHeight, byteCount := s.takeBatches(afterHeight, server.height, 256<<10)
			link.sentHeight = lastHeight
			link.data.down.send(byteCount, func() {
				if isForged && lastHeight > client.height {
					link.closeData()
					s.step(client, Disconnected{server.ID})
					return
				}
				require.LessOrEqual(s.t, afterHeight, client.height)
				s.appendBatches(client, lastHeight)
				s.step(client, GroupReceived{server.ID, lastHeight})
			})
		default:
			return
		}
	}
}

func (s *simulation) appendBatches(node *host, lastHeight proof.Height) {
	for ; node.height < lastHeight; node.height++ {
		node.delays = append(node.delays, s.now-s.commitTimes[node.height+1])
	}
}

// step does what package relay does around Machine.Step.
func (s *simulation) step(node *host, events ...Event) {
	slices.SortFunc(node.buffered, func(left, right receivedRange) int { return int(left.AfterHeight) - int(right.AfterHeight) })
	for ; len(node.buffered) > 0 && node.buffered[0].AfterHeight <= node.height; node.buffered = node.buffered[1:] {
		if next := node.buffered[0]; next.isForged {
			events = append(events, RangeRefused{next.Source, next.AfterHeight})
		} else {
			s.appendBatches(node, next.LastHeight)
		}
	}
	all := []Event{LocalChange{node.height, node.isOverloaded}}
	for _, link := range node.links {
		if down := link.data.down; down != nil && down.receivedBytes > 0 {
			all, down.receivedBytes = append(all, BytesReceived{link.server.ID, down.receivedBytes}), 0
		}
	}
	actions := node.machine.Step(s.getTime(), append(all, events...)...)
	if err := node.machine.checkInvariants(actions); err != nil {
		s.t.Fatalf("node %d at %v: %v", node.ID, s.now, err)
	}
	node.buffered = slices.DeleteFunc(node.buffered, func(held receivedRange) bool { return !node.machine.HasRange(held.AfterHeight) })
	for _, action := range actions {
		if *isTraced {
			s.t.Logf("%v node=%d %v lag=%v %+v", s.now, node.ID, node.machine.state, s.getLag(), action)
		}
		s.performAction(node, action)
	}
}

func (s *simulation) performAction(node *host, action Action) {
	if action.Kind == Link {
		hosts := slices.Concat(s.nodes, s.logs)
		node.links = append(node.links, &simulatedLink{client: node, server: hosts[slices.IndexFunc(hosts, func(peer *host) bool { return peer.ID == action.Source })]})
		return
	}
	index := slices.IndexFunc(node.links, func(link *simulatedLink) bool { return link.server.ID == action.Source })
	switch link, height := node.links[index], node.height; action.Kind {
	case Unlink:
		link.status.close()
		link.closeData()
		node.links = slices.Delete(node.links, index, index+1)
	case ResetConnection:
		link.closeData()
	case Subscribe, Unsubscribe:
		link.data.up.send(1, func() { link.isSubscribed, link.sentHeight = action.Kind == Subscribe, height })
	case RequestRange:
		require.False(s.t, link.server.isPreviousRelease)
		link.data.up.send(1, func() { link.requests = append(link.requests, action) })
	case Watch, Unwatch:
		link.status.up.send(1, func() { link.isWatched = action.Kind == Watch && !link.server.isPreviousRelease })
	case Probe:
		link.status.up.send(1, func() { s.sendReport(link, true) })
	}
}

// checkInvariants checks those of the package comment, after the Step that returned actions.
func (m *Machine) checkInvariants(actions []Action) error {
	streamCount := 0
	for _, source := range m.sources {
		if source.isSubscribed && !m.isFetching(source) {
			streamCount++
		}
	}
	maxStreamCount := 0
	if m.state == Streaming {
		if maxStreamCount = 1; m.stream.race.challenger != nil {
			maxStreamCount = 2
		}
	}
	if streamCount > maxStreamCount || len(m.pull.ranges) > 0 && m.state != Pulling && m.state != Draining {
		return fmt.Errorf("state=%v has %d streams and %d ranges", m.state, streamCount, len(m.pull.ranges))
	}
	for index := 1; index < len(m.pull.ranges); index++ {
		if left, right := m.pull.ranges[index-1], m.pull.ranges[index]; left.lastHeight > right.afterHeight {
			return fmt.Errorf("ranges %+v and %+v overlap", left, right)
		}
	}
	for _, action := range actions {
		source := m.findSource(func(source *source) bool { return source.ID == action.Source })
		if action.Kind != RequestRange || action.AfterHeight == m.ledger.height {
			continue
		}
		// Later actions of the Step can only be further requests, and the one at the ledger's height comes first.
		if inFlight := m.countBytesInFlight(source); inFlight > max(source.windowBytes, action.MaxBytes/2) {
			return fmt.Errorf("%d bytes are in flight from source=%d, its window is %d", inFlight, source.ID, source.windowBytes)
		}
	}
	if m.deadline <= m.now {
		return fmt.Errorf("deadline=%v is not after now=%v", m.deadline, m.now)
	}
	return nil
}

// listFetchers returns the running nodes that are not Following.
func (s *simulation) listFetchers() []*host {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(node *host) bool { return node.machine == nil || node.machine.State() == Following })
}

// getLag returns the age of the oldest batch that a running node lacks.
func (s *simulation) getLag() (lag time.Duration) {
	for _, node := range s.nodes {
		if !node.isDown && !node.isPaused && node.height < s.getHeight() {
			lag = max(lag, s.now-s.commitTimes[node.height+1])
		}
	}
	return lag
}

// runUntilCurrent returns the time until the lag is at most maxLag, and fails after timeout.
func (s *simulation) runUntilCurrent(maxLag, timeout time.Duration) time.Duration {
	s.t.Helper()
	start := s.now
	for s.getLag() > maxLag {
		require.Less(s.t, s.now-start, timeout, "lag=%v", s.getLag())
		s.run(tick)
	}
	return s.now - start
}

// measurement describes the batches that reached one node during a period.
type measurement struct {
	mean, median, p99, max time.Duration
	// copies is the bytes across the link, divided by those that the node appended.
	copies float64
}

func (s *simulation) measure(node *host, duration time.Duration, onTick ...func()) measurement {
	startHeight, startBytes := node.height, s.carriedBytes
	node.delays = nil
	s.run(duration, onTick...)
	require.NotEmpty(s.t, node.delays)
	slices.Sort(node.delays)
	count := len(node.delays)
	var sum time.Duration
	for _, delay := range node.delays {
		sum += delay
	}
	result := measurement{
		sum / time.Duration(count), node.delays[count/2], node.delays[count*99/100], node.delays[count-1], float64(s.carriedBytes-startBytes) / float64(s.totalBytes[node.height]-s.totalBytes[startHeight]),
	}
	s.t.Logf("mean=%v median=%v p99=%v max=%v copies=%.2f", result.mean, result.median, result.p99, result.max, result.copies)
	return result
}
