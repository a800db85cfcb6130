package doormodel

// emitter receives a successor, and the description of its step.
type emitter func(next state, description string)

func (c *configuration) newInitialState() state {
	maxStaleness := shortStaleness
	if c.startsLong {
		maxStaleness = longStaleness
	}
	s := state{
		ledger:       ledger{declaredStaleness: maxStaleness, registeredStaleness: maxStaleness},
		confirmation: confirmation{age: maxAge}, robot: robot{leaseAge: maxAge},
	}
	s.ledger.feed[0].maxStaleness = maxStaleness
	if c.hasFeed {
		s.robot.distance = maxDistance
	}
	if c.isSpare {
		s.ledger.feed[0].blocks = parkedAsSpare
	}
	return s
}

func (c *configuration) expandState(s *state, emit emitter) {
	c.expandTicks(s, emit)
	c.expandZone(s, emit)
	c.expandProposals(s, emit)
	c.expandCommit(s, emit)
	c.expandOperator(s, emit)
	c.expandDelivery(s, emit)
	if c.hasFeed {
		c.expandPositions(s, emit)
	}
}

func (c *configuration) expandTicks(s *state, emit emitter) {
	next := *s
	l := &next.ledger
	for _, age := range []*ticks{&l.closureAge, &l.blockAge, &l.limitChangeAge, &l.datedBlockAge, &l.endedBlockAge, &next.date.age, &next.confirmation.age, &next.robot.leaseAge} {
		*age = min(*age+1, maxAge)
	}
	if next.proposal.kind != noProposal && c.mutant == blockCountsFromProposal {
		next.proposal.age = min(next.proposal.age+1, maxAge)
	}
	for _, remaining := range []*ticks{&l.position.remaining, &next.report.remaining, &next.robot.remainingMotion} {
		if *remaining != 0 && *remaining != neverLapses {
			*remaining--
		}
	}
	emit(next, "tick")

	r := s.robot
	movesWithoutPermit := c.lacksGuarantee && r.distance == 0 && s.ledger.getHead().blocks&(parked|parkedAsSpare) == 0
	if r.remainingMotion == 0 && !movesWithoutPermit {
		return
	}
	next.robot.distance -= min(r.distance, 1)
	if c.hasFastRobot {
		next.robot.distance -= min(next.robot.distance, 1)
	}
	// A feed lists a zone before the robot enters it.
	isEntryListed := l.position.mayBeInZone() && (!s.hasReport || next.report.mayBeInZone())
	if next.robot.distance > 0 || !r.hasClosure && isEntryListed {
		next.hasCollision = s.isOccupied && next.robot.distance == 0
		emit(next, "tick, and the robot drives")
	}
}

func (c *configuration) expandZone(s *state, emit emitter) {
	if next := *s; !s.ledger.isClosed && s.used.closures < c.limits.closures {
		next.used.closures++
		next.ledger.isClosed, next.ledger.closureIndex, next.ledger.hasUnpublishedChange = true, s.ledger.head+1, true
		next.ledger.hasEndedBlock = s.ledger.hasEndedBlock && c.mutant == endedBlockCoversLaterClosure
		emit(next, "the closure commits")
	}
	if next := *s; s.ledger.isClosed && s.used.closures < c.limits.closures {
		next.ledger.isClosed, next.ledger.hasUnpublishedChange, next.isOccupied = false, true, false
		emit(next, "the release commits")
	}
	if next := *s; s.ledger.hasUnpublishedChange {
		next.ledger.publishState()
		emit(next, "the state is published")
	}
	if next := *s; c.isClear(&s.ledger) {
		next.isOccupied = true
		emit(next, "the zone is clear")
	}
}

// expandProposals lets the leader suspend at any time, since it cannot know that a robot is silent toward every relay.
func (c *configuration) expandProposals(s *state, emit emitter) {
	l, blocks := &s.ledger, s.ledger.getHead().blocks
	next := *s
	next.ledger.closureAge, next.ledger.blockAge, next.ledger.limitChangeAge = 0, 0, 0
	if c.mutant == newLeaderTakesBlockForOld {
		next.ledger.blockAge = maxAge
	}
	emit(next, "a voter that has just restored a snapshot leads")

	if s.proposal.kind != noProposal {
		next = *s
		next.proposal = proposal{}
		emit(next, "the proposal is lost")
		return
	}
	if next = *s; blocks&suspended == 0 && s.used.suspensions < c.limits.suspensions {
		next.used.suspensions++
		next.proposal.kind = proposeSuspension
		emit(next, "the suspension is proposed")
	}
	if next = *s; blocks&parked == 0 && s.used.parks < c.limits.parks {
		next.used.parks++
		next.proposal.kind = proposePark
		emit(next, "the park is proposed")
	}
	if next = *s; blocks&suspended != 0 && (c.mutant != returnChecksStateOnlyAtProposal || l.hasConfirmedLatestState()) {
		next.proposal.kind = proposeReturn
		emit(next, "the return is proposed")
	}
}

func (c *configuration) expandCommit(s *state, emit emitter) {
	next, blocks := *s, s.ledger.getHead().blocks
	l := &next.ledger
	next.proposal = proposal{}
	switch s.proposal.kind {
	case noProposal:
	case proposeSuspension:
		c.setBlocks(l, blocks|suspended, s.proposal.age)
		emit(next, "the suspension commits")
	case proposePark:
		c.setBlocks(l, blocks|parked, s.proposal.age)
		emit(next, "the park commits")
	case proposeReturn:
		skipsCheck := c.returnRule == relayRequiresNewAge || c.mutant == returnNeedsNoState || c.mutant == returnChecksStateOnlyAtProposal
		if skipsCheck || l.hasConfirmedLatestState() {
			c.setBlocks(l, blocks&^suspended, 0)
			emit(next, "the return commits")
		}
	}
	if c.datesBlocks {
		c.expandBlockDates(s, emit)
	}
}

// expandBlockDates lets a date commit after any later command.
func (c *configuration) expandBlockDates(s *state, emit emitter) {
	l, next := &s.ledger, *s
	switch {
	case l.getHead().blocks == 0 || l.hasBlockDate:
	case !s.date.isProposed:
		next.date = blockDate{isProposed: true, age: l.blockAge, blockIndex: l.blockIndex}
		emit(next, "the date of the block is proposed")
	case s.date.blockIndex == l.blockIndex || c.mutant == blockDateNamesNoRecord:
		next.date, next.ledger.hasBlockDate, next.ledger.datedBlockAge = blockDate{}, true, s.date.age
		emit(next, "the date of the block commits")
	default:
		next.date = blockDate{}
		emit(next, "the date of an earlier block is refused")
	}
}

func (c *configuration) expandOperator(s *state, emit emitter) {
	l, blocks := &s.ledger, s.ledger.getHead().blocks
	// The operator unparks a robot without a guarantee only when its zone is empty, since it then moves without a permit.
	mayUnpark := !c.lacksGuarantee || !s.isOccupied
	if next := *s; blocks&parked != 0 && mayUnpark {
		c.endPark(&next.ledger, parked, unparkNeedsNoState)
		emit(next, "the robot is unparked")
	}
	if next := *s; blocks&parkedAsSpare != 0 && mayUnpark {
		c.endPark(&next.ledger, parkedAsSpare, spareNeedsNoState)
		emit(next, "the spare gets a position")
	}
	// The second model has the longer limit that a robot without a lease is not sent.
	if next := *s; s.used.limitChanges < c.limits.limitChanges && (blocks == 0 || l.declaredStaleness == longStaleness) {
		next.used.limitChanges++
		next.ledger.declaredStaleness = shortStaleness + longStaleness - l.declaredStaleness
		if next.ledger.declaredStaleness > l.registeredStaleness {
			next.ledger.registeredStaleness, next.ledger.hasUnpublishedChange = longStaleness, true
		}
		emit(next, "the class changes max_staleness")
	}
	if next := *s; s.used.restarts < c.limits.restarts {
		next.used.restarts++
		next.robot.leaseAge = maxAge
		next.ledger.registeredStaleness, next.ledger.hasUnpublishedChange = l.declaredStaleness, true
		if l.registeredStaleness > l.declaredStaleness {
			next.ledger.earlierStaleness, next.ledger.limitChangeAge = l.registeredStaleness, 0
		}
		next.ledger.startIndex = next.ledger.head + 1
		emit(next, "the robot's node restarts and registers")
	}
}

func (c *configuration) expandDelivery(s *state, emit emitter) {
	l := &s.ledger
	if next := *s; !l.hasUnpublishedChange {
		next.confirmation = confirmation{feedIndex: l.head}
		emit(next, "the leader confirms its leadership")
	}
	for index := range l.head + 1 {
		if next := *s; l.feed[index].stateIndex == index && index > s.robot.stateIndex && index >= l.startIndex {
			next.robot.stateIndex = index
			next.askNode()
			emit(next, "the robot gets a later state")
		}
		if next := *s; s.confirmation.age < s.robot.leaseAge && s.robot.stateIndex >= l.startIndex && c.permitsLease(l, index, s.confirmation, s.robot.stateIndex) {
			next.robot.leaseAge = s.confirmation.age
			next.askNode()
			emit(next, "the robot gets a lease")
		}
		if next := *s; l.feed[index].stateIndex == index && index > l.confirmedIndex && index <= s.robot.stateIndex {
			next.ledger.confirmedIndex = index
			emit(next, "the robot's receipt commits")
		}
	}
}

// askNode gives the application the longest permit that its node grants.
func (s *state) askNode() {
	r, current := &s.robot, s.ledger.feed[s.robot.stateIndex]
	isValid := r.leaseAge < current.maxStaleness
	if isValid {
		r.remainingMotion = max(r.remainingMotion, current.maxStaleness-r.leaseAge+brakingTime)
	}
	// Only a valid answer opens a zone.
	r.hasClosure = current.isClosed || r.hasClosure && !isValid
}

func (c *configuration) expandPositions(s *state, emit emitter) {
	measure := func(report position, description string) {
		next := *s
		if c.delaysReports {
			next.hasReport, next.report = true, report
		} else {
			next.ledger.position = report
		}
		emit(next, description)
	}
	measure(position{listsZone: true, remaining: newlyMeasured}, "the feed lists the zone")
	for _, lookahead := range []ticks{0, shortLookahead, longLookahead} {
		// Without a lookahead, the feed vouches only for the present.
		if lookahead == 0 && s.robot.distance > 0 || s.robot.distance > positionTTL+lookahead {
			measure(position{remaining: newlyMeasured, lookahead: lookahead}, "the feed measures the robot outside")
		}
	}
	if s.hasReport {
		next, report := *s, s.report
		next.hasReport, next.report = false, position{}
		switch c.mutant {
		case deadlineCountsFromCommit:
			report.remaining = newlyMeasured
		case lookaheadSurvivesLaterReport:
			report.lookahead = max(report.lookahead, s.ledger.position.lookahead)
		default:
		}
		next.ledger.position = report
		emit(next, "the report replaces the position")
		next.ledger.position = s.ledger.position.mergeWith(report)
		emit(next, "the report stands beside the position")
	}
	if next := *s; s.used.lapseSwitches < c.limits.lapseSwitches && s.ledger.position.remaining != 0 {
		next.used.lapseSwitches++
		p := &next.ledger.position
		if p.remaining != neverLapses {
			p.remaining = neverLapses
			emit(next, "lapsing is switched off")
			return
		}
		if p.remaining = newlyMeasured; c.mutant != lookaheadSurvivesNewDeadline {
			p.lookahead = 0
		}
		emit(next, "lapsing is switched on")
	}
}
