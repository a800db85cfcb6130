package audit

import "time"

// For age.go.
const (
	// maxAgesWriteInterval bounds the running time that a restart omits from the ages.
	maxAgesWriteInterval = time.Hour
)

// For archive.go.
const (
	// A file is sealed at maxFileBytes or maxFileAge, which are thus the steps of pruning.
	maxFileBytes = 4 << 20
	maxFileAge   = 24 * time.Hour
)

// For copier.go.
const (
	// answerTimeout is how long a query may stay unanswered before the next one is sent, possibly to another voter.
	answerTimeout = 250 * time.Millisecond
	// maxRetryDelay bounds the time after which a query to a slow voter is repeated.
	maxRetryDelay = time.Minute
	// A voter that leaves silentQueryCount queries unanswered is asked at most once in silentRetryDelay.
	silentQueryCount = 12
	silentRetryDelay = 5 * time.Second
)

// For log.go.
const (
	// flushDelay is long because the consensus log keeps the events recoverable until Flush.
	flushDelay = 5 * time.Second
	// maxFullDuration outlasts the write of any one command's events on a healthy voter.
	maxFullDuration = 5 * time.Second
)
