package messagewatch

import (
	"time"
)

// senderPageInterval separates the pages of a watch that is behind.
const senderPageInterval = 5 * time.Millisecond

const (
	// FirstProgressDelay and ProgressInterval limit the reports of a change that decides nothing, unless the message has the priority safety.
	// The former outlasts the bursts in which relays offer a normal message, so most messages need no such report.
	FirstProgressDelay = 200 * time.Millisecond
	// ProgressInterval separates the later ones.
	ProgressInterval = 50 * time.Millisecond
	// LateProgressAge is the time after a message's first receipt from which only devices that catch up can still confirm it.
	LateProgressAge = 2 * time.Second
	// lateProgressInterval separates the batches of such reports.
	lateProgressInterval = 10 * time.Millisecond
)
