package client

import "syscall"

const (
	// tcpNotSentLowWatermark is the socket option TCP_NOTSENT_LOWAT, which package syscall lacks.
	tcpNotSentLowWatermark = 0x19
	maxUnsentBytes         = 64 << 10
)

// limitUnsentBytes makes writes follow the network. The kernel would otherwise take megabytes at once, and hide the progress of an upload.
func limitUnsentBytes(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, tcpNotSentLowWatermark, maxUnsentBytes) // The connection works without it.
	})
}
