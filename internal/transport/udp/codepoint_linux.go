package udp

import (
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// urgentCodePoint is CS5. RFC 8325 and the older mapping by precedence both give it Wi-Fi's user priority 5.
const urgentCodePoint = 40

// selectCodePoint returns the DSCP value of outgoing.
func selectCodePoint(outgoing *datagram.Datagram) int32 {
	switch {
	case outgoing.IsUrgent:
		return urgentCodePoint
	case outgoing.IsQuiet:
		return quietCodePoint
	}
	return 0
}

// classControl is the control message IP_TOS or IPV6_TCLASS. Go pads it as CMSG_SPACE does.
type classControl struct {
	header       unix.Cmsghdr
	trafficClass int32
}

func newClassControl(destination netip.AddrPort, codePoint int32) classControl {
	control := classControl{unix.Cmsghdr{Level: unix.IPPROTO_IPV6, Type: unix.IPV6_TCLASS}, codePoint << 2}
	if destination.Addr().Unmap().Is4() {
		control.header = unix.Cmsghdr{Level: unix.IPPROTO_IP, Type: unix.IP_TOS}
	}
	control.header.SetLen(unix.CmsgLen(int(unsafe.Sizeof(control.trafficClass))))
	return control
}
