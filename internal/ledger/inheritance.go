package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/message"
)

// maxEndedRunCount bounds inheritance.EndedRuns.
const maxEndedRunCount = 256

// inheritance describes what the state inherited at its last resumption: a cold start, or the start of a history.
type inheritance struct {
	// EndedRuns has the message epochs that this history used between its earlier resumptions, in order. Those through
	// ForgottenEpoch are no longer listed. It is replaced, never modified.
	EndedRuns      []epochRange  `cbor:"EndedRuns,omitempty"`
	ForgottenEpoch message.Epoch `cbor:"ForgottenEpoch,omitempty"`
	// InheritedHeads has the head of each site's feed. It is replaced, never modified.
	InheritedHeads map[string]feed.Position `cbor:"InheritedHeads"`
	// InheritedNumber is the last message before the resumption.
	InheritedNumber uint64    `cbor:"InheritedNumber"`
	ResumedAt       lowerTime `cbor:"ResumedAt"`
	// LossEpoch is the first epoch of the history if that has replaced another, and otherwise 0.
	LossEpoch message.Epoch `cbor:"LossEpoch"`
	// The messages through VoidNumber cannot clear a zone, because a lost one may supersede them.
	VoidNumber uint64 `cbor:"VoidNumber"`
	// ElectionCount is the number of elections since the epoch began.
	ElectionCount message.Epoch `cbor:"ElectionCount,omitempty"`
	Freezes       lateFreezes   `cbor:"Freezes,omitzero"`
}

type epochRange struct {
	_           struct{} `cbor:",toarray"`
	First, Last message.Epoch
}

// recordInheritance precedes the first epoch after a resumption.
func (s *siteTable) recordInheritance() {
	h := &s.History
	if history.OfEpoch(s.Epoch) < s.getHistory().Number {
		h.EndedRuns, h.ForgottenEpoch = nil, 0
	} else if s.Epoch != 0 {
		if len(h.EndedRuns) == maxEndedRunCount {
			h.EndedRuns, h.ForgottenEpoch = h.EndedRuns[1:], h.EndedRuns[0].Last
		}
		h.EndedRuns = append(slices.Clip(h.EndedRuns), epochRange{First: s.Epoch, Last: s.getMessageEpoch()})
	}
	h.InheritedNumber, h.ResumedAt, h.InheritedHeads = s.LastNumber, s.Stamp.Lower, map[string]feed.Position{}
	for _, target := range s.sites {
		h.InheritedHeads[target.name] = target.feed.Head()
	}
}

// hasEndedRunOf reports whether this history can have used epoch before its last resumption.
func (h *inheritance) hasEndedRunOf(epoch message.Epoch) bool {
	return epoch <= h.ForgottenEpoch ||
		slices.ContainsFunc(h.EndedRuns, func(run epochRange) bool { return run.First <= epoch && epoch <= run.Last })
}

// voidInheritedMessages follows a resumption at which entries may have been lost.
func (s *messageStore) voidInheritedMessages() {
	s.recordEvent(audit.Event{Kind: audit.KindHistoryLost})
	s.recordLoss()
	s.History.VoidNumber = s.History.InheritedNumber
	s.failLateTargets()
}

// failLateTargets ends the void messages whose pending targets may have been frozen after the acceptance. The lost
// history may have frozen others, and a device that was no target there has claimed a range that spans the message.
func (s *messageStore) failLateTargets() {
	end, _ := searchNumber(s.entries, s.History.VoidNumber+1)
	for _, e := range s.entries[:end] {
		if !s.mayHaveOtherTargets(e) {
			continue
		}
		for _, d := range e.allDeliveries {
			if d.site != s.own && !d.receipts.getPending().IsEmpty() {
				s.endResolution(e, FailureHistoryLost)
				s.markUnconfirmable(e)
				break
			}
		}
	}
}
