package position

import (
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/testtier"
)

// The model explores every interleaving of reportCount reports. Each takes a ticket, measures, and is then committed;
// the first two may be committed twice. Report i names zone i, and has either a short or a long ttl.
const (
	reportCount     = 4
	duplicatedCount = 2
	shortTTL        = 2
	longTTL         = 12
)

var modelZones = [reportCount]string{"a", "b", "c", "d"}

type reportStage uint8

const (
	stageIdle reportStage = iota
	stageHasTicket
	stageMeasured
	stageCommitted
	stageCommittedTwice
)

type modelReport struct {
	stage reportStage
	// measurementRank orders the measurements, from 1.
	ticketIndex, deadline, measurementRank uint8
}

// modelEntry is an Entry with its zones as a bit set, so that a state is comparable.
type modelEntry struct{ zones, index, deadline uint8 }

type modelState struct {
	reports                        [reportCount]modelReport
	entries                        [reportCount + duplicatedCount]modelEntry
	index, clock, measurementCount uint8
}

func (s *modelState) unpackRegister() (register Register) {
	for i, packed := range s.entries {
		if packed.index == 0 {
			break
		}
		if i > 0 {
			register.Earlier = append(register.Earlier, register.Latest)
		}
		register.Latest = Entry{Index: uint64(packed.index), Deadline: Time(packed.deadline)}
		for bit, zone := range modelZones {
			if packed.zones>>bit&1 == 1 {
				register.Latest.Zones = append(register.Latest.Zones, zone)
			}
		}
	}
	return register
}

func (s *modelState) packRegister(register Register) {
	clear(s.entries[:])
	for i, entry := range slices.Collect(register.allEntries()) {
		s.entries[i] = modelEntry{index: uint8(entry.Index), deadline: uint8(entry.Deadline)}
		for _, zone := range entry.Zones {
			s.entries[i].zones |= 1 << slices.Index(modelZones[:], zone)
		}
	}
}

// model is the register under test. A mutant replaces one of its functions.
type model struct {
	addReport   func(register Register, report Entry, ticketIndex uint64) Register
	getDeadline func(Register) Time
}

func newModel(maxEntryCount int) model {
	return model{getDeadline: Register.GetDeadline, addReport: func(r Register, report Entry, ticketIndex uint64) Register {
		return r.addReport(report, ticketIndex, maxEntryCount)
	}}
}

// advanceReport returns the state after the next step of report i, if it has one.
func (m model) advanceReport(s modelState, i int, ttl uint8) (next modelState, isPossible bool) {
	switch report := &s.reports[i]; {
	case report.stage == stageIdle && (i == 0 || s.reports[i-1].stage != stageIdle):
		s.clock++
		report.ticketIndex, report.deadline = s.index, s.clock+ttl
	case report.stage == stageHasTicket:
		s.measurementCount++
		report.measurementRank = s.measurementCount
	case report.stage == stageMeasured, report.stage == stageCommitted && i < duplicatedCount:
		s.index++
		entry := Entry{Zones: modelZones[i : i+1], Deadline: Time(report.deadline), Index: uint64(s.index)}
		s.packRegister(m.addReport(s.unpackRegister(), entry, uint64(report.ticketIndex)))
	default:
		return s, false
	}
	s.reports[i].stage++
	return s, true
}

// isSafe requires that the position has the zone of the latest committed measurement, and does not outlive its ttl.
func (m model) isSafe(s *modelState) bool {
	latest := -1
	for i, report := range s.reports {
		if report.stage >= stageCommitted && (latest < 0 || report.measurementRank > s.reports[latest].measurementRank) {
			latest = i
		}
	}
	register := s.unpackRegister()
	return latest < 0 || register.IsKnown() && slices.Contains(register.ListZones(), modelZones[latest]) &&
		m.getDeadline(register) <= Time(s.reports[latest].deadline)
}

// searchStates visits the reachable states breadth first, until it finds an unsafe one.
func (m model) searchStates() (stateCount int, unsafe *modelState) {
	for longReports := range 1 << reportCount {
		queue, isSeen := []modelState{{}}, map[modelState]bool{}
		for ; len(queue) > 0; queue = queue[1:] {
			if stateCount++; !m.isSafe(&queue[0]) {
				return stateCount, &queue[0]
			}
			for i := range reportCount {
				ttl := [2]uint8{shortTTL, longTTL}[longReports>>i&1]
				if next, isPossible := m.advanceReport(queue[0], i, ttl); isPossible && !isSeen[next] {
					isSeen[next], queue = true, append(queue, next)
				}
			}
		}
	}
	return stateCount, nil
}

func TestLatestMeasurementSurvivesEveryOrder(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	for _, maxEntryCount := range []int{MaxEntryCount, 2, 1} {
		stateCount, unsafe := newModel(maxEntryCount).searchStates()
		if unsafe != nil {
			t.Errorf("with %d entries, state %+v loses the latest measurement", maxEntryCount, *unsafe)
		}
		t.Logf("%d entries: %d states", maxEntryCount, stateCount)
	}
}

func TestModelFindsMutants(t *testing.T) {
	t.Parallel()
	lastArrivalWins, latestDeadlineCounts := newModel(MaxEntryCount), newModel(MaxEntryCount)
	lastArrivalWins.addReport = func(r Register, report Entry, _ uint64) Register { return r.AddReport(report, report.Index) }
	latestDeadlineCounts.getDeadline = func(r Register) (deadline Time) {
		for entry := range r.allEntries() {
			deadline = max(deadline, entry.Deadline)
		}
		return deadline
	}
	for name, mutant := range map[string]model{"last arrival wins": lastArrivalWins, "latest deadline counts": latestDeadlineCounts} {
		if stateCount, unsafe := mutant.searchStates(); unsafe == nil {
			t.Errorf("mutant %q is safe in %d states", name, stateCount)
		}
	}
}
