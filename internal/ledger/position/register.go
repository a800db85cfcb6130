// Package position has the register that holds one member's position.
//
// Reports arrive in any order, from any number of feeds, and more than once. The ledger cannot know which of two
// concurrent reports was measured later, so the register keeps both: the position is the union of their zones, until
// the earlier of their deadlines. A report deletes only the entries that were committed at or before its ticket, which
// were therefore measured before it. The latest measurement always survives. See docs/concepts/positions.md.
package position

import (
	"iter"
	"math"
	"slices"
	"time"
)

// Time is a ledger time in nanoseconds.
type Time int64

const (
	// Lapsed is a deadline that has passed at every Time.
	Lapsed Time = math.MinInt64
	// Never is the deadline of a position that does not lapse.
	Never Time = math.MaxInt64
)

// MaxEntryCount bounds the entries of a Register.
const MaxEntryCount = 8

// Entry is one committed statement about a position, or several that are merged.
type Entry struct {
	// Zones is sorted, has no duplicates and is immutable. If it is empty, the member may be anywhere.
	Zones    []string `cbor:"1,keyasint,omitempty"`
	Deadline Time     `cbor:"2,keyasint,omitempty"`
	// Index is that of the command that committed the entry.
	Index uint64 `cbor:"3,keyasint,omitempty"`
	// IsDeclared means that the entry is from the fleet file or an enrollment, and not from a report.
	IsDeclared bool `cbor:"4,keyasint,omitempty"`
	// DisputedZones has the zones that only some of the merged statements list, in the form of Zones.
	DisputedZones []string `cbor:"5,keyasint,omitempty"`
	// Lookahead, unless 0, states that the member cannot leave Zones until that long after Deadline, which is not Never.
	Lookahead time.Duration `cbor:"6,keyasint,omitempty"`
	// TicketIndex is the last command that precedes the measurement. The entry says nothing of a zone that was declared later.
	TicketIndex uint64 `cbor:"7,keyasint,omitempty"`
	// IsOwn means that the member has reported it itself.
	IsOwn bool `cbor:"8,keyasint,omitempty"`
}

// mergeWith returns an entry that promises no more than either e or later, and lasts as long as later.
func (e Entry) mergeWith(later Entry) Entry {
	merged := Entry{Deadline: min(e.Deadline, later.Deadline), Index: later.Index, Lookahead: min(e.Lookahead, later.Lookahead)}
	merged.TicketIndex, merged.IsOwn = min(e.TicketIndex, later.TicketIndex), e.IsOwn || later.IsOwn
	if len(e.Zones) > 0 && len(later.Zones) > 0 {
		merged.Zones = uniteZones(e.Zones, later.Zones)
	}
	merged.DisputedZones = Register{Latest: later, Earlier: []Entry{e}}.ListDisputedZones()
	return merged
}

func uniteZones(a, b []string) []string { return NormalizeZones(slices.Concat(a, b)) }

// NormalizeZones returns zones in the form of Entry.Zones. It copies them only if they are not in that form.
func NormalizeZones(zones []string) []string {
	for i := 1; i < len(zones); i++ {
		if zones[i-1] >= zones[i] {
			return slices.Compact(slices.Sorted(slices.Values(zones)))
		}
	}
	return zones
}

// Register is an immutable value. The zero value is an unknown position.
type Register struct {
	// Latest is the entry with the highest Index. It is inline, so that a feed whose reports do not overlap allocates
	// nothing.
	Latest Entry `cbor:"1,keyasint,omitzero"`
	// Earlier has the other entries, by ascending Index.
	Earlier []Entry `cbor:"2,keyasint,omitempty"`
}

// AddReport returns the register after report, whose ticket has ticketIndex.
func (r Register) AddReport(report Entry, ticketIndex uint64) Register {
	return r.addReport(report, ticketIndex, MaxEntryCount)
}

func (r Register) addReport(report Entry, ticketIndex uint64, maxEntryCount int) Register {
	var concurrent []Entry
	for entry := range r.allEntries() {
		if entry.Index > ticketIndex {
			concurrent = append(concurrent, entry)
		}
	}
	if last := len(concurrent) - 1; len(concurrent) >= maxEntryCount {
		return Register{Latest: concurrent[last].mergeWith(report), Earlier: concurrent[:last]}
	}
	return Register{Latest: report, Earlier: concurrent}
}

func (r Register) allEntries() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, entry := range r.Earlier {
			if !yield(entry) {
				return
			}
		}
		yield(r.Latest)
	}
}

// IsKnown is false if any entry says that the member may be anywhere.
func (r Register) IsKnown() bool {
	for entry := range r.allEntries() {
		if len(entry.Zones) == 0 {
			return false
		}
	}
	return true
}

// ListZones returns the union of the entries' zones, sorted. The caller must not modify it.
func (r Register) ListZones() []string {
	zones := r.Latest.Zones
	for _, entry := range r.Earlier {
		if !slices.Equal(entry.Zones, zones) {
			zones = uniteZones(entry.Zones, zones)
		}
	}
	return zones
}

// ListDisputedZones returns the zones that some statements list and others do not, sorted. The member may be in each
// of them or not. The caller must not modify the result.
func (r Register) ListDisputedZones() []string {
	disputed := r.Latest.DisputedZones
	for _, entry := range r.Earlier {
		if len(entry.DisputedZones) == 0 && slices.Equal(entry.Zones, r.Latest.Zones) {
			continue
		}
		differing := slices.DeleteFunc(slices.Concat(entry.Zones, r.Latest.Zones), func(zone string) bool {
			return slices.Contains(entry.Zones, zone) && slices.Contains(r.Latest.Zones, zone)
		})
		disputed = NormalizeZones(slices.Concat(disputed, entry.DisputedZones, differing))
	}
	return disputed
}

// GetDeadline returns the time from which the position has lapsed: the earliest deadline of any entry.
func (r Register) GetDeadline() Time {
	deadline := r.Latest.Deadline
	for _, entry := range r.Earlier {
		deadline = min(deadline, entry.Deadline)
	}
	return deadline
}

// GetLookahead returns for how long after GetDeadline the member cannot leave ListZones: the shortest of any entry.
func (r Register) GetLookahead() time.Duration {
	lookahead := r.Latest.Lookahead
	for _, entry := range r.Earlier {
		lookahead = min(lookahead, entry.Lookahead)
	}
	return lookahead
}

// GetTicketIndex returns the last command that precedes the measurement of every entry.
func (r Register) GetTicketIndex() uint64 {
	index := r.Latest.TicketIndex
	for _, entry := range r.Earlier {
		index = min(index, entry.TicketIndex)
	}
	return index
}

// LapseOwnReports returns the register without a valid entry that the member has reported itself.
func (r Register) LapseOwnReports() Register {
	return r.changeDeadlines(Lapsed, func(entry Entry) bool { return entry.IsOwn })
}

// LapseDeadlines returns the register after an unknown time has passed. Only entries without a deadline stay valid.
func (r Register) LapseDeadlines() Register {
	return r.changeDeadlines(Lapsed, func(entry Entry) bool { return entry.Deadline != Never })
}

// DisableExpiry returns the register after lapsing is switched off at now.
// A report that has lapsed stays lapsed, since the member may have moved since.
func (r Register) DisableExpiry(now Time) Register {
	return r.changeDeadlines(Never, func(entry Entry) bool {
		return len(entry.Zones) > 0 && (entry.IsDeclared || now < entry.Deadline)
	})
}

// EnableExpiry returns the register after lapsing is switched on. Entries without a deadline get deadline.
func (r Register) EnableExpiry(deadline Time) Register {
	return r.changeDeadlines(deadline, func(entry Entry) bool { return entry.Deadline == Never })
}

// changeDeadlines erases the lookahead, which says nothing about another deadline.
func (r Register) changeDeadlines(deadline Time, isSelected func(Entry) bool) Register {
	r.Earlier = slices.Clone(r.Earlier)
	for i := range r.Earlier {
		if isSelected(r.Earlier[i]) {
			r.Earlier[i].Deadline, r.Earlier[i].Lookahead = deadline, 0
		}
	}
	if isSelected(r.Latest) {
		r.Latest.Deadline, r.Latest.Lookahead = deadline, 0
	}
	return r
}
