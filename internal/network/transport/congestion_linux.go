package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// linuxSender ignores errors: the socket is then closed, or keeps an algorithm that works.
type linuxSender struct{ syscall.RawConn }

// newCongestionPolicy returns nil unless socket is a TCP connection of the operating system that uses BBR.
func newCongestionPolicy(socket net.Conn) *congestionPolicy {
	tcpSocket, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	rawSocket, err := tcpSocket.SyscallConn()
	sender := linuxSender{rawSocket}
	if err != nil || sender.getAlgorithm() != "bbr" {
		return nil
	}
	sender.selectBBR(false)
	return &congestionPolicy{sender: sender}
}

func (sender linuxSender) getAlgorithm() (name string) {
	_ = sender.Control(func(descriptor uintptr) {
		name, _ = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	})
	return name
}

func (sender linuxSender) countLostSegments() (count uint32) {
	_ = sender.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count = info.Total_retrans - min(info.Total_retrans, info.Dsack_dups)
		}
	})
	return count
}

func (sender linuxSender) selectBBR(usesBBR bool) {
	name := "reno"
	if usesBBR {
		name = "bbr"
	}
	_ = sender.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	})
}
