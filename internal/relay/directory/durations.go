package directory

import "time"

// For gossip.go.
const (
	// digestInterval is the period of the full digest, which repairs a lost announcement or request.
	digestInterval = time.Second
	// requestTimeout is how long a roster is requested from one neighbor only.
	requestTimeout = 500 * time.Millisecond
)

// For unlisted.go.
const (
	// soleOfferDelay lets any listed gateway supply the roster of an unknown site first. That site may have only one
	// gateway, so its word must then suffice: without the roster, messages would be complete without its members.
	soleOfferDelay = time.Second
)
