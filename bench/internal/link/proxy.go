package link

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"
)

// ethernetSegmentBytes is the MSS toward the broker. Loopback's own would inflate the broker's send buffer.
const ethernetSegmentBytes = 1460

// Shape describes each direction of a lossless link.
type Shape struct {
	BytesPerSecond uint64
	Latency        time.Duration
	// BufferBytes bounds the bytes in transit. At the bound, the proxy stops reading.
	BufferBytes int
}

// Proxy gives each connection that it accepts a link of its own to the broker.
type Proxy struct {
	listener net.Listener
	cancel   context.CancelFunc
	workers  sync.WaitGroup
}

// Listen starts a proxy to brokerAddress on a free loopback port.
func Listen(brokerAddress string, shape Shape) (*Proxy, error) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &Proxy{listener: listener, cancel: cancel}
	p.workers.Go(func() {
		for {
			device, err := listener.Accept()
			if err != nil {
				return
			}
			p.workers.Go(func() { serveDevice(ctx, device, brokerAddress, shape) })
		}
	})
	return p, nil
}

// Address returns the address that devices dial.
func (p *Proxy) Address() string { return p.listener.Addr().String() }

// Close ends every connection.
func (p *Proxy) Close() error {
	err := p.listener.Close()
	p.cancel()
	p.workers.Wait()
	return err
}

// serveDevice closes both connections at the first failure, which the device then reports.
func serveDevice(ctx context.Context, device net.Conn, brokerAddress string, shape Shape) {
	defer device.Close()
	broker, err := dialBroker(ctx, brokerAddress, shape)
	if err != nil {
		return
	}
	defer broker.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { forwardStream(ctx, device, broker, shape); cancel() }()
	go func() { forwardStream(ctx, broker, device, shape); cancel() }()
	<-ctx.Done()
}

func dialBroker(ctx context.Context, address string, shape Shape) (net.Conn, error) {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		var optionErr error
		err := socket.Control(func(descriptor uintptr) {
			optionErr = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, ethernetSegmentBytes)
			if optionErr == nil { // The kernel doubles SO_RCVBUF.
				optionErr = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, shape.BufferBytes/2)
			}
		})
		if err != nil {
			return err
		}
		return optionErr
	}}
	return dialer.DialContext(ctx, "tcp4", address)
}
