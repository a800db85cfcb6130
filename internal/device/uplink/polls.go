package uplink

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
)

const (
	// maxPollCount bounds a PollHistory. A full one drops every second poll, so it still reaches back to the first.
	maxPollCount = 17
	// maxTokenSpan is the largest difference of two tokens that an age can express.
	maxTokenSpan = uint64(wire.UnknownAge / time.Microsecond)
)

// PollHistory is the answering side of a Monitor: the polls that a relay has received on one link.
//
// The relay's clock stands still while its virtual machine is paused, so the time that it has measured since an
// event can be too low by any amount. The order of its events stays true. An age is therefore counted from the
// anchor, which is the last poll that arrived before the event. The zero value is ready to use.
type PollHistory struct {
	polls              []receivedPoll
	countsMicroseconds bool
	implausibleCount   int
}

type receivedPoll struct {
	token      uint64
	receivedAt monotonic.Time
}

// getTimeSince returns the time since earlier on the poller's clock, or 0 if the two were reordered.
func (p receivedPoll) getTimeSince(earlier receivedPoll) time.Duration {
	return time.Duration(min(p.token-min(earlier.token, p.token), maxTokenSpan)) * time.Microsecond
}

// RecordPoll adds the poll to which the following ages refer.
func (h *PollHistory) RecordPoll(now monotonic.Time, token uint64) {
	added := receivedPoll{token: token, receivedAt: now}
	if len(h.polls) > 0 {
		h.checkTokenUnit(h.getLatest(), added)
	}
	if len(h.polls) == maxPollCount {
		for index := range maxPollCount/2 + 1 {
			h.polls[index] = h.polls[2*index]
		}
		h.polls = h.polls[:maxPollCount/2+1]
	}
	h.polls = append(h.polls, added)
}

// checkTokenUnit exists because wire format v1 lets a device choose any token.
func (h *PollHistory) checkTokenUnit(previous, next receivedPoll) {
	switch interval := next.receivedAt.Sub(previous.receivedAt); {
	case next.token > previous.token && next.getTimeSince(previous) <= interval+interval/8:
		h.countsMicroseconds = true
	case interval >= minCheckedInterval:
		h.implausibleCount = min(h.implausibleCount+1, maxImplausibleCount)
	}
}

func (h *PollHistory) getLatest() receivedPoll { return h.polls[len(h.polls)-1] }

// IsEmpty reports whether no poll was recorded.
func (h *PollHistory) IsEmpty() bool { return len(h.polls) == 0 }

// LatestToken returns the token of the last RecordPoll.
func (h *PollHistory) LatestToken() uint64 { return h.getLatest().token }

func (h *PollHistory) findAnchor(currentAt monotonic.Time) (anchor receivedPoll, found bool) {
	for _, poll := range slices.Backward(h.polls) {
		if poll.receivedAt < currentAt {
			return poll, true
		}
	}
	return receivedPoll{}, false
}

// ComputeCausalAge returns the age of currentAt for another relay, or wire.UnknownAge. From it
// the poller gets the instant at which it sent the anchor, which is right even if both clocks have stopped.
func (h *PollHistory) ComputeCausalAge(currentAt monotonic.Time) time.Duration {
	anchor, found := h.findAnchor(currentAt)
	if !found {
		return wire.UnknownAge
	}
	return h.getLatest().getTimeSince(anchor)
}

// ComputeDeviceAge returns the age of currentAt for a device, or wire.UnknownAge. A device's clock must not stop,
// so the time from the anchor to currentAt is deducted. A stopped clock here can only make that deduction too small.
func (h *PollHistory) ComputeDeviceAge(now, currentAt monotonic.Time) time.Duration {
	anchor, found := h.findAnchor(currentAt)
	switch {
	case !found:
		return wire.UnknownAge
	case !h.countsMicroseconds && h.implausibleCount == maxImplausibleCount:
		return now.Sub(currentAt)
	}
	return max(now.Sub(currentAt), h.getLatest().getTimeSince(anchor)-currentAt.Sub(anchor.receivedAt))
}
