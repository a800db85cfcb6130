package doormodel

type machine struct {
	hasStarted bool
	// stateLimit is that of the node's state, and queuedLimit the longest of the states that it can still get.
	stateLimit, queuedLimit ticks
	leaseAge                ticks
	// brakingTime was declared when it got its lease.
	brakingTime            ticks
	hasClosure, hasRefused bool
	remainingMotion        ticks
}

type permitState struct {
	ledger   permitLedger
	machines [2]machine
	// immobilized is the machine that the operator has last seen to stand still.
	immobilized machineIndex
	// isOccupied is set by a clear answer. It ends only if an operator's change, or a start, ends the clearance.
	isOccupied bool
	used       permitCounts
}

func (c *permitConfiguration) newInitialState() permitState {
	limits := stopLimits{shortStaleness, brakingTime}
	if c.startsLong {
		limits = stopLimits{longStaleness, longBrakingTime}
	}
	s := permitState{
		ledger:      permitLedger{waiting: noMachine, declared: limits, stateLimit: limits.maxStaleness, revocationAge: maxPermitAge},
		machines:    [2]machine{{hasStarted: true, stateLimit: limits.maxStaleness, leaseAge: maxPermitAge}, {leaseAge: maxPermitAge}},
		immobilized: noMachine,
	}
	if !c.isUnregistered {
		s.ledger.registeredBraking = limits.brakingTime
	}
	c.updatePermit(&s.ledger)
	return s
}

// hasCollision reports whether a machine without the closure can move in or into the occupied zone.
func (c *permitConfiguration) hasCollision(s *permitState) bool {
	for index, m := range s.machines {
		isKnownToRun := s.ledger.isDuplicate || s.ledger.holder == machineIndex(index)
		movesWithoutPermit := c.isInside && isKnownToRun && s.immobilized != machineIndex(index)
		if s.isOccupied && !m.hasClosure && (m.remainingMotion > 0 || movesWithoutPermit) {
			return true
		}
	}
	return false
}

func (c *permitConfiguration) expandState(s *permitState, emitState func(permitState, string)) {
	emit := func(next permitState, description string) {
		c.updatePermit(&next.ledger)
		emitState(next, description)
	}
	// A door that watches learns of these changes with their commit.
	emitWatched := func(next permitState, description string) {
		c.updatePermit(&next.ledger)
		next.isOccupied = next.isOccupied && c.isClear(&next.ledger)
		emitState(next, description)
	}
	emit(s.advanceTick(), "tick")
	if next := *s; !s.ledger.isClosed {
		next.ledger.isClosed, next.ledger.remainingUnaware = true, s.ledger.remainingAll
		emit(next, "the closure commits")
	}
	if next := *s; c.isClear(&s.ledger) {
		next.isOccupied = true
		emit(next, "the zone is clear")
	}
	c.expandStatements(s, emitWatched)
	c.expandSettings(s, emitWatched)
	c.expandLock(s, emitWatched)
	for index, m := range s.machines {
		if m.hasStarted {
			c.expandMachine(s, machineIndex(index), emit)
		}
	}
}

func (s permitState) advanceTick() permitState {
	l := &s.ledger
	ages := []*ticks{&l.revocationAge, &s.machines[0].leaseAge, &s.machines[1].leaseAge}
	if l.isClosed {
		ages = append(ages, &l.closureAge)
	}
	for _, age := range ages {
		*age = min(*age+1, maxPermitAge)
	}
	for _, remaining := range []*ticks{&l.remainingAll, &l.remainingUnaware, &l.remainingFormer, &s.machines[0].remainingMotion, &s.machines[1].remainingMotion} {
		*remaining -= min(*remaining, 1)
	}
	return s
}

func (c *permitConfiguration) expandStatements(s *permitState, emit func(permitState, string)) {
	l := &s.ledger
	if next := *s; l.isParked || s.used.parks < c.limits.parks {
		if next.ledger.isParked = !l.isParked; !l.isParked {
			next.used.parks++
		}
		emit(next, "the robot is parked or unparked")
	}
	for index, m := range s.machines {
		// The operator means the holder, if there is one.
		isMeant := m.hasStarted && (l.holder == noMachine || l.holder == machineIndex(index))
		if next := *s; isMeant && s.used.immobilizations < c.limits.immobilizations {
			next.used.immobilizations++
			next.immobilized, next.ledger.isImmobilized, next.ledger.hasDeadlinePassed = machineIndex(index), true, false
			emit(next, "a machine is immobilized")
		}
	}
	if next := *s; l.isImmobilized {
		next.ledger.hasDeadlinePassed, next.immobilized = true, noMachine
		emit(next, "the immobilization's deadline passes")
		next.ledger.isImmobilized, next.ledger.hasDeadlinePassed = false, false
		emit(next, "the end of the immobilization commits")
	}
	if next := *s; s.used.removals < c.limits.removals {
		next.used.removals++
		next.ledger.isRemoved = true
		emit(next, "the robot is removed")
	}
	if next := *s; l.isRemoved {
		next.ledger.isOffSite = true
		emit(next, "the robot is declared off site")
	}
}

func (c *permitConfiguration) expandSettings(s *permitState, emit func(permitState, string)) {
	l := &s.ledger
	if next := *s; s.used.stalenessChanges < c.limits.stalenessChanges {
		next.used.stalenessChanges++
		next.ledger.declared.maxStaleness = shortStaleness + longStaleness - l.declared.maxStaleness
		emit(next, "the class changes max_staleness")
	}
	if next := *s; s.used.brakingChanges < c.limits.brakingChanges {
		next.used.brakingChanges++
		next.ledger.declared.brakingTime = brakingTime + longBrakingTime - l.declared.brakingTime
		emit(next, "the class changes braking_time")
	}
	if next := *s; l.registeredBraking != 0 && l.declared.maxStaleness > l.stateLimit && c.admitsLongerLimit(l) {
		next.ledger.stateLimit = l.declared.maxStaleness
		// A state goes to the member, and so to each of its machines.
		next.machines[0].queuedLimit, next.machines[1].queuedLimit = l.declared.maxStaleness, l.declared.maxStaleness
		emit(next, "the longer limit is published")
	}
}

func (c *permitConfiguration) expandLock(s *permitState, emit func(permitState, string)) {
	l := &s.ledger
	changeLock := func(holder, waiting machineIndex, isDuplicate bool) permitState {
		next := *s
		next.ledger.holder, next.ledger.waiting, next.ledger.isDuplicate, next.ledger.isConfirmed = holder, waiting, isDuplicate, false
		if c.mutant != immobilizationOutlastsHolder {
			next.ledger.isImmobilized, next.ledger.hasDeadlinePassed = false, false
		}
		return next
	}
	if s.used.starts < c.limits.starts {
		next := changeLock(noMachine, 1, false)
		next.used.starts++
		next.machines[1].hasStarted, next.machines[1].queuedLimit = true, 0
		next.ledger.stateLimit, next.ledger.registeredBraking = min(l.stateLimit, l.declared.maxStaleness), l.declared.brakingTime
		emit(next, "the second machine registers")
	}
	if l.waiting != noMachine {
		next := changeLock(l.waiting, noMachine, false)
		next.ledger.remainingFormer = l.remainingAll
		emit(next, "the waiting start gets the key")
	}
	if s.machines[1].hasStarted && !l.isDuplicate {
		emit(changeLock(noMachine, noMachine, true), "the duplicate is detected")
	}
	for index := range machineIndex(len(s.machines)) {
		if l.isDuplicate {
			emit(changeLock(noMachine, index, false), "the operator confirms a start")
		}
	}
}

func (c *permitConfiguration) expandMachine(s *permitState, index machineIndex, emit func(permitState, string)) {
	l, m := &s.ledger, s.machines[index]
	emitChange := func(changed machine, description string) {
		next := *s
		next.machines[index] = c.askNode(changed)
		emit(next, description)
	}
	if changed := m; m.queuedLimit != 0 {
		changed.stateLimit, changed.queuedLimit = m.queuedLimit, 0
		emitChange(changed, "a machine gets the state with the longer limit")
	}
	if changed := m; l.isClosed && !m.hasClosure && !m.hasRefused {
		changed.hasClosure = true
		emitChange(changed, "a machine gets the closure")
		if changed.hasClosure, changed.hasRefused = false, true; c.mayRefuse {
			emitChange(changed, "a machine refuses the closure")
		}
	}
	if next := *s; l.holder == index && (m.hasClosure || m.hasRefused) {
		next.ledger.isConfirmed, next.ledger.knowsRefusal = m.hasClosure, m.hasRefused
		emit(next, "the holder's receipt commits")
	}
	// A lease that arrives late allows no more than one that has arrived at once.
	isResolved := !l.isClosed || m.hasClosure || m.hasRefused && (l.closureAge >= overdueAge || c.mutant == relayIgnoresRefusal)
	if changed := m; l.holder == index && isResolved && c.givesLease(*l) {
		changed.leaseAge, changed.stateLimit, changed.queuedLimit, changed.brakingTime = 0, l.stateLimit, 0, l.declared.brakingTime
		emitChange(changed, "the holder gets a lease")
	}
}

// askNode gives the application the longest permit that its connector grants.
func (c *permitConfiguration) askNode(m machine) machine {
	if m.leaseAge < m.stateLimit {
		validity := m.stateLimit - m.leaseAge
		if c.hasReleasedBridge || c.hasBridge && c.mutant == statusOutlastsLimit {
			validity += statusValidity
		}
		m.remainingMotion = max(m.remainingMotion, validity+m.brakingTime)
	}
	return m
}
