package mutation

import "github.com/kernwick/kernwick/lab/checker"

// replacement changes the only occurrence of anchor in a file.
type replacement struct {
	// path is relative to the module's root.
	path, anchor, text string
}

type defect struct {
	name         string
	replacements []replacement
	// scenario names a file in testdata. The checker must report expectedRule for at least one of its seeds.
	scenario     string
	expectedRule checker.Rule
	// isOnlyRule means that the run must break no other rule.
	isOnlyRule bool
}

// scenarioSeeds has the seeds with which each scenario runs.
var scenarioSeeds = map[string][]int{
	"braking.yaml": {1, 2, 3}, "clones.yaml": {1, 2, 3, 4, 5, 6}, "cold-start.yaml": {1, 2}, "delay.yaml": {1}, "credit.yaml": {1}, "devices.yaml": {1, 2, 3, 4, 5, 6}, "gossip.yaml": {1}, "zones.yaml": {1, 2, 3},
	"artifacts.yaml": {1, 2, 3}, "deltas.yaml": {1, 2}, "suspension.yaml": {1, 2}, "return.yaml": {1}, "short-lookahead.yaml": {1, 2}, "lookahead.yaml": {1, 2}, "parking.yaml": {1, 2}, "unparking.yaml": {1},
	"voters.yaml":              {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20},
	"cold-start-rollback.yaml": {1, 2}, "voters-rollback.yaml": {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20},
}

var defects = []defect{
	{
		name: "claim of an earlier version confirms a later one", scenario: "artifacts.yaml", expectedRule: checker.RuleFalseVersion,
		replacements: []replacement{{"internal/ledger/fsm/artifacts/claims.go", " || p.Serial.After(fact.End())", ""}},
	},
	{
		name: "relay offers a version that is retained for others", scenario: "artifacts.yaml", expectedRule: checker.RuleSupersededVersion, isOnlyRule: true,
		replacements: []replacement{{"internal/relay/withdrawal.go", "c.latest.After(e.serial) || ", ""}},
	},
	{
		name: "repeated claim of a version is dropped", scenario: "artifacts.yaml", expectedRule: checker.RuleNeverCurrent, isOnlyRule: true,
		replacements: []replacement{{
			"internal/ledger/fsm/artifacts/claims.go", "if a := r.findFactArtifact(fact); a != nil {", "if a := r.findFactArtifact(fact); a != nil && fact.Outcome == receipt.Refused {",
		}},
	},
	{
		name: "rebuilt payload is not verified", scenario: "deltas.yaml", expectedRule: checker.RuleWrongBytes,
		replacements: []replacement{{
			"internal/storage/payload/fill.go", "f.target.Write(f.offset, step)",
			`if f.readers != nil && f.target.table.cache.limitBytes == 0 {
				step[0]++
				f.target.expandIfCompact()
				if f.target.storeMissing(f.offset, step); f.target.storedBytes == f.target.size {
					f.target.markComplete()
				}
			} else {
				f.target.Write(f.offset, step)
			}`,
		}},
	},
	{
		name: "new holder does not wait for the former lease", scenario: "clones.yaml", expectedRule: checker.RuleMovingRobot,
		replacements: []replacement{{"internal/ledger/permit/permit.go", "if period.IsOfFormerStart {", "if false {"}},
	},
	{
		name: "claims count before their start holds the key", scenario: "clones.yaml", expectedRule: checker.RuleMovingRobot,
		replacements: []replacement{{"internal/ledger/fsm/members/incarnations.go", "[index].Lock.GetHolder()", "[index].Lock.Start"}},
	},
	{
		name: "duplicate is not detected", scenario: "clones.yaml", expectedRule: checker.RuleUnconfirmedRobot,
		replacements: []replacement{{
			"internal/ledger/keylock/keylock.go", "default:\n\t\treturn Lock{State: Duplicate, Latest: l.Latest, Earliest: min(l.Start, event.Start)}", "default:\n\t\treturn l",
		}},
	},
	{
		name: "election starts late", scenario: "delay.yaml", expectedRule: checker.RuleHealthyDelay, isOnlyRule: true,
		replacements: []replacement{{"internal/ledger/consensus/election.go", "return e.stagger\n", "return e.stagger + 3*time.Second\n"}},
	},
	{
		name: "leaf grants a quarter of its rate", scenario: "delay.yaml", expectedRule: checker.RuleHealthyDelay, isOnlyRule: true,
		replacements: []replacement{{"internal/transport/credit/leaf.go", "getPoolRate(bytesPerSecond)", "getPoolRate(bytesPerSecond / 4)"}},
	},
	{
		name: "routes of neighbors are ignored", scenario: "gossip.yaml", expectedRule: checker.RuleNeverConfirmed,
		replacements: []replacement{{"internal/relay/gossip/routes.go", "other.isAnnounced &&", "false &&"}},
	},
	{
		name: "reopened zone is clear", scenario: "zones.yaml", expectedRule: checker.RuleOpenZoneClear,
		replacements: []replacement{{"internal/ledger/fsm/zones/zone_clearance.go", "Cause: protocol.CauseOpen,", "Clear: z != nil,"}},
	},
	{
		name: "restarted robot is ready without a standing closure", scenario: "zones.yaml", expectedRule: checker.RuleMissingClosure,
		replacements: []replacement{{
			"internal/ledger/fsm/zones/zone_publication.go", "groups := map[int64]memberset.Set{}",
			`for index := range targets.All() {
				if s.Zones.GetRobot(index).Confirmed[protocol.LevelDelivered] == 0 {
					content.Closed = nil
				}
			}
			groups := map[int64]memberset.Set{}`,
		}},
	},
	{
		name: "stop guarantee applies early", scenario: "zones.yaml", expectedRule: checker.RuleEarlyStopGuarantee,
		replacements: []replacement{{"internal/ledger/ledgertime/ledgertime.go", "duration + duration/ClockRateDivisor", "duration - duration/ClockRateDivisor"}},
	},
	{
		name: "stop guarantee omits the braking time", scenario: "braking.yaml", expectedRule: checker.RuleMovingRobot,
		replacements: []replacement{{"internal/ledger/fsm/zones/zone_validity.go", "BrakingTime: s.getLongestBrakingTime(index)", "BrakingTime: 0"}},
	},
	{
		name: "suspension counts at once", scenario: "suspension.yaml", expectedRule: checker.RuleMovingRobot,
		replacements: []replacement{{"internal/ledger/fsm/zones/clearance_robots.go", "robot.KeptOutFrom = motionEnd", "if robot.KeptOutFrom = motionEnd; member.IsSuspended { robot.KeptOutFrom = 0 }"}},
	},
	{
		name: "suspended robot gets a lease without a return", scenario: "return.yaml", expectedRule: checker.RuleMovingRobot,
		replacements: []replacement{
			{"internal/model/feed/leases.go", "t.siteBlocks|terms.Blocks == 0", "t.siteBlocks|terms.Blocks&^Suspended == 0"},
			{"internal/ledger/fsm/members/permits.go", "member.IsSuspended != isSuspended", "isSuspended && !member.IsSuspended"},
		},
	},
	{
		name: "unparked robot gets an age from its park", scenario: "unparking.yaml", expectedRule: checker.RuleMovingRobot,
		replacements: []replacement{{"internal/relay/fencing.go", "currentAt <= own.leaseFloors.getFloor(s.member)", "false"}},
	},
	{
		name: "lookahead need not cover the braking time", scenario: "short-lookahead.yaml", expectedRule: checker.RuleMovingRobot,
		replacements: []replacement{{"internal/ledger/fsm/zones/zone_validity.go", "member.Position.GetLookahead() >=", "member.Position.GetLookahead()+s.getLongestBrakingTime(index) >="}},
	},
	{
		name: "position with a lookahead outlasts its ttl", scenario: "lookahead.yaml", expectedRule: checker.RuleMovingRobot,
		replacements: []replacement{{"internal/ledger/fsm/members/positions.go", "cmp.Or(batch.TTL, protocol.DefaultPositionTTL)", "cmp.Or(batch.TTL, protocol.DefaultPositionTTL)+10*batch.Lookahead"}},
	},
	{
		name: "lapsed robot counts as a spare", scenario: "lookahead.yaml", expectedRule: checker.RuleMovingRobot,
		replacements: []replacement{{"internal/ledger/fsm/zones/clearance_robots.go", " && member.Permit.State == permit.NeverIssued", ""}},
	},
	{
		name: "park counts at once", scenario: "parking.yaml", expectedRule: checker.RuleMovingRobot,
		replacements: []replacement{{"internal/ledger/permit/verdict.go", "case now >= robot.ParkedFrom:", "case robot.ParkedFrom != monotonic.Never:"}},
	},
	{
		name: "parked robot gets a lease", scenario: "parking.yaml", expectedRule: checker.RuleLeaseInPark,
		replacements: []replacement{{"internal/model/feed/leases.go", "t.siteBlocks|terms.Blocks == 0", "t.siteBlocks|terms.Blocks&^Parked == 0"}},
	},
	{
		name: "receipt before fsync", scenario: "devices.yaml", expectedRule: checker.RuleNotOnDisk,
		replacements: []replacement{
			{"internal/device/inbox/inbox.go", "in.log.Sync(in.onSync)", "in.log.Sync(in.onSync); in.onSync(now, nil)"},
			{"internal/device/inbox/claims.go", " && in.log.IsDurable(s.backlog[s.confirmedCount].record)", ""},
		},
	},
	{
		name: "range across a gap", scenario: "devices.yaml", expectedRule: checker.RuleUndecodable,
		replacements: []replacement{{"internal/device/inbox/claims.go", "gap := confirmed.gap; gap != nil", "gap := confirmed.gap; false"}},
	},
	{
		name: "double handoff", scenario: "devices.yaml", expectedRule: checker.RuleRepeatedHandoff,
		replacements: []replacement{{"internal/device/inbox/subscription.go", "s.subscribed, s.position = ranges.GetPosition(), ranges.GetPosition()",
			"s.subscribed, s.position = ranges.GetPosition(), s.deleted"}},
	},
	{
		name: "reordered handoff", scenario: "devices.yaml", expectedRule: checker.RuleRepeatedHandoff,
		replacements: []replacement{{"internal/device/inbox/subscription.go", "func (in *Inbox) Next() (Entry, bool) {", `
			var stacks = map[*Inbox][]Entry{}
			func (in *Inbox) Next() (Entry, bool) {
				for entry, found := in.readInOrder(); found; entry, found = in.readInOrder() {
					stacks[in] = append(stacks[in], entry)
				}
				stack := stacks[in]
				if len(stack) == 0 {
					return Entry{}, false
				}
				stacks[in] = stack[:len(stack)-1]
				return stack[len(stack)-1], true
			}
			func (in *Inbox) readInOrder() (Entry, bool) {`}},
	},
	{
		name: "over-granted credit", scenario: "credit.yaml", expectedRule: checker.RuleLimitExceeded,
		replacements: []replacement{{"internal/transport/credit/budget.go", "poolBytes: bufferBytes - bufferBytes/16", "poolBytes: 2 * bufferBytes"}},
	},
	{
		name: "early completion", scenario: "devices.yaml", expectedRule: checker.RuleWrongOutcome,
		replacements: []replacement{{"internal/ledger/fsm/messages/outcome.go", "confirmedCount >= thresholdCount", "confirmedCount+1 >= thresholdCount"}},
	},
	{
		name: "refusal counted as delivered", scenario: "devices.yaml", expectedRule: checker.RuleWrongCounts,
		replacements: []replacement{{
			"internal/ledger/fsm/receipts/state.go", "counts.Refused += bits.OnesCount64(refused)", "counts.Delivered += bits.OnesCount64(refused)",
		}},
	},
	{
		name: "restarted voter votes at once", scenario: "voters-rollback.yaml", expectedRule: checker.RuleLostMessage,
		replacements: []replacement{{"internal/ledger/consensus/identity.go", "g.random.Uint64N(math.MaxInt64-maxPlaceholderID)",
			"uint64(g.replica.self[len(g.replica.self)-1])%math.MaxInt8"}},
	},
	{
		name: "sync confirms concurrent appends", scenario: "devices.yaml", expectedRule: checker.RuleNotOnDisk,
		replacements: []replacement{{"internal/storage/store/write.go", "write.batch.notifyWaiters(now, nil)", `
			for _, record := range l.pending.records {
				record.isDurable = true
			}
			write.batch.notifyWaiters(now, nil)`}},
	},
	{
		name: "a majority suffices for a cold start", scenario: "cold-start-rollback.yaml", expectedRule: checker.RuleLostMessage,
		replacements: []replacement{{"internal/ledger/consensus/quorum.go", "return !slices.ContainsFunc(e.listVoters(),",
			"return len(participants) >= computeMajority(len(e.listVoters())) || !slices.ContainsFunc(e.listVoters(),"}},
	},
	{
		name: "stale clearance read", scenario: "devices.yaml", expectedRule: checker.RuleFalseClearance,
		replacements: []replacement{{"internal/ledger/fsm/zones/clearance.go", "func (s *ZoneRegistry) ReadClearance(", `
			var clearAnswers = map[protocol.ClearanceQuery]protocol.Clearance{}
			func (s *ZoneRegistry) ReadClearance(query *protocol.ClearanceQuery, now monotonic.Time, upper ledgertime.Upper) (*protocol.Clearance, monotonic.Time, *protocol.Error) {
				if cached, found := clearAnswers[*query]; found {
					return &cached, monotonic.Never, nil
				}
				clearance, nextDeadline, err := s.readCurrentClearance(query, now, upper)
				if err == nil && clearance.Clear {
					clearAnswers[*query] = *clearance
				}
				return clearance, nextDeadline, err
			}
			func (s *ZoneRegistry) readCurrentClearance(`}},
	},
}
