package core

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// maxEndedRunCount bounds inheritance.EndedRuns.
const maxEndedRunCount = 256

// Inheritance describes what the state inherited at its last resumption: a cold start, or the start of a history.
type Inheritance struct {
	// EndedRuns has the message epochs that this history used between its earlier resumptions, in order. Those through
	// ForgottenEpoch are no longer listed. It is replaced, never modified.
	EndedRuns      []epochRange  `cbor:"EndedRuns,omitempty"`
	ForgottenEpoch message.Epoch `cbor:"ForgottenEpoch,omitempty"`
	// InheritedHeads has the head of each site's feed. It is replaced, never modified.
	InheritedHeads map[string]feed.Position `cbor:"InheritedHeads"`
	// InheritedNumber is the last message before the resumption.
	InheritedNumber uint64           `cbor:"InheritedNumber"`
	ResumedAt       ledgertime.Lower `cbor:"ResumedAt"`
	// LossEpoch is the first epoch of the history if that has replaced another, and otherwise 0.
	LossEpoch message.Epoch `cbor:"LossEpoch"`
	// The messages through VoidNumber cannot clear a zone, because a lost one may supersede them.
	VoidNumber uint64 `cbor:"VoidNumber"`
	// ElectionCount is the number of elections since the epoch began.
	ElectionCount message.Epoch `cbor:"ElectionCount,omitempty"`
	Freezes       lateFreezes   `cbor:"Freezes,omitzero"`
	// SiteWitnesses has the members that know of a site which this history lacks. It is replaced, never modified.
	SiteWitnesses memberset.Set `cbor:"SiteWitnesses,omitzero"`
	// AddedSiteCount is the number of sites that this ledger has added since it lost its log. Those are new, not forgotten.
	AddedSiteCount int `cbor:"AddedSiteCount,omitempty"`
}

type epochRange struct {
	_           struct{} `cbor:",toarray"`
	First, Last message.Epoch
}

// RecordInheritance precedes the first epoch after a resumption.
func (s *SiteTable) RecordInheritance() {
	h := &s.History
	if history.OfEpoch(s.Epoch) < s.GetHistory().Number {
		h.EndedRuns, h.ForgottenEpoch = nil, 0
	} else if s.Epoch != 0 {
		if len(h.EndedRuns) == maxEndedRunCount {
			h.EndedRuns, h.ForgottenEpoch = h.EndedRuns[1:], h.EndedRuns[0].Last
		}
		h.EndedRuns = append(slices.Clip(h.EndedRuns), epochRange{First: s.Epoch, Last: s.GetMessageEpoch()})
	}
	h.InheritedNumber, h.ResumedAt, h.InheritedHeads = s.LastNumber, s.Stamp.Lower, map[string]feed.Position{}
	for _, target := range s.Sites {
		h.InheritedHeads[target.Name] = target.Feed.Head()
	}
}

// HasEndedRunOf reports whether this history can have used epoch before its last resumption.
func (h *Inheritance) HasEndedRunOf(epoch message.Epoch) bool {
	return epoch <= h.ForgottenEpoch ||
		slices.ContainsFunc(h.EndedRuns, func(run epochRange) bool { return run.First <= epoch && epoch <= run.Last })
}
