package audit

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// Gap is a range of events that no voter could supply.
type Gap struct {
	// Since and Until are the times of the neighboring events. Each is 0 if there is none.
	Since, Until Time
	// SilentVoters did not answer, and may have the events.
	SilentVoters []string
	// IsTruncated means that a voter's disk bound has deleted its oldest events.
	IsTruncated bool
	// IsEndUnknown means that the ledger did not say where its log ends, so later events may exist.
	IsEndUnknown bool
	// IsLost means that the ledger has lost the events, and that the filter omits the KindHistoryLost that says so.
	IsLost bool
}

// Merge reads one site's log in order. It stays with one voter for as long as that
// one has the next event, so each event is transferred once.
type Merge struct {
	// Voters is in order of preference.
	Voters []string
	// Unreachable has the voters whose silence may end in a gap. That of any other is an error, since it may have the events.
	Unreachable []string
	// Head is the ledger's last event, or nil if the ledger has no quorum.
	Head   *Position
	Filter Filter
	Losses []Loss
	// Fetch asks one voter. A voter that fails is not asked again.
	Fetch func(voter string, query Query) (*Page, error)
	// HandleEvents is called for each page, even an empty one, and HandleGap for
	// each gap that may have events of the filter's period. An error ends Run.
	HandleEvents func([]Event) error
	HandleGap    func(Gap) error
	// HandleLoss gets each loss that appears neither as an event nor as a gap, since its times may be wrong.
	HandleLoss func(Loss) error

	// last and lastTime describe the end of what has been read.
	last         Position
	lastTime     Time
	silentVoters []string
	isTruncated  bool
	isStream     bool
}

// Run reads through Head, or to the end of the voters' logs.
func (m *Merge) Run() error {
	if err := m.readEvents(); err != nil {
		return err
	}
	for _, loss := range m.Losses {
		var err error
		switch {
		case !m.Filter.hidesLoss(loss):
		case m.Filter.overlapsInterval(min(loss.Since, loss.Until), max(loss.Since, loss.Until)):
			err = m.HandleGap(Gap{Since: loss.Since, Until: loss.Until, IsLost: true})
		default:
			err = m.HandleLoss(loss)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *Merge) readEvents() error {
	for m.Head == nil || m.Head.After(m.last) {
		page := m.fetchNextPage()
		if page == nil {
			return m.reportGap(0)
		}
		if page.Range.Previous.After(m.last) {
			if err := m.reportGap(page.Range.Earliest); err != nil {
				return err
			}
		}
		events, err := decodeEvents(page.Events)
		if err != nil {
			return err
		}
		if err := m.HandleEvents(events); err != nil {
			return err
		}
		m.last, m.lastTime = page.Range.Last, page.Range.Latest
	}
	return nil
}

// fetchNextPage returns a page that continues the log, or else the one after the shortest gap, or nil.
func (m *Merge) fetchNextPage() (earliest *Page) {
	for i, voter := range m.Voters {
		if slices.Contains(m.silentVoters, voter) {
			continue
		}
		page, err := m.Fetch(voter, Query{After: m.last, Filter: m.Filter, IsStream: m.isStream})
		if err != nil {
			m.silentVoters = append(m.silentVoters, voter)
			continue
		}
		m.isTruncated = m.isTruncated || page.IsTruncated
		switch {
		case !page.Range.Last.After(m.last):
		case !page.Range.Previous.After(m.last):
			m.Voters = slices.Concat(m.Voters[i:], m.Voters[:i])
			return page
		case earliest == nil || earliest.Range.Previous.After(page.Range.Previous):
			earliest = page
		}
	}
	return earliest
}

// reportGap reports the events between the last one and the next, whose time is until, or 0 if there is none.
func (m *Merge) reportGap(until Time) error {
	gap := Gap{Since: m.lastTime, Until: until, SilentVoters: m.silentVoters, IsTruncated: m.isTruncated && m.lastTime == 0}
	if until == 0 {
		until, gap.IsEndUnknown = math.MaxInt64, m.Head == nil
	}
	// A change of leader may step the clock back within the gap. Without the ledger's answer, Losses is unknown too.
	if !gap.IsEndUnknown && !m.Filter.overlapsInterval(min(gap.Since, until), max(gap.Since, until)) {
		return nil
	}
	if err := m.checkSilentVoters(); err != nil {
		return err
	}
	return m.HandleGap(gap)
}

// checkSilentVoters fails if a voter that is reachable has not answered.
func (m *Merge) checkSilentVoters() error {
	if slices.ContainsFunc(m.silentVoters, func(name string) bool { return !slices.Contains(m.Unreachable, name) }) {
		return fmt.Errorf("%w: %s", ErrVoterSilent, strings.Join(m.silentVoters, ", "))
	}
	return nil
}
