package link

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// proxyNetwork has one Proxy for each class and broker, on the loopback interface.
type proxyNetwork struct {
	gateway *scenario.Class
	proxies map[proxyKey]*Proxy
}

type proxyKey struct {
	class  *scenario.Class
	broker netip.AddrPort
}

// NewProxyNetwork returns a network that needs no privileges. It applies each link's rate, latency and buffer, and nothing else.
func NewProxyNetwork(spec *scenario.Scenario) Network {
	return &proxyNetwork{gateway: spec.FindClass(scenario.GatewayClass), proxies: map[proxyKey]*Proxy{}}
}

func (*proxyNetwork) Enter(action func() error) error { return action() }

// AllocateAddress draws a loopback IP address, so that no socket of 127.0.0.1 can take the port before the broker binds it.
func (*proxyNetwork) AllocateAddress() (netip.AddrPort, error) {
	drawOctet := func() byte { return 1 + rand.N[byte](254) }
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, drawOctet(), drawOctet(), drawOctet())})
	if err != nil {
		return netip.AddrPort{}, err
	}
	return listener.Addr().(*net.TCPAddr).AddrPort(), listener.Close()
}

func (n *proxyNetwork) FindRoute(node *scenario.Node, broker netip.AddrPort, _ bool) (string, error) {
	key := proxyKey{node.Class, broker}
	if n.proxies[key] == nil {
		proxy, err := Listen(broker.String(), Shape{
			BytesPerSecond: node.Class.BytesPerSecond, Latency: node.Class.Latency + n.gateway.Latency, BufferBytes: int(node.Class.BufferBytes),
		})
		if err != nil {
			return "", err
		}
		n.proxies[key] = proxy
	}
	return n.proxies[key].Address(), nil
}

// SetFaults has no effect. A workload with faults uses a packet network.
func (*proxyNetwork) SetFaults(int, []*scenario.Fault) {}

func (*proxyNetwork) MeasureLag() (time.Duration, error) { return 0, nil }

func (n *proxyNetwork) Close() (err error) {
	for _, proxy := range n.proxies {
		err = errors.Join(err, proxy.Close())
	}
	return err
}
