package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/kernwick/kernwick/internal/base/hedge"
)

// RouteHeader numbers, from 0, the routes of a client that share an address. A load balancer may
// map each number to another gateway, which makes a failover as direct as with a list of addresses.
const RouteHeader = "Kernwick-Route"

// minRouteCount is the number of gateways that a client must be able to reach through one load balancer.
const minRouteCount = 3

// errNoHTTP2 ends a connection of the stream transport whose server has not selected HTTP/2.
var errNoHTTP2 = errors.New("the server does not speak HTTP/2")

// route is one way to a gateway: an address, with connections that no other route uses. A gateway index selects a route.
// An address may be that of a load balancer, so fewer than minRouteCount addresses get several routes each.
type route struct {
	baseURL string
	// number is the value of RouteHeader.
	number int
	// requestTransport uses HTTP/1.1, so that a large upload never shares a connection with a closure.
	requestTransport *http.Transport
	// streamTransport uses HTTP/2, so that leaving a stream does not close a connection.
	streamTransport *http.Transport
	// lacksHTTP2 is set once a proxy has declined HTTP/2. requestTransport then carries the streams too.
	lacksHTTP2 atomic.Bool
	// streamConnection is the latest connection of streamTransport.
	streamConnection atomic.Pointer[streamConnection]
	// healthMonitor is the latest monitor. Client.mutex guards it.
	healthMonitor *healthMonitor
}

// buildRoutes puts the first route of each address before any second one.
func (c *Client) buildRoutes(baseURLs []string, rootCAs *x509.CertPool) (routes []*route) {
	for number := 0; len(routes) < minRouteCount; number++ {
		for _, baseURL := range baseURLs {
			routes = append(routes, c.newRoute(baseURL, number, rootCAs))
		}
	}
	return routes
}

func (c *Client) newRoute(baseURL string, number int, rootCAs *x509.CertPool) *route {
	r := &route{baseURL: baseURL, number: number, requestTransport: newTransport(rootCAs), streamTransport: newTransport(rootCAs)}
	r.requestTransport.Protocols.SetHTTP1(true)
	r.requestTransport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		return c.dial(ctx, network, address)
	}
	isPlain := strings.HasPrefix(baseURL, "http://")
	// A TLS server without HTTP/2 would abort a handshake that offers nothing else, and give no recognizable reason.
	r.streamTransport.Protocols.SetHTTP1(!isPlain)
	r.streamTransport.Protocols.SetHTTP2(true)
	r.streamTransport.Protocols.SetUnencryptedHTTP2(isPlain)
	r.streamTransport.HTTP2 = &http.HTTP2Config{SendPingTimeout: hedge.PingInterval} // streamConnection has the timeout.
	r.streamTransport.TLSClientConfig.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != "h2" {
			return r.recordLackOfHTTP2()
		}
		return nil
	}
	r.streamTransport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := c.dialStreamConnection(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if isPlain {
			connection.checkPreface = r.checkPreface
		}
		return connection, nil
	}
	return r
}

func newTransport(rootCAs *x509.CertPool) *http.Transport {
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		Protocols:           new(http.Protocols),
		TLSClientConfig:     &tls.Config{RootCAs: rootCAs},
		MaxIdleConnsPerHost: maxIdleConnectionCount,
		IdleConnTimeout:     idleConnectionTimeout,
		DisableCompression:  true,
	}
}

// checkPreface gets the first byte from a server without TLS. In HTTP/2 that is the top of a short frame's length.
func (r *route) checkPreface(firstByte byte) error {
	if firstByte != 0 {
		return r.recordLackOfHTTP2()
	}
	return nil
}

func (r *route) recordLackOfHTTP2() error {
	r.lacksHTTP2.Store(true)
	return errNoHTTP2
}

// roundTrip sends the request that build returns, over HTTP/2 if prefersHTTP2 is set and the server speaks it.
func (r *route) roundTrip(build func() (*http.Request, error), prefersHTTP2 bool) (*http.Response, error) {
	request, err := build()
	if err != nil {
		return nil, err
	}
	if !prefersHTTP2 || r.lacksHTTP2.Load() {
		return r.requestTransport.RoundTrip(request)
	}
	// If the transport selects another connection, the stream only gets frequent heartbeats.
	if connection := r.streamConnection.Load(); connection != nil && request.Method == http.MethodGet {
		request.Header.Set(ConnectionAddressHeader, connection.LocalAddr().String())
	}
	response, err := r.streamTransport.RoundTrip(request)
	if err != nil && r.lacksHTTP2.Load() {
		return r.roundTrip(build, false)
	}
	return response, err
}

func (c *Client) isGatewaySilent(gatewayIndex int) bool {
	connection := c.routes[gatewayIndex].streamConnection.Load()
	return connection != nil && connection.isSilent()
}

// hasSharedAddresses reports whether several routes lead to one address.
func (c *Client) hasSharedAddresses() bool { return c.routes[len(c.routes)-1].number > 0 }

func (c *Client) hasOneAddress() bool { return c.routes[1].number > 0 }
