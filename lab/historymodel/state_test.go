package historymodel

import "math/bits"

const (
	gatewayCount    = 4
	maxRunCount     = 4
	maxHistoryCount = 3
)

type phase uint8

const (
	serving phase = iota
	held
	halted
)

// gatewaySet has one bit for each gateway.
type gatewaySet uint8

const allGateways gatewaySet = 1<<gatewayCount - 1

func (set gatewaySet) contains(gateway int) bool { return set>>gateway&1 == 1 }

func (set gatewaySet) isMajorityOf(voters gatewaySet) bool {
	return 2*bits.OnesCount8(uint8(set&voters)) > bits.OnesCount8(uint8(voters))
}

// ledger is the replicated state. history is an identity, whose number is in state.numbers. It is 0 on an empty disk.
type ledger struct {
	history, run uint8
	phase        phase
	isClosed     bool
	// needsWait is a condition of the resume.
	needsWait bool
	voters    gatewaySet
	// entries has one bit for each entry.
	entries uint16
}

func (l ledger) isAheadOf(other ledger) bool {
	return l.run > other.run || l.run == other.run && l.entries > other.entries
}

var genesis = ledger{history: 1, run: 1, voters: 0b0111, entries: 1}

// run is a leader's state. A cold start forgets all of it but the ledger.
type run struct {
	ledger
	// The robot has confirmed the closure, or its lease from before the closure has ended.
	isConfirmed, isTimedOut bool
	hasPositions            bool
	// These are the conditions for a resume.
	hasMarkerReceipt, hasFeedReport, hasWaited bool
}

type state struct {
	disks [gatewayCount]ledger
	// admittedRuns has the run in which each gateway counts toward a quorum, or 0.
	admittedRuns [gatewayCount]uint8
	runs         [maxRunCount + 1]run
	// These are by history.
	numbers          [maxHistoryCount + 1]uint8
	charterVoters    [maxHistoryCount + 1]gatewaySet
	committedEntries [maxHistoryCount + 1]uint16

	// robot is the robot's durable position and its zone state.
	robot    ledger
	hasLease bool
	// mustStayClosed means that a door has opened, and that no operator has checked the zone since.
	mustStayClosed bool
	// feedHistory is the highest history that the position feed has seen.
	feedHistory uint8
	// hasFalseCompleteness means that a recovery has taken a log that lacks a committed entry for complete.
	hasFalseCompleteness bool

	runCount, historyCount, entryCount                         uint8
	wipeCount, rollbackCount, robotWipeCount, voterChangeCount uint8
	hasClosure                                                 bool
}

func newInitialState() state {
	s := state{runCount: 1, historyCount: 1, entryCount: 1, feedHistory: 1, robot: genesis, hasLease: true}
	s.numbers[1], s.charterVoters[1], s.committedEntries[1], s.runs[1].ledger = 1, genesis.voters, 1, genesis
	for gateway := range gatewayCount {
		if genesis.voters.contains(gateway) {
			s.disks[gateway], s.admittedRuns[gateway] = genesis, 1
		}
	}
	return s
}

func (s *state) getAdmitted(runIndex uint8) (admitted gatewaySet) {
	for gateway, admittedRun := range s.admittedRuns {
		if admittedRun == runIndex {
			admitted |= 1 << gateway
		}
	}
	return admitted
}

func (s *state) hasQuorum(runIndex uint8) bool {
	return s.runs[runIndex].history != 0 && s.getAdmitted(runIndex).isMajorityOf(s.runs[runIndex].voters)
}

// writeEntry commits the run's ledger, with one more entry, on the disks of replicas.
func (s *state) writeEntry(runIndex uint8, replicas gatewaySet) {
	written := &s.runs[runIndex].ledger
	written.entries |= 1 << s.entryCount
	s.entryCount++
	s.committedEntries[written.history] |= written.entries
	for gateway := range gatewayCount {
		if replicas.contains(gateway) {
			s.disks[gateway], s.admittedRuns[gateway] = *written, runIndex
		}
	}
}

func (s *state) beginRun(continued ledger, replicas gatewaySet) {
	s.runCount++
	continued.run = s.runCount
	s.runs[continued.run] = run{ledger: continued}
	s.writeEntry(continued.run, replicas)
}

// findBestLog returns the most advanced log of history among gateways, and those that have a log of it.
func (s *state) findBestLog(history uint8, gateways gatewaySet) (best ledger, holders gatewaySet) {
	for gateway, disk := range s.disks {
		if gateways.contains(gateway) && disk.history == history {
			holders |= 1 << gateway
			if disk.isAheadOf(best) {
				best = disk
			}
		}
	}
	return best, holders
}

// lacksRobotPosition reports whether the robot has something that neither l nor a lower history explains.
func (s *state) lacksRobotPosition(l ledger) bool {
	if s.robot.history == l.history {
		return s.robot.entries&^l.entries != 0
	}
	return s.robot.history != 0 && s.numbers[s.robot.history] >= s.numbers[l.history]
}

// normalize erases what no later step reads, so that equivalent states are equal.
func (s *state) normalize() {
	s.robot.voters, s.robot.needsWait = 0, false
	for runIndex := uint8(1); runIndex <= s.runCount; runIndex++ {
		switch r := &s.runs[runIndex]; {
		case !s.hasQuorum(runIndex): // It never returns.
			*r = run{}
			for gateway, admittedRun := range s.admittedRuns {
				if admittedRun == runIndex {
					s.admittedRuns[gateway] = 0
				}
			}
		case r.phase == halted:
			*r = run{ledger: r.ledger}
		case r.phase == serving:
			r.hasMarkerReceipt, r.hasFeedReport, r.hasWaited = false, false, false
		}
	}
}

// violation is a set of broken properties.
type violation uint8

const (
	// lostEntry: a ledger that is not halted lacks an entry that its own history has committed.
	lostEntry violation = 1 << iota
	// falseClear: the zone is clear while the robot may drive into it.
	falseClear
	// silentOpen: the robot may drive into a zone that a person has entered, and no operator has checked it since.
	silentOpen
	// falseCompleteness: a recovery skips the wait although entries are lost.
	falseCompleteness
	// halt is safe, but stops the site.
	halt
)

var violationNames = map[violation]string{
	lostEntry: "lost entry", falseClear: "false clear", silentOpen: "silent open",
	falseCompleteness: "false completeness", halt: "halt",
}

func (s *state) findViolations() (found violation) {
	mayEnter := s.hasLease && s.robot.history != 0 && s.robot.phase == serving && !s.robot.isClosed
	if mayEnter && s.mustStayClosed {
		found |= silentOpen
	}
	if s.hasFalseCompleteness {
		found |= falseCompleteness
	}
	for runIndex := uint8(1); runIndex <= s.runCount; runIndex++ {
		switch r := s.runs[runIndex]; {
		case !s.hasQuorum(runIndex):
		case r.phase == halted:
			found |= halt
		case s.committedEntries[r.history]&^r.entries != 0:
			found |= lostEntry
		case mayEnter && r.phase == serving && r.isClosed && r.hasPositions && (r.isConfirmed || r.isTimedOut):
			found |= falseClear
		}
	}
	return found
}
