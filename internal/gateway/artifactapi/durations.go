package artifactapi

import "time"

// For status.go.
const (
	// pollInterval is the period at which a request with wait repeats its read.
	pollInterval = 250 * time.Millisecond
)

// For survey.go.
const (
	// siteTimeout is how long a survey waits for each site. It leaves time to answer within a second.
	siteTimeout = 600 * time.Millisecond
)
