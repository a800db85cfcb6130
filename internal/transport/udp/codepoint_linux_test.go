package udp

import (
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/transport/datagram"
)

func TestEachDatagramOfABatchHasItsOwnCodePoint(t *testing.T) {
	receiver, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(loopback))
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	raw, err := receiver.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_RECVTOS, 1)
	})
	if err := errors.Join(err, controlErr, receiver.SetDeadline(time.Now().Add(time.Minute))); err != nil {
		t.Fatal(err)
	}
	// The data is the expected code point.
	batch := []datagram.Datagram{
		{Data: []byte{0}}, {Data: []byte{40}, IsUrgent: true}, {Data: []byte{40}, IsUrgent: true}, {Data: []byte{7}, IsQuiet: true}, {Data: []byte{0}},
	}
	for index := range batch {
		batch[index].Address = receiver.LocalAddr().(*net.UDPAddr).AddrPort()
	}
	openSocket(t, loopback, 64<<10).Send(batch)
	for range batch {
		data, control := make([]byte, 1), make([]byte, unix.CmsgSpace(1))
		if _, _, _, _, err := receiver.ReadMsgUDPAddrPort(data, control); err != nil {
			t.Fatal(err)
		}
		if actual := control[unix.CmsgLen(0)] >> 2; actual != data[0] {
			t.Errorf("DSCP is %d, expected %d", actual, data[0])
		}
	}
}
