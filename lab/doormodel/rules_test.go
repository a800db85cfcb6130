package doormodel

// mutant removes or weakens one rule.
type mutant uint8

const (
	noMutant mutant = iota
	waitOmitsBrakingTime
	waitOmitsEarlierLimit
	blockCountsFromProposal
	newLeaderTakesBlockForOld
	blockDateNamesNoRecord
	ageOvertakesFeed
	suspendedRobotGetsLease
	returnNeedsNoState
	returnChecksStateOnlyAtProposal
	endedBlockCoversLaterClosure

	parkCountsAtOnce
	parkedRobotGetsLease
	unparkNeedsNoState
	spareGetsLease
	spareNeedsNoState

	lookaheadOmitsBrakingTime
	lookaheadUsesDeclaredLimit
	lookaheadOmitsEarlierLimit
	lookaheadOutlastsDeadline
	lookaheadNeedsNoDeadline
	lookaheadSurvivesNewDeadline
	lookaheadSurvivesLaterReport
	deadlineCountsFromCommit

	lapsedRobotKeepsItsZones
	suspensionReplacesGuarantee
	permitReplacesReceiptOfMessage
)

// returnRule is the way in which a robot whose blocks end is kept from moving on a state from before a closure.
type returnRule uint8

const (
	// ledgerRequiresState ends blocks only in a command at whose application the robot has confirmed the latest state.
	ledgerRequiresState returnRule = iota
	// relayRequiresNewAge ends blocks at any time. A relay passes on only a confirmation that follows that record.
	relayRequiresNewAge
)

// configuration selects the features and bounds the faults of a search.
type configuration struct {
	limits     counts
	returnRule returnRule
	// hasFeed enables position reports, and so lookahead. Without one, the robot is in the zone.
	hasFeed bool
	// delaysReports separates the measurement of a report from its commit, and lets reports be concurrent.
	delaysReports bool
	// datesBlocks enables blockDate.
	datesBlocks bool
	// keepsEndedBlocks enables ledger.endedBlockAge.
	keepsEndedBlocks bool
	// startsLong makes longStaleness the initial limit.
	startsLong bool
	isSpare    bool
	// lacksGuarantee makes a robot that crosses no boundary without a permit, but keeps moving in its zone unless it is parked.
	lacksGuarantee bool
	// ignoresClosure makes the closure a safety message, for a class whose motion only zone state gates.
	ignoresClosure bool
	// hasFastRobot lets the robot cover twice the distance that its feed assumes.
	hasFastRobot bool
	mutant       mutant
}

// hasStopped reports whether a robot that has got no lease for age stands still.
func (c *configuration) hasStopped(l *ledger, age, maxStaleness ticks) bool {
	braking := brakingTime
	if c.mutant == waitOmitsBrakingTime {
		braking = 0
	}
	isEarlierPermitOver := l.earlierStaleness == 0 || l.limitChangeAge >= l.earlierStaleness+braking || c.mutant == waitOmitsEarlierLimit
	return age >= maxStaleness+braking && isEarlierPermitOver
}

func (c *configuration) hasStoppedSinceBlock(l *ledger) bool {
	return l.getHead().blocks != 0 && c.hasStopped(l, max(l.blockAge, l.datedBlockAge), l.registeredStaleness)
}

// isBeyondReach reports whether the position shows that the robot stands still before it can reach the zone.
func (c *configuration) isBeyondReach(l *ledger) bool {
	maxStaleness, braking := max(l.registeredStaleness, l.earlierStaleness), brakingTime
	switch p := l.position; {
	case p.listsZone, p.remaining == 0 && c.mutant != lookaheadOutlastsDeadline, p.remaining == neverLapses && c.mutant != lookaheadNeedsNoDeadline:
		return false
	case c.mutant == lookaheadOmitsBrakingTime:
		braking = 0
	case c.mutant == lookaheadUsesDeclaredLimit:
		maxStaleness = l.declaredStaleness
	case c.mutant == lookaheadOmitsEarlierLimit:
		maxStaleness = l.registeredStaleness
	}
	return l.position.lookahead >= maxStaleness+braking
}

// isClear is the ledger's answer. It reads nothing but the ledger.
func (c *configuration) isClear(l *ledger) bool {
	blocks := l.getHead().blocks
	switch {
	case !l.isClosed:
		return false
	case l.hasConfirmed(l.closureIndex), blocks&parkedAsSpare != 0, blocks&parked != 0 && (c.hasStoppedSinceBlock(l) || c.mutant == parkCountsAtOnce):
		return true
	case c.ignoresClosure && c.mutant != permitReplacesReceiptOfMessage:
		return false
	}
	mayBeInZone := l.position.mayBeInZone()
	if c.mutant == lapsedRobotKeepsItsZones {
		mayBeInZone = l.position.listsZone
	}
	if c.lacksGuarantee && mayBeInZone {
		return c.mutant == suspensionReplacesGuarantee && c.hasStoppedSinceBlock(l)
	}
	return c.hasStopped(l, l.closureAge, l.registeredStaleness) || c.hasStoppedSinceBlock(l) || c.isBeyondReach(l) ||
		l.hasEndedBlock && c.hasStopped(l, l.endedBlockAge, l.registeredStaleness)
}

// permitsLease reports whether a relay with the feed up to head passes on the confirmation to a robot with the state at stateIndex.
func (c *configuration) permitsLease(l *ledger, head uint8, confirmed confirmation, stateIndex uint8) bool {
	if head < confirmed.feedIndex && c.mutant != ageOvertakesFeed {
		return false
	}
	// The robot needs what was committed before the confirmation, and not all that the relay has.
	if stateIndex < l.feed[confirmed.feedIndex].stateIndex && !c.ignoresClosure {
		return false
	}
	blocks := l.feed[head].blocks
	if c.returnRule == relayRequiresNewAge {
		for index := confirmed.feedIndex; index < head; index++ {
			blocks |= l.feed[index].blocks
		}
	}
	return blocks&^ignoredBlocks[c.mutant] == 0
}

var ignoredBlocks = map[mutant]leaseBlocks{suspendedRobotGetsLease: suspended, parkedRobotGetsLease: parked, spareGetsLease: parkedAsSpare}

// setBlocks appends a lease record. age is the time from which the leader counts if the robot had no block.
func (c *configuration) setBlocks(l *ledger, blocks leaseBlocks, age ticks) {
	next := l.getHead()
	if next.blocks == 0 {
		l.blockIndex, l.blockAge = l.head+1, 0
		if c.mutant == blockCountsFromProposal {
			l.blockAge = age
		}
	}
	if blocks == 0 && c.keepsEndedBlocks && !l.hasEndedBlock {
		l.hasEndedBlock, l.endedBlockAge = true, max(l.blockAge, l.datedBlockAge)
	}
	next.blocks = blocks
	l.appendRecord(next)
}

// endPark ends the given kind of park. Under ledgerRequiresState the robot then needs a return, as after a suspension.
func (c *configuration) endPark(l *ledger, kind leaseBlocks, needsNoState mutant) {
	blocks := l.getHead().blocks &^ kind
	if c.returnRule == ledgerRequiresState && c.mutant != needsNoState {
		blocks |= suspended
	}
	c.setBlocks(l, blocks, 0)
}
