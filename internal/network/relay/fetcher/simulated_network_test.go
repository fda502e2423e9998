package fetcher

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	tick        = time.Millisecond
	packetBytes = 1448
	// socketBufferBytes is what a sender queues before it blocks.
	socketBufferBytes = 1 << 20
)

// message is a frame. onArrival runs at the receiver once its last byte has arrived.
type message struct {
	byteCount int
	onArrival func()
}

// packet is a part of a message on its way.
type packet struct {
	channel     *channel
	arrivalTime time.Duration
	message
}

// channel is one direction of a TCP connection.
type channel struct {
	sender, receiver *host
	isClosed         bool
	// unsent is the sender's socket buffer, with unsentBytes.
	unsent      []message
	unsentBytes int
	// credit is what the sender's own rate limit allows it to send.
	credit   int
	inFlight []packet
	// receivedBytes counts what has arrived and has not been reported to the machine.
	receivedBytes uint64
}

func (channel *channel) send(byteCount int, onArrival func()) {
	channel.unsent, channel.unsentBytes = append(channel.unsent, message{byteCount, onArrival}), channel.unsentBytes+byteCount
}

// takePacket removes up to packetBytes from the sender's buffer.
func (channel *channel) takePacket() packet {
	head := &channel.unsent[0]
	taken := message{byteCount: min(head.byteCount, packetBytes)}
	if head.byteCount -= taken.byteCount; head.byteCount == 0 {
		taken.onArrival, channel.unsent = head.onArrival, channel.unsent[1:]
	}
	channel.unsentBytes, channel.credit = channel.unsentBytes-taken.byteCount, channel.credit-taken.byteCount
	return packet{channel: channel, message: taken}
}

// network has one party behind one link. Only the direction from the log to the party is limited.
type network struct {
	random    *rand.Rand
	now       time.Duration
	channels  []*channel
	roundTrip time.Duration
	// bytesPerSecond is the link's rate. Its connections take turns to enter a queue of queueLimit bytes, so 0 is fair queueing.
	bytesPerSecond, queueLimit int
	lossRate                   float64
	queue                      []packet
	queueBytes, credit         int
	nextChannel                int
	// carriedBytes counts everything that has crossed the link.
	carriedBytes int
}

func (network *network) openChannel(sender, receiver *host) *channel {
	network.channels = append(network.channels, &channel{sender: sender, receiver: receiver})
	return network.channels[len(network.channels)-1]
}

func (network *network) getRoundTrip(left, right *host) time.Duration {
	if left.Kind == Sibling && right.Kind == Sibling {
		return 2 * tick
	}
	return network.roundTrip + left.extraRoundTrip + right.extraRoundTrip
}

func (network *network) launchPacket(launched packet) {
	channel := launched.channel
	roundTrip := network.getRoundTrip(channel.sender, channel.receiver)
	launched.arrivalTime = network.now + roundTrip/2
	if channel.receiver.Kind == Sibling {
		launched.arrivalTime += channel.sender.relayDelay
	}
	for channel.sender.Kind != channel.receiver.Kind && network.random.Float64() < network.lossRate {
		launched.arrivalTime += roundTrip
	}
	channel.inFlight = append(channel.inFlight, launched)
}

func (network *network) advance() {
	network.now += tick
	network.channels = slices.DeleteFunc(network.channels, func(channel *channel) bool { return channel.isClosed })
	var limited []*channel
	for _, channel := range network.channels {
		if isReceiverFull := channel.receiver.isPaused && len(channel.inFlight)*packetBytes > socketBufferBytes; len(channel.unsent) == 0 || isReceiverFull {
			continue
		} else if channel.sender.Kind == Sibling {
			for len(channel.unsent) > 0 {
				network.launchPacket(packet{channel: channel, message: channel.unsent[0]})
				channel.unsent, channel.unsentBytes = channel.unsent[1:], 0
			}
			continue
		}
		channel.credit = min(channel.credit, 0) + min(channel.sender.bytesPerSecond, channel.receiver.bytesPerSecond)/1000
		limited = append(limited, channel)
	}
	network.carryPackets(limited)
	for _, channel := range network.channels {
		for len(channel.inFlight) > 0 && channel.inFlight[0].arrivalTime <= network.now && !channel.receiver.isPaused && !channel.isClosed {
			arrived := channel.inFlight[0]
			channel.inFlight, channel.receivedBytes = channel.inFlight[1:], channel.receivedBytes+uint64(arrived.byteCount)
			if arrived.onArrival != nil {
				arrived.onArrival()
			}
		}
	}
}

func (network *network) carryPackets(senders []*channel) {
	network.credit = min(network.credit, 0) + network.bytesPerSecond/1000
	for {
		senders = slices.DeleteFunc(senders, func(channel *channel) bool { return len(channel.unsent) == 0 || channel.credit <= 0 })
		switch {
		case len(senders) > 0 && network.queueBytes <= network.queueLimit:
			network.nextChannel++
			queued := senders[network.nextChannel%len(senders)].takePacket()
			network.queue, network.queueBytes = append(network.queue, queued), network.queueBytes+queued.byteCount
		case len(network.queue) > 0 && network.credit > 0:
			carried := network.queue[0]
			network.queue, network.queueBytes = network.queue[1:], network.queueBytes-carried.byteCount
			network.credit, network.carriedBytes = network.credit-carried.byteCount, network.carriedBytes+carried.byteCount
			network.launchPacket(carried)
		default:
			return
		}
	}
}
