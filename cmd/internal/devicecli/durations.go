package devicecli

import (
	"time"

	"github.com/kernwick/kernwick/internal/transport/credit"
)

// For handover.go.
const (
	socketPollInterval = 100 * time.Millisecond
	// handoverTimeout covers a process that has locked the directory and still waits out the spacing of starts.
	handoverTimeout = 2 * credit.ReclaimDelay
)

// For join.go.
const (
	defaultJoinTimeout = 30 * time.Second
)

// For join_request.go.
const (
	// joinAttemptTimeout covers a gateway's waits for its ledger and for the certificate.
	joinAttemptTimeout = 12 * time.Second
	joinRetryDelay     = 250 * time.Millisecond
)

// For logwriter.go.
const (
	// logFlushTimeout bounds how long a process that exits waits for the reader of its log.
	logFlushTimeout = time.Second
)

// For node.go.
const (
	// unreadWarningInterval is how long entries may wait with no reader before the node says so, and says so again.
	unreadWarningInterval = time.Minute
)

// For socket.go.
const (
	listenRetryDelay = 250 * time.Millisecond
)

// For receive.go and receive_retry.go.
const (
	receiveRetryDelay      = 250 * time.Millisecond
	receiveWarningInterval = 10 * time.Second
	// lastCommitTimeout bounds how long a signal waits for the commit of the last files.
	lastCommitTimeout = 3 * time.Second
)
