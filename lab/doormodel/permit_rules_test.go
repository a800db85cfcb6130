package doormodel

// The second model has the ledger's bound on permits, and what changes or revokes them. Its closure is a message of its
// own, so a zone state with another limit does not carry it.

// permitMutant removes or weakens one rule of the second model.
type permitMutant uint8

const (
	noPermitMutant permitMutant = iota
	immobilizationCountsAtOnce
	immobilizedRobotGetsLease
	deadlineReturnsLease
	immobilizationExcusesDuplicate
	immobilizationOutlastsHolder
	offSiteCountsAtOnce
	removedRobotGetsLease
	confirmationIgnoresFormerStart

	longerLimitReachesRevokedRobot
	longerLimitRevivesFormerLease
	longerLimitIsNotCounted
	shorterLimitAppliesAtOnce
	restartForgetsFormerLimit

	refusingRobotGetsLease
	overduePayloadKeepsLease
	relayIgnoresRefusal

	statusOutlastsLimit
	releasedBridgeAddsNoWait
)

const (
	longBrakingTime ticks = 2
	// statusValidity is what a released bridge adds to a permit.
	statusValidity ticks = 1
	// The ledger revokes the lease for a payload at overdueAge at the latest, and relays honor a refusal from then on.
	overdueAge   = shortStaleness + 1
	maxPermitAge = longStaleness + longBrakingTime + statusValidity
)

// permitCounts has the numbers of the steps that a permitConfiguration limits.
type permitCounts struct {
	parks, immobilizations, removals, starts, stalenessChanges, brakingChanges uint8
}

type permitConfiguration struct {
	limits permitCounts
	// isInside makes a robot without a stop guarantee that is in the zone. Each machine that the ledger knows to run
	// then moves even without a permit, unless it has the closure or the operator has immobilized that very machine.
	isInside bool
	// startsLong makes longStaleness and longBrakingTime the initial limits.
	startsLong bool
	// isUnregistered makes a first start that has registered no guarantee, and so is sent no longer limit.
	isUnregistered bool
	mayRefuse      bool
	// hasBridge lets the application read a status, and hasReleasedBridge one that outlasts the limit.
	hasBridge, hasReleasedBridge bool
	mutant                       permitMutant
}

type stopLimits struct{ maxStaleness, brakingTime ticks }

func (l stopLimits) getStopTime() ticks { return l.maxStaleness + l.brakingTime }

// machineIndex selects one of the two machines with the robot's key. A restart is a start of the other one.
type machineIndex int8

const noMachine machineIndex = -1

type permitLedger struct {
	holder machineIndex
	// waiting is the start that gets the key next.
	waiting                                     machineIndex
	isDuplicate, isParked, isRemoved, isOffSite bool
	// isImmobilized lasts until a command ends it, which may be after its deadline.
	isImmobilized, hasDeadlinePassed    bool
	isClosed, isConfirmed, knowsRefusal bool
	closureAge                          ticks

	declared stopLimits
	// registeredBraking is the longest braking_time since the latest start, or 0 if that has registered no guarantee.
	registeredBraking ticks
	// stateLimit is the max_staleness of the latest state.
	stateLimit ticks

	isIssued, isIssuedAfterClosure bool
	// counted has the limits of the leases since the issue.
	counted       stopLimits
	revocationAge ticks
	// These count down until the ended periods allow no motion: all of them, their leases without the closure, and those of former starts.
	remainingAll, remainingUnaware, remainingFormer ticks
}

func (c *permitConfiguration) lacksClosure(l *permitLedger) bool {
	isOverdue := l.closureAge >= overdueAge && c.mutant != overduePayloadKeepsLease
	return c.mayRefuse && l.isClosed && !l.isConfirmed && (l.knowsRefusal || isOverdue) && c.mutant != refusingRobotGetsLease
}

func (c *permitConfiguration) allowsLease(l *permitLedger) bool {
	return l.holder != noMachine && !l.isParked && !l.isRemoved && !l.isImmobilized && !c.lacksClosure(l)
}

// givesLease is the relay's decision, which a mutant separates from the permit that the ledger counts.
func (c *permitConfiguration) givesLease(l permitLedger) bool {
	l.isRemoved = l.isRemoved && c.mutant != removedRobotGetsLease
	l.isImmobilized = l.isImmobilized && c.mutant != immobilizedRobotGetsLease && (c.mutant != deadlineReturnsLease || !l.hasDeadlinePassed)
	return c.allowsLease(&l)
}

// updatePermit ends each step.
func (c *permitConfiguration) updatePermit(l *permitLedger) {
	if l.registeredBraking != 0 {
		l.registeredBraking = max(l.registeredBraking, l.declared.brakingTime)
	}
	limits := stopLimits{max(l.stateLimit, l.declared.maxStaleness), max(l.registeredBraking, l.declared.brakingTime)}
	if c.mutant == longerLimitIsNotCounted {
		limits.maxStaleness = shortStaleness
	}
	if c.hasReleasedBridge && c.mutant != releasedBridgeAddsNoWait {
		limits.maxStaleness += statusValidity
	}
	merged := stopLimits{max(limits.maxStaleness, l.counted.maxStaleness), max(limits.brakingTime, l.counted.brakingTime)}
	switch isAllowed := c.allowsLease(l); {
	case !l.isIssued:
		l.isIssued, l.isIssuedAfterClosure = isAllowed, isAllowed && l.isClosed
	case !isAllowed && c.mutant == restartForgetsFormerLimit:
		l.endPeriod(limits)
		l.isIssued, l.revocationAge = false, 0
	case !isAllowed:
		l.endPeriod(l.counted)
		l.isIssued, l.revocationAge = false, 0
	case merged != limits && c.mutant != shorterLimitAppliesAtOnce:
		l.endPeriod(merged)
	}
	l.counted = limits
}

func (l *permitLedger) endPeriod(limits stopLimits) {
	stopTime := limits.getStopTime()
	l.remainingAll = max(l.remainingAll, stopTime)
	if l.isClosed && !l.isIssuedAfterClosure {
		l.remainingUnaware = max(l.remainingUnaware, stopTime-min(stopTime, l.closureAge))
	}
}

// hasMotionEnded reports whether no lease without the closure can allow motion.
func (l *permitLedger) hasMotionEnded() bool {
	return l.remainingUnaware == 0 && (!l.isIssued || l.isIssuedAfterClosure || l.closureAge >= l.counted.getStopTime())
}

func (c *permitConfiguration) admitsLongerLimit(l *permitLedger) bool {
	if !l.isIssued {
		return c.mutant == longerLimitReachesRevokedRobot
	}
	return l.revocationAge >= l.declared.maxStaleness || c.mutant == longerLimitRevivesFormerLease
}

// isClear is the ledger's answer. It reads nothing but the ledger.
func (c *permitConfiguration) isClear(l *permitLedger) bool {
	isImmobilized := l.isImmobilized && !l.hasDeadlinePassed && (!l.isDuplicate || c.mutant == immobilizationExcusesDuplicate)
	switch {
	case !l.isClosed:
		return false
	case l.isOffSite:
		return l.hasMotionEnded() || c.mutant == offSiteCountsAtOnce
	case l.isParked && l.remainingAll == 0, isImmobilized && (l.hasMotionEnded() || c.mutant == immobilizationCountsAtOnce):
		return true
	case l.isRemoved || l.isDuplicate || l.knowsRefusal:
		return false
	case l.isConfirmed && (l.remainingFormer == 0 || c.mutant == confirmationIgnoresFormerStart):
		return true
	default:
		return l.hasMotionEnded() && (l.isConfirmed || !c.isInside)
	}
}
