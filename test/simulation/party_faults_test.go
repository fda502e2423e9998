package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/dev/dishonest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

func (s *simulation) listDishonestPartyFaults() []fault.Kind {
	return []fault.Kind{
		{Name: "dishonest verifier", Inject: s.forgeCountersignature},
		{Name: "dishonest node with malformed input", LongShare: 0.5, Inject: s.sendMalformedInput},
	}
}

// forgeCountersignature requires evidence against exactly that verifier, which then starts again with an empty disk.
func (s *simulation) forgeCountersignature(r *fault.Round) any {
	const minPartyCount = 3   // The honest verifiers must form a quorum.
	if s.hasAccusedVerifier { // Nodes need only one proof against a verifier.
		return nil
	}
	s.hasAccusedVerifier = true
	if len(r.Network.ListParties()) < minPartyCount {
		s.admitParty(r)
	}
	r.RecoverNow()
	liar := s.drawRunningVerifier(r)
	r.RunWithoutClients(func() {
		s.expectAlarms(alarmstore.KindCorruptState)
		s.UpdateHistory(func(h *history.History) { // A node that loses its disk receives the evidence again.
			h.Misbehaviors = append(h.Misbehaviors, history.Misbehavior{
				AlarmKind: string(alarmstore.KindWrongState), SubjectPrefix: liar.Name, Start: s.GetElapsed(), End: math.MaxInt64,
			})
		})
		height := s.synchronizeNodes(s.listRunningPartyNodes()).height
		r.Network.WaitForStatus(liar.Name, func(status httpapi.Status) bool { return status.CountersignedHeight >= height })
		signingID := liar.getProcess().endpoint.Load().Membership().GetSigningID()
		identity, err := nodeconfig.LoadIdentity(liar.getOperatorConfig()) // After a recovery, the current key may be an earlier one.
		require.NoError(s.t, errors.Join(err, liar.stop()))
		_, err = dishonest.ForgeCountersignature(s.GetDisk(liar.Name), liar.DataDirectory, signingID, identity.PrivateKey)
		require.NoError(s.t, errors.Join(err, liar.startProcess()))
		for _, finding := range s.requireEvidence(alarmstore.KindWrongState) {
			require.Len(s.t, finding.Accused, 1)
			require.Equal(s.t, liar.Name, finding.Accused[0].Name)
		}
		liar.kill()
		r.Network.EraseDisk(liar.Name)
		r.Network.StartAll()
	})
	r.RecoverNow()
	return liar.Name
}

// sendMalformedInput gives a party node's key to a malformedPeer until the round ends. Other parties must keep committing.
func (s *simulation) sendMalformedInput(r *fault.Round) any {
	r.RecoverNow()
	m := s.getMachine(r.DrawNodes(s.listRunningPartyNodes(), 1)[0])
	peer := &malformedPeer{seed: r.Random.Uint64(), services: map[proof.Role][]string{}}
	for _, member := range r.Network.ListAllNodes() {
		peer.services[member.Role] = s.getMachine(member.Name).getProcess().endpoint.Load().ListServices()
	}
	config := m.config
	config.MembershipFile, config.Machine.Sockets, config.Machine.FS = s.writeMembershipFile(), s.NewStack(m.Name), vfs.NewMem()
	r.TerminateNodes(syscall.SIGKILL, []string{m.Name})
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		assert.NoError(s.t, node.RunWithConfig(ctx, config, slog.New(slog.DiscardHandler), m.Role, peer.runRole))
	})
	r.AddPreRecoveryStep(func() {
		cancel()
		running.Wait()
	})
	return m.Name
}

// malformedPeer is a member that sends random frames on every service, as client and as server, and orders random transactions.
// It spares its own party, whose nodes trust each other.
type malformedPeer struct {
	seed     uint64
	services map[proof.Role][]string

	mutex       sync.Mutex
	streamCount uint64
}

func (peer *malformedPeer) newRandom() *rand.Rand {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	peer.streamCount++
	return rand.New(rand.NewPCG(peer.seed, peer.streamCount))
}

func (peer *malformedPeer) runRole(ctx context.Context, runtime *node.Runtime) error {
	handle := func(ctx context.Context, conn *transport.Conn) error {
		if conn.Peer().Party == runtime.Self.Party {
			return nil
		}
		return peer.sendFrames(ctx, conn)
	}
	for _, service := range peer.services[runtime.Self.Role] {
		runtime.Endpoint.Handle(service, handle)
	}
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { peer.sendSubmissions(ctx, runtime) })
	membership := runtime.InitialMembership
	targets := slices.Concat(membership.LogNodes, membership.ListNodes(proof.RoleReplica), membership.ListNodes(proof.RoleVerifier))
	for random := peer.newRandom(); notify.Sleep(ctx, 10*time.Millisecond) == nil; {
		target := fault.DrawElement(random, targets)
		service := fault.DrawElement(random, peer.services[target.Role])
		running.Go(func() { _ = runtime.Endpoint.Call(ctx, target, service, handle) }) // The target may refuse.
	}
	return nil
}

// drawBytes prefers short inputs and small numbers, which pass more of a decoder.
func drawBytes(random *rand.Rand) []byte {
	content := make([]byte, random.IntN(1+fault.DrawElement(random, []int{4, 12, 50, 300})))
	limit := fault.DrawElement(random, []int{2, 8, 128, 256})
	for index := range content {
		content[index] = byte(random.IntN(limit))
	}
	return content
}

// drawAttachments returns some of any kind, of which half have missing, damaged or swapped contents, or a huge length.
func drawAttachments(random *rand.Rand) []proof.Attachment {
	attachments := make([]proof.Attachment, max(0, random.IntN(5)-2))
	for index := range attachments {
		attachment := &attachments[index]
		*attachment = proof.NewAttachment(proof.AttachmentKind(fault.DrawElement(random, []int{1, 1, 2, 3})), append(drawBytes(random), 1))
		switch random.IntN(8) {
		case 0:
			attachment.Content = nil
		case 1:
			attachment.Content[0] ^= 1
		case 2:
			attachment.Content, attachments[0].Content = attachments[0].Content, attachment.Content
		case 3:
			attachment.Length, attachment.Content = 1<<random.IntN(32), nil
		}
	}
	return attachments
}

func (peer *malformedPeer) sendFrames(ctx context.Context, conn *transport.Conn) error {
	random := peer.newRandom()
	for range 8 {
		if err := conn.Send(byte(random.IntN(1+random.IntN(40))), drawBytes(random)); err != nil {
			return err
		}
	}
	return notify.Sleep(ctx, 200*time.Millisecond)
}

func (peer *malformedPeer) sendSubmissions(ctx context.Context, runtime *node.Runtime) {
	client := logclient.New(logclient.Config{Endpoint: runtime.Endpoint, Membership: runtime.Endpoint.Membership, Logger: runtime.Logger, OnEvent: func(logclient.Event) {}})
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { _ = client.Run(ctx) })
	for random := peer.newRandom(); notify.Sleep(ctx, 50*time.Millisecond) == nil; {
		signedTime := proof.NewTimestamp(runtime.Now().Add(fault.DrawElement(random, []time.Duration{0, time.Hour, -time.Hour})))
		submission := proof.Submission{Node: runtime.Self.ID, Incarnation: 1, Sequence: random.Uint64N(3), SignedTime: signedTime, Probe: proof.Hash{byte(random.IntN(2))}}
		for range random.IntN(3) {
			submission.Transactions = append(submission.Transactions, proof.Transaction{
				Party: proof.PartyID(1 + random.IntN(maxPartyCount)), Nonce: random.Uint64(), Expiry: signedTime.Add(time.Second), Body: drawBytes(random),
				Attachments:    drawAttachments(random),
				IdempotencyKey: fmt.Append(nil, "request-", random.IntN(5000)), // The clients use such keys.
			})
		}
		submission.Sign(runtime.InitialMembership, runtime.PrivateKey)
		_ = client.Submit(random.Uint64(), submission.EncodeWithContents()) // It fails while there is no leader.
	}
}
