package hedge

import "time"

// For budget.go.
const (
	RetryInterval = 20 * time.Millisecond
)

// For call.go.
const (
	// PingInterval is how long a connection that carries streams may be idle before the client pings the gateway.
	PingInterval = 150 * time.Millisecond
	// RetryDelay is the mean delay before a gateway is tried again. It doubles maxRetryDoublings times.
	RetryDelay        = 100 * time.Millisecond
	maxRetryDoublings = 3
)

// For call.go. The defaults of a client.
const (
	DefaultFailoverDelay = 500 * time.Millisecond
	DefaultRetryTimeout  = 30 * time.Second
)

// For hedge.go.
const (
	// slowLatency is the latency above which an answer is slow. A sender waits for each answer, so one
	// that publishes 40 times a second falls behind on a slower gateway, long before a failover.
	slowLatency = 25 * time.Millisecond
	// The interval between hedged requests doubles, maxDoublings times, after each pass over all gateways.
	minInterval  = 250 * time.Millisecond
	maxDoublings = 4
)
