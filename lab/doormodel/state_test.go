package doormodel

// ticks is a duration. An age stops growing at maxAge, beyond which no rule distinguishes values.
type ticks = uint8

const (
	// A class declares one of two values of max_staleness.
	shortStaleness ticks = 1
	longStaleness  ticks = 2
	brakingTime    ticks = 1
	maxAge               = longStaleness + brakingTime

	positionTTL ticks = 1
	// newlyMeasured is the remaining time of a report at its ticket.
	newlyMeasured = positionTTL + 1
	// neverLapses is the remaining time of a position without a deadline.
	neverLapses ticks = 255
	// A report states no lookahead, or one of two. shortLookahead covers only shortStaleness.
	shortLookahead = shortStaleness + brakingTime
	longLookahead  = longStaleness + brakingTime
	// maxDistance is the least driving time at which no report has to list the zone.
	maxDistance = positionTTL + longLookahead + 1

	maxFeedLength = 12
)

// leaseBlocks has the reasons for which relays refuse the robot a lease.
type leaseBlocks uint8

const (
	suspended leaseBlocks = 1 << iota
	parked
	// parkedAsSpare marks a robot that has never had a lease.
	parkedAsSpare
)

// feedPrefix is what a relay knows that has the site's feed up to some record.
type feedPrefix struct {
	blocks leaseBlocks
	// stateIndex is the index of the last record with a zone state. isClosed and maxStaleness are its content.
	stateIndex   uint8
	isClosed     bool
	maxStaleness ticks
}

type proposalKind uint8

const (
	noProposal proposalKind = iota
	proposeSuspension
	proposeReturn
	proposePark
)

// proposal is a command that a leader has decided on. It may commit at any later time, also under another leader.
type proposal struct {
	kind proposalKind
	// age counts from the proposal, but only for the mutant that reads it.
	age ticks
}

// blockDate is a command that replicates since when the leader has known of the blocks from the record at blockIndex,
// so that its successor need not count again.
type blockDate struct {
	isProposed bool
	age        ticks
	blockIndex uint8
}

// position is a report, or the union of several. The zero value has lapsed.
type position struct {
	listsZone bool
	// remaining counts the instants, one before each tick, at which the position is still valid. The last is its deadline.
	remaining, lookahead ticks
}

type ledger struct {
	feed [maxFeedLength]feedPrefix
	head uint8

	isClosed bool
	// hasUnpublishedChange means that the latest zone state lacks a committed change. No confirmation begins meanwhile.
	hasUnpublishedChange bool
	// closureIndex and startIndex are the least feed indexes of a state that follows the closure, and the robot's start.
	closureIndex, startIndex uint8
	// confirmedIndex is that of the last state that the robot has confirmed.
	confirmedIndex uint8
	// blockIndex is that of the record since which the robot has had blocks.
	blockIndex uint8

	// declaredStaleness is that of the class, and registeredStaleness the longest since the robot's start.
	declaredStaleness, registeredStaleness, earlierStaleness ticks
	position                                                 position

	// The leader counts these ages from its own application of the command.
	closureAge, blockAge, limitChangeAge ticks
	// datedBlockAge is replicated, and counts only if hasBlockDate.
	datedBlockAge ticks
	hasBlockDate  bool
	// endedBlockAge counts from the first block that has ended since the last close, if hasEndedBlock. Later blocks keep it.
	endedBlockAge ticks
	hasEndedBlock bool
}

// confirmation says that every record which was committed age ago has an index of at most feedIndex.
// It stands for every age that a relay holds or that is in transit.
type confirmation struct {
	age       ticks
	feedIndex uint8
}

type robot struct {
	// stateIndex and leaseAge belong to the node, and a restart loses them. The index 0 is the initial state.
	stateIndex uint8
	leaseAge   ticks
	// hasClosure and remainingMotion belong to the application, which drives until its permit ends and then brakes.
	hasClosure      bool
	remainingMotion ticks
	// distance is the driving time to the zone, and 0 inside it.
	distance ticks
}

// counts has the numbers of the steps that a configuration limits.
type counts struct {
	closures, suspensions, parks, restarts, limitChanges, lapseSwitches uint8
}

type state struct {
	ledger       ledger
	proposal     proposal
	date         blockDate
	confirmation confirmation
	// report is measured and not committed, unless hasReport is false.
	report    position
	hasReport bool
	robot     robot
	// isOccupied is set from a clear answer until the release.
	isOccupied bool
	// hasCollision is the violation: the robot has moved in or into the occupied zone.
	hasCollision bool
	used         counts
}

func (l *ledger) getHead() feedPrefix { return l.feed[l.head] }

func (l *ledger) appendRecord(next feedPrefix) {
	l.head++
	l.feed[l.head] = next
}

func (l *ledger) publishState() {
	l.appendRecord(feedPrefix{blocks: l.getHead().blocks, stateIndex: l.head + 1, isClosed: l.isClosed, maxStaleness: l.registeredStaleness})
	l.hasUnpublishedChange = false
}

func (l *ledger) hasConfirmed(index uint8) bool { return l.confirmedIndex >= max(index, l.startIndex) }

func (l *ledger) hasConfirmedLatestState() bool {
	return !l.hasUnpublishedChange && l.hasConfirmed(l.getHead().stateIndex)
}

// mergeWith returns the union of two concurrent reports.
func (p position) mergeWith(other position) position {
	return position{listsZone: p.listsZone || other.listsZone, remaining: min(p.remaining, other.remaining), lookahead: min(p.lookahead, other.lookahead)}
}

// mayBeInZone is false while the position promises that the robot is outside.
func (p position) mayBeInZone() bool { return p.listsZone || p.remaining == 0 }

// normalize erases the values that can no longer matter, so that equivalent states are equal.
func (s *state) normalize() {
	l := &s.ledger
	if !l.isClosed {
		l.closureAge, l.closureIndex = 0, 0
	}
	if l.getHead().blocks == 0 {
		l.blockAge, l.blockIndex, l.hasBlockDate = 0, 0, false
	}
	if !l.hasEndedBlock {
		l.endedBlockAge = 0
	}
	if !l.hasBlockDate {
		l.datedBlockAge = 0
	}
	if !s.date.isProposed {
		s.date.age = 0
	}
	if l.earlierStaleness == 0 {
		l.limitChangeAge = 0
	}
	if s.confirmation.age >= longStaleness {
		s.confirmation = confirmation{age: longStaleness}
	}
	s.robot.leaseAge = min(s.robot.leaseAge, longStaleness)
}
