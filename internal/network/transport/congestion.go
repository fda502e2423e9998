package transport

import "time"

// About every 10 s, BBR limits a connection to four packets in flight for 200 ms, to measure its round trip. A stream of batches
// then falls over 100 ms behind, which decides the p99 of its party's commits. Reno has no such phase, but is far slower on a
// link that loses packets. So a host that defaults to BBR uses it only for connections that have recently lost one.
// Linux lets every process select Reno, but not always CUBIC.
const (
	lossCheckInterval = time.Second
	lossMemory        = time.Minute
)

// tcpSender is the kernel's sending side of a connection.
type tcpSender interface {
	// countLostSegments omits the retransmissions that the receiver has reported as duplicates.
	countLostSegments() uint32
	// selectBBR(false) selects Reno.
	selectBBR(usesBBR bool)
}

// congestionPolicy chooses the congestion control of one connection. It is not safe for concurrent use.
type congestionPolicy struct {
	sender           tcpSender
	lostSegmentCount uint32
	// lossTime is zero while the connection uses Reno.
	checkTime, lossTime time.Time
}

// observeWrite precedes each write.
func (policy *congestionPolicy) observeWrite(now time.Time) {
	if now.Sub(policy.checkTime) < lossCheckInterval {
		return
	}
	usesBBR, count := !policy.lossTime.IsZero(), policy.sender.countLostSegments()
	if count > policy.lostSegmentCount {
		policy.lossTime = now
	} else if now.Sub(policy.lossTime) > lossMemory {
		policy.lossTime = time.Time{}
	}
	policy.checkTime, policy.lostSegmentCount = now, count
	if needsBBR := !policy.lossTime.IsZero(); needsBBR != usesBBR {
		policy.sender.selectBBR(needsBBR)
	}
}
