// Package client calls the HTTP API of a Kernwick fleet. It fails over among
// several gateways, makes every publish idempotent, and resumes event streams.
// It needs no module but this one, and its types define the API's JSON.
package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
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
	// Addresses are base URLs of gateways, in order of preference. Without a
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
	baseURLs      []string
	authorization string
	failoverDelay time.Duration
	retryTimeout  time.Duration
	// requestTransport uses HTTP/1.1, so that a large upload never shares a connection with a closure.
	requestTransport *http.Transport
	// streamTransport uses HTTP/2, so that leaving a stream does not close a connection.
	streamTransport *http.Transport
	// streamConnections has the latest connection of streamTransport to each gateway.
	streamConnections []atomic.Pointer[streamConnection]
	// policy selects the gateways. Its times count from createdAt.
	policy    *hedge.Policy
	createdAt time.Time
	// readClock counts suspend.
	readClock func() monotonic.Time
	// clockRoundTrips maps a site's name to the time.Duration of the last reading of its ledger's time.
	clockRoundTrips sync.Map
	// reportAnswerTimes maps a site's name to the ledgerReading of the latest answer to a position report.
	reportAnswerTimes sync.Map
	clockCorrection   atomic.Pointer[clockCorrection]

	mutex  sync.Mutex
	scopes map[string]*mutationScope
	// healthMonitors has the latest monitor of each gateway.
	healthMonitors []*healthMonitor
}

// New validates config. It opens no connection.
func New(config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("no gateway address is configured")
	}
	client := &Client{
		authorization:     "Bearer " + strings.TrimSpace(config.Token),
		failoverDelay:     cmp.Or(config.FailoverDelay, DefaultFailoverDelay),
		retryTimeout:      cmp.Or(config.RetryTimeout, DefaultRetryTimeout),
		requestTransport:  newTransport(config.RootCAs),
		streamTransport:   newTransport(config.RootCAs),
		streamConnections: make([]atomic.Pointer[streamConnection], len(config.Addresses)),
		policy:            hedge.NewPolicy(len(config.Addresses)),
		createdAt:         time.Now(),
		readClock:         boottime.Now,
		scopes:            map[string]*mutationScope{},
		healthMonitors:    make([]*healthMonitor, len(config.Addresses)),
	}
	client.requestTransport.Protocols.SetHTTP1(true)
	client.streamTransport.Protocols.SetHTTP2(true)
	client.streamTransport.Protocols.SetUnencryptedHTTP2(true)
	client.streamTransport.DialContext = client.dialStreamConnection
	client.streamTransport.HTTP2 = &http.HTTP2Config{SendPingTimeout: hedge.PingInterval} // streamConnection has the timeout.
	for _, address := range config.Addresses {
		baseURL, err := parseAddress(address)
		if err != nil {
			return nil, err
		}
		client.baseURLs = append(client.baseURLs, baseURL)
	}
	return client, nil
}

// Close closes the idle connections. Requests in progress continue.
func (c *Client) Close() {
	c.requestTransport.CloseIdleConnections()
	c.streamTransport.CloseIdleConnections()
}

func newTransport(rootCAs *x509.CertPool) *http.Transport {
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         (&net.Dialer{Control: limitUnsentBytes}).DialContext,
		Protocols:           new(http.Protocols),
		TLSClientConfig:     &tls.Config{RootCAs: rootCAs},
		MaxIdleConnsPerHost: maxIdleConnectionCount,
		IdleConnTimeout:     idleConnectionTimeout,
		DisableCompression:  true,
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
