package core

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// A recovery can lose an enrollment. No clearance would wait for that device, which gets no closure either. Its
// certificate shows the loss, but not whether it is a robot, so a hold lasts until the operator has dealt with it.

// MergeLostMembers returns the sorted union of hold.LostMembers and names, without those that are enrolled again.
func (s *SiteTable) MergeLostMembers(names []string) []string {
	merged := slices.DeleteFunc(slices.Concat(s.Phase.Hold.LostMembers, names), func(name string) bool {
		index, isMember := s.Own.Index.FindLatest(name)
		return isMember && s.Own.Index.Live().Contains(index)
	})
	slices.Sort(merged)
	merged = slices.Compact(merged)
	// No roster can have lost more members.
	return merged[:min(len(merged), int(roster.MaxMemberCount))]
}

// ListLostMembers returns the devices that a Resume needs to be enrolled again, unless it lists them as absent.
func (s *SiteTable) ListLostMembers() []string { return s.MergeLostMembers(nil) }

// resumeWait outlasts every position and lease of another history.
var resumeWait = ledgertime.AddClockMargin(roster.MaxValidity)

// Hold tracks the conditions of a Resume.
type Hold struct {
	// LastNumber is the last message before the hold. Only a later one is a marker.
	LastNumber uint64 `cbor:"1,keyasint,omitempty"`
	// StartIndex is that of the command that began the hold.
	StartIndex uint64 `cbor:"8,keyasint,omitempty"`
	// Marked has the members that have resolved a marker, and Positioned the robots that were reported in the hold.
	Marked     memberset.Set `cbor:"2,keyasint,omitzero"`
	Positioned memberset.Set `cbor:"3,keyasint,omitzero"`
	// NeedsWait means that resumeWait must pass after the last robot has joined either set.
	NeedsWait bool `cbor:"4,keyasint,omitempty"`
	// IsWaiting is set until the first command at or after WaitEndsAt.
	IsWaiting  bool             `cbor:"5,keyasint,omitempty"`
	WaitEndsAt ledgertime.Lower `cbor:"6,keyasint,omitempty"`
	// ReadyIndex is that of the command that began the hold or ended its wait. Until then another history may have let
	// a person into a zone, so the operator's check, and thus the ticket of the Resume, must follow it.
	ReadyIndex uint64 `cbor:"7,keyasint,omitempty"`
	// LostMembers names the running devices that the roster lacked when they were reported. It is replaced, never modified.
	LostMembers []string `cbor:"9,keyasint,omitempty"`
}

// RestartWait begins the wait of a hold that needs one.
func (h *Hold) RestartWait(now ledgertime.Lower) {
	if h.NeedsWait {
		h.IsWaiting, h.WaitEndsAt = true, now+ledgertime.Lower(resumeWait)
	}
}

// ComputeRemainingWait is positive until the end of the wait is committed.
func (h *Hold) ComputeRemainingWait(now ledgertime.Lower) time.Duration {
	if !h.IsWaiting {
		return 0
	}
	return max(time.Duration(h.WaitEndsAt-now), TickDelay)
}

// AddProgress adds members to progress, which is one of the sets of h.
func (h *Hold) AddProgress(progress *memberset.Set, members memberset.Set, now ledgertime.Lower) {
	if added := members.Difference(*progress); !added.IsEmpty() {
		added.AddAll(*progress)
		*progress = added
		h.RestartWait(now)
	}
}
