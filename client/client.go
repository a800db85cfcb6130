// Package client calls the HTTP API of a Kernwick fleet. It fails over among
// several gateways, makes every publish idempotent, and resumes event streams.
// It needs no module but this one, and its types define the API's JSON.
package client

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/base/hedge"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// Defaults of Config.
const (
	DefaultFailoverDelay = hedge.DefaultFailoverDelay // 500 ms
	DefaultRetryTimeout  = hedge.DefaultRetryTimeout  // 30 s
)

const (
	maxIdleConnectionCount = 256
	idleConnectionTimeout  = time.Minute
)

// Config configures a Client.
type Config struct {
	// Addresses are base URLs of gateways, or of load balancers, in order of preference. Without a
	// scheme, a loopback address means http and any other https.
	Addresses []string
	Token     string
	// RootCAs verifies the gateways' TLS certificates. Nil means the system's roots.
	RootCAs *x509.CertPool
	// FailoverDelay is how long a gateway may be silent before the next one is tried as well. Streams, safety publishes
	// and changes other than publishes get about half of it. A lower value fails over sooner and sends more duplicates.
	FailoverDelay time.Duration
	// RetryTimeout bounds the attempts of one request. It does not bound a stream.
	RetryTimeout time.Duration
}

// Client is safe for concurrent use.
type Client struct {
	routes        []*route
	dial          func(ctx context.Context, network, address string) (net.Conn, error)
	authorization string
	failoverDelay time.Duration
	retryTimeout  time.Duration
	// policy selects the gateways. Its times count from createdAt.
	policy    *hedge.Policy
	createdAt time.Time
	// readClock counts suspend.
	readClock    func() monotonic.Time
	tickets      ticketCache
	unknownCalls unknownCalls
	histories    historyFence

	mutex  sync.Mutex
	scopes map[string]*mutationScope
}

// New validates config. It opens no connection.
func New(config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("no gateway address is configured")
	}
	client := &Client{
		authorization: "Bearer " + strings.TrimSpace(config.Token),
		failoverDelay: cmp.Or(config.FailoverDelay, DefaultFailoverDelay),
		retryTimeout:  cmp.Or(config.RetryTimeout, DefaultRetryTimeout),
		dial:          (&net.Dialer{Control: limitUnsentBytes}).DialContext,
		createdAt:     time.Now(),
		readClock:     boottime.Now,
		scopes:        map[string]*mutationScope{},
	}
	var baseURLs []string
	for _, address := range config.Addresses {
		baseURL, err := parseAddress(address)
		if err != nil {
			return nil, err
		}
		baseURLs = append(baseURLs, baseURL)
	}
	client.routes = client.buildRoutes(baseURLs, config.RootCAs)
	client.policy = hedge.NewPolicy(len(client.routes))
	return client, nil
}

// Close closes the idle connections. Requests in progress continue.
func (c *Client) Close() {
	for _, route := range c.routes {
		route.requestTransport.CloseIdleConnections()
		route.streamTransport.CloseIdleConnections()
	}
}

func parseAddress(address string) (baseURL string, err error) {
	text := strings.TrimSpace(address)
	if !strings.Contains(text, "://") {
		text = "//" + text
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" || parsed.RawQuery != "" || parsed.Fragment != "" {
		return "", fmt.Errorf("gateway address %q must have the form https://HOST:PORT", address)
	}
	ip, _ := netip.ParseAddr(parsed.Hostname())
	isLoopback := ip.IsLoopback() || parsed.Hostname() == "localhost"
	switch {
	case parsed.Scheme == "" && isLoopback:
		parsed.Scheme = "http"
	case parsed.Scheme == "":
		parsed.Scheme = "https"
	case parsed.Scheme != "https" && (parsed.Scheme != "http" || !isLoopback):
		return "", fmt.Errorf("gateway address %q must use https; plain http would expose the token and is only for loopback", address)
	}
	return strings.TrimSuffix(parsed.String(), "/"), nil
}
