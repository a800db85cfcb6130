package historymodel

// exclusion is what becomes of the gateways that a recovery omits.
type exclusion uint8

const (
	// excludedAreWiped is the documented assumption: they are off, and never start with their disks.
	excludedAreWiped exclusion = iota
	// excludedMayRestart means that they are off, and may start later with their disks.
	excludedMayRestart
	excludedKeepRunning
)

// mutant removes one rule of the protocol.
type mutant uint8

const (
	noMutant mutant = iota
	emptyDiskCounts
	emptyDisksStart
	coldStartUsesCharterVoters
	changeNeedsOnlyNewVoters
	recoveryServesAtOnce
	evidenceIsIgnored
	feedAcceptsLowerHistory
	resumeSkipsWait
	resumeWaitsOnlyForExclusions
	recoveryForgetsWait
	resumeSkipsMarker
)

// configuration bounds the faults of a search.
type configuration struct {
	exclusion                                                                 exclusion
	recoveryCount, wipeCount, rollbackCount, robotWipeCount, voterChangeCount uint8
	// voterSets are the possible results of a change of voters.
	voterSets []gatewaySet
	// survivorSets are the possible voters of a recovery. If it is nil, any set is.
	survivorSets []gatewaySet
	// allowsAbsentRobot lets the operator resume without the robot's receipt of the marker.
	allowsAbsentRobot bool
	// hasOutdatedCounter makes a recovery take its number from the survivors alone.
	hasOutdatedCounter bool
	mutant             mutant
}

// emitter receives a successor, and the description of its step as a format with operands.
type emitter func(next state, format string, operands ...uint8)

func (c *configuration) expandState(s *state, emit emitter) {
	c.expandFaults(s, emit)
	if s.runCount < maxRunCount {
		c.expandColdStarts(s, emit)
		c.expandRecoveries(s, emit)
	}
	for runIndex := uint8(1); runIndex <= s.runCount; runIndex++ {
		if s.hasQuorum(runIndex) && s.runs[runIndex].phase != halted {
			c.expandMembership(s, runIndex, emit)
			c.expandService(s, runIndex, emit)
		}
	}
}

func (c *configuration) expandFaults(s *state, emit emitter) {
	for gateway := range uint8(gatewayCount) {
		stopped := *s
		stopped.admittedRuns[gateway] = 0
		emit(stopped, "gateway %d stops", gateway)
		if next := stopped; s.wipeCount < c.wipeCount && s.disks[gateway].history != 0 {
			next.disks[gateway], next.wipeCount = ledger{}, s.wipeCount+1
			emit(next, "gateway %d is wiped", gateway)
		}
		if next := stopped; s.rollbackCount < c.rollbackCount && genesis.voters.contains(int(gateway)) && s.disks[gateway] != genesis {
			next.disks[gateway], next.rollbackCount = genesis, s.rollbackCount+1
			emit(next, "gateway %d is rolled back", gateway)
		}
	}
	if next := *s; s.robotWipeCount < c.robotWipeCount {
		next.robot, next.hasLease, next.robotWipeCount = ledger{}, false, s.robotWipeCount+1
		emit(next, "the robot is wiped")
	}
}

// expandColdStarts continues a log whose voters all have a log of its history, none of which is ahead of it.
func (c *configuration) expandColdStarts(s *state, emit emitter) {
	for gateway, candidate := range s.disks {
		if c.mutant == emptyDisksStart && gateway == 0 && s.disks == [gatewayCount]ledger{} {
			next := *s
			next.beginRun(genesis, genesis.voters)
			emit(next, "empty disks start run %d", next.runCount)
		}
		if candidate.history == 0 {
			continue
		}
		voters := candidate.voters
		if c.mutant == coldStartUsesCharterVoters {
			voters = s.charterVoters[candidate.history]
		}
		best, holders := s.findBestLog(candidate.history, voters)
		hasEnoughLogs := holders == voters || c.mutant == emptyDiskCounts && holders.isMajorityOf(voters)
		if next := *s; best == candidate && hasEnoughLogs {
			best.voters = voters
			next.beginRun(best, voters)
			emit(next, "cold start of history %d on %04b as run %d", best.history, uint8(voters), next.runCount)
		}
	}
}

func (c *configuration) expandRecoveries(s *state, emit emitter) {
	if s.historyCount > c.recoveryCount {
		return
	}
	survivorSets := c.survivorSets
	for set := gatewaySet(1); c.survivorSets == nil && set <= allGateways; set++ {
		survivorSets = append(survivorSets, set)
	}
	for _, survivors := range survivorSets {
		// The operator chooses among the histories that answer. Source 0 is a recovery from nothing.
		for source := range s.historyCount + 1 {
			if _, holders := s.findBestLog(source, survivors); holders != 0 {
				next := c.recoverLedger(*s, survivors, source)
				emit(next, "recover history %d on %04b as history %d, number %d, run %d",
					source, uint8(survivors), next.historyCount, next.numbers[next.historyCount], next.runCount)
			}
		}
	}
}

func (c *configuration) recoverLedger(s state, survivors gatewaySet, source uint8) state {
	continued, holders := s.findBestLog(source, survivors)
	formerVoters := continued.voters
	if source == 0 {
		formerVoters = genesis.voters // They are from the fleet file.
	}
	hasExclusions := formerVoters&^survivors != 0
	isComplete := !hasExclusions && source != 0 && holders.isMajorityOf(formerVoters)
	if c.mutant == resumeWaitsOnlyForExclusions {
		isComplete = !hasExclusions
	}
	if isComplete && s.committedEntries[max(source, 1)]&^continued.entries != 0 {
		s.hasFalseCompleteness = true
	}
	s.historyCount++
	history := s.historyCount
	s.charterVoters[history] = survivors
	// The voters that an unfinished hold has excluded may still run.
	inheritsWait := continued.needsWait || continued.phase == halted
	continued.needsWait = !isComplete || inheritsWait && c.mutant != recoveryForgetsWait
	for gateway, disk := range s.disks {
		switch {
		case survivors.contains(gateway):
			s.numbers[history] = max(s.numbers[history], s.numbers[disk.history]+1)
		case c.exclusion == excludedAreWiped:
			s.disks[gateway], s.admittedRuns[gateway] = ledger{}, 0
		case c.exclusion == excludedMayRestart:
			s.admittedRuns[gateway] = 0
		}
	}
	if !c.hasOutdatedCounter {
		s.numbers[history] = history
	}
	continued.history, continued.voters, continued.phase = history, survivors, held
	if c.mutant == recoveryServesAtOnce {
		continued.phase = serving
	}
	s.beginRun(continued, survivors)
	return s
}

// commitEntry emits next with its run's ledger on each set of admitted gateways that has a majority of all quorums.
func commitEntry(next state, runIndex uint8, quorums [2]gatewaySet, format string, emit emitter) {
	admitted := next.getAdmitted(runIndex)
	for replicas := gatewaySet(1); replicas <= allGateways; replicas++ {
		if replicas&^admitted == 0 && replicas.isMajorityOf(quorums[0]) && replicas.isMajorityOf(quorums[1]) {
			committed := next
			committed.writeEntry(runIndex, replicas)
			emit(committed, "run %d commits "+format+" on %04b", runIndex, uint8(replicas))
		}
	}
}

func (c *configuration) expandMembership(s *state, runIndex uint8, emit emitter) {
	current := s.runs[runIndex].ledger
	for gateway, disk := range s.disks {
		isContinued := disk.history == current.history || s.numbers[disk.history] < s.numbers[current.history]
		switch next, isVoter := *s, current.voters.contains(gateway); {
		case isVoter && isContinued && s.admittedRuns[gateway] == 0:
			next.disks[gateway], next.admittedRuns[gateway] = current, runIndex
			emit(next, "run %d admits gateway %d", runIndex, uint8(gateway))
		case !isVoter && disk.history == current.history:
			next.disks[gateway], next.admittedRuns[gateway] = ledger{}, 0
			emit(next, "gateway %d learns from run %d that it is no voter, and deletes its log", uint8(gateway), runIndex)
		}
	}
	for _, voters := range c.voterSets {
		if voters == current.voters || s.voterChangeCount == c.voterChangeCount {
			continue
		}
		next := *s
		next.voterChangeCount++
		next.runs[runIndex].voters = voters
		for gateway, disk := range s.disks {
			if (voters &^ current.voters).contains(gateway) && s.numbers[disk.history] <= s.numbers[current.history] {
				next.disks[gateway], next.admittedRuns[gateway] = current, runIndex // It catches up as a learner.
			}
		}
		quorums := [2]gatewaySet{current.voters, voters}
		if c.mutant == changeNeedsOnlyNewVoters {
			quorums[0] = voters
		}
		commitEntry(next, runIndex, quorums, "a change of voters", emit)
	}
}

func (c *configuration) expandService(s *state, runIndex uint8, emit emitter) {
	r := s.runs[runIndex]
	quorums := [2]gatewaySet{r.voters, r.voters}
	if next := *s; !s.hasClosure && !r.isClosed {
		next.hasClosure, next.runs[runIndex].isClosed = true, true
		commitEntry(next, runIndex, quorums, "the closure", emit)
	}
	if next := *s; s.lacksRobotPosition(r.ledger) && c.mutant != evidenceIsIgnored {
		next.runs[runIndex].phase = halted
		commitEntry(next, runIndex, quorums, "a halt", emit)
	} else {
		next.robot, next.hasLease = r.ledger, s.hasLease || r.phase == serving
		next.runs[runIndex].hasMarkerReceipt, next.runs[runIndex].isConfirmed = true, r.isClosed
		emit(next, "run %d serves the robot", runIndex)
	}
	if next := *s; r.isClosed && r.phase == serving {
		next.hasLease, next.runs[runIndex].isTimedOut, next.mustStayClosed = false, true, true
		emit(next, "run %d waits for max_staleness", runIndex)
	}
	feedAccepts := s.feedHistory == r.history || s.numbers[s.feedHistory] < s.numbers[r.history]
	if next := *s; feedAccepts || c.mutant == feedAcceptsLowerHistory {
		next.feedHistory, next.runs[runIndex].hasFeedReport, next.runs[runIndex].hasPositions = r.history, true, true
		emit(next, "the feed reports to run %d", runIndex)
	}
	if r.phase != held || !r.hasFeedReport {
		return
	}
	mustWait := r.needsWait && !r.hasWaited && c.mutant != resumeSkipsWait
	if next := *s; mustWait {
		for i := range next.runs {
			next.runs[i].hasPositions = false
		}
		next.runs[runIndex].hasWaited = true
		emit(next, "run %d waits for the longest ttl", runIndex)
	} else if isMarked := r.hasMarkerReceipt || c.mutant == resumeSkipsMarker; isMarked || c.allowsAbsentRobot {
		// An absent robot is off now, and may start later.
		next.runs[runIndex].phase, next.mustStayClosed, next.hasLease = serving, false, s.hasLease && isMarked
		next.runs[runIndex].needsWait = false
		commitEntry(next, runIndex, quorums, "the resume", emit)
	}
}
