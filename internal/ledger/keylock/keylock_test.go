package keylock

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// The model has one robot whose key up to two machines use, a ledger, one relay whose feed may lag, and one closure.
// Time advances in ticks of one second. Its ledger grants at any moment, so safety does not rest on the wait for silence.
const (
	tick          = Time(time.Second)
	leaseTicks    = 2
	maxTickCount  = 4
	maxStartCount = 3
)

type modelMachine struct {
	// start is 0 while the machine is off.
	start      receipt.Incarnation
	hasClosure bool
	leaseEnd   Time
	// requestedAt, unless 0, is the first request of a start that has yet to register.
	requestedAt Time
}

type modelState struct {
	now      Time
	lock     Lock
	machines [2]modelMachine
	// relayHolder is the holder in the relay's feed, which was complete at relayCurrentAt.
	relayHolder    receipt.Incarnation
	relayCurrentAt Time
	// lastPacket is the last one of an ended start, which a relay can hear until lastPacketEnd.
	lastPacket    receipt.Incarnation
	lastPacketEnd Time

	isConfirmed    bool
	formerLeaseEnd Time
	// isLeaseEndDue means that the leader has yet to see the revocation.
	isLeaseEndDue bool
}

// modelRules are the parts of the protocol outside Lock. A mutant omits one.
type modelRules struct {
	machineCount                                 int
	skipsFencing, skipsLeaseWait, countsAnyStart bool
	keepsConfirmation                            bool
	// delaysRegistration separates a start's first request from its registration.
	delaysRegistration bool
}

func (s modelState) applyEvent(rules modelRules, event Event) modelState {
	previous := s.lock
	s.lock = previous.Apply(event, s.now)
	if s.lock.Start != previous.Start && !rules.keepsConfirmation {
		s.isConfirmed = false
	}
	if previous.GetHolder() != 0 && s.lock.GetHolder() != previous.GetHolder() {
		s.isLeaseEndDue = true
	}
	if s.lock.State == Waiting && s.isLeaseEndDue {
		s.formerLeaseEnd, s.isLeaseEndDue = s.now+leaseTicks*tick, false
	}
	return s
}

func (s modelState) listSuccessors(rules modelRules) (next []modelState) {
	if s.now < maxTickCount*tick {
		later := s
		later.now += tick
		next = append(next, later)
	}
	synchronized := s
	synchronized.relayHolder, synchronized.relayCurrentAt = s.lock.GetHolder(), s.now
	next = append(next, synchronized, s.applyEvent(rules, Event{Kind: Grant, Start: s.lock.Start}))
	if s.lastPacket != 0 && s.now <= s.lastPacketEnd {
		next = append(next, s.applyEvent(rules, Event{Kind: Observe, Start: s.lastPacket, HeardAfter: s.now}))
	}
	if rules.machineCount > 1 {
		next = append(next, s.applyEvent(rules, Event{Kind: Evict}))
		for start := range s.lock.Latest + 1 {
			next = append(next, s.applyEvent(rules, Event{Kind: Confirm, Start: start}))
		}
	}
	for index := range rules.machineCount {
		next = append(next, s.listMachineSuccessors(rules, index)...)
	}
	return next
}

func (s modelState) listMachineSuccessors(rules modelRules, index int) (next []modelState) {
	machine := s.machines[index]
	if s.lock.Latest < maxStartCount {
		stopped := s
		if machine.start != 0 {
			stopped.lastPacket, stopped.lastPacketEnd = machine.start, s.now+Time(OverlapTimeout)
		}
		restarted := stopped.applyEvent(rules, Event{Kind: RegisterFirst, Start: s.lock.Latest + 1, RequestedAt: machine.requestedAt})
		restarted.machines[index] = modelMachine{start: restarted.lock.Latest}
		next = append(next, restarted)
		if rules.delaysRegistration {
			stopped.machines[index] = modelMachine{requestedAt: s.now}
			next = append(next, stopped)
		}
	}
	if machine.start == 0 {
		return next
	}
	delivered, leased, claimed := s, s, s
	delivered.machines[index].hasClosure = true
	if machine.start == s.relayHolder || rules.skipsFencing {
		leased.machines[index].leaseEnd = max(machine.leaseEnd, s.relayCurrentAt+leaseTicks*tick)
	}
	claimed.isConfirmed = s.isConfirmed || machine.hasClosure && (machine.start == s.lock.GetHolder() || rules.countsAnyStart)
	return append(next, delivered, leased, claimed, s.applyEvent(rules, Event{Kind: Observe, Start: machine.start, HeardAfter: s.now}))
}

func (s modelState) isClear(rules modelRules) bool {
	return s.isConfirmed && s.lock.State != Duplicate && (s.now >= s.formerLeaseEnd || rules.skipsLeaseWait)
}

// searchModel visits every reachable state until findViolation returns a text.
func searchModel(rules modelRules, findViolation func(modelState) string) (violation string, stateCount int) {
	visited, frontier := map[modelState]bool{{}: true}, []modelState{{}}
	for ; len(frontier) > 0; frontier = frontier[1:] {
		if violation := findViolation(frontier[0]); violation != "" {
			return fmt.Sprintf("%s in %+v", violation, frontier[0]), len(visited)
		}
		for _, next := range frontier[0].listSuccessors(rules) {
			if !visited[next] {
				visited[next], frontier = true, append(frontier, next)
			}
		}
	}
	return "", len(visited)
}

// searchFalseClearance lets a machine without the closure get leases too, as if the closure had only just been committed.
func searchFalseClearance(rules modelRules) (violation string, stateCount int) {
	return searchModel(rules, func(s modelState) string {
		for _, machine := range s.machines {
			if s.isClear(rules) && !machine.hasClosure && s.now < machine.leaseEnd {
				return "a machine without the closure has a lease while the zone is clear"
			}
		}
		return ""
	})
}

func TestClearZoneImpliesThatEachMachineHasTheClosureOrNoLease(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	violation, stateCount := searchFalseClearance(modelRules{machineCount: 2})
	if violation != "" {
		t.Fatal(violation)
	}
	t.Logf("%d states", stateCount)
}

func TestEachRuleOfTheModelIsNeeded(t *testing.T) {
	testtier.SkipUnlessLong(t)
	t.Parallel()
	for name, rules := range map[string]modelRules{
		"relays fence":                    {machineCount: 2, skipsFencing: true},
		"clearance waits for the lease":   {machineCount: 2, skipsLeaseWait: true},
		"only the holder confirms":        {machineCount: 2, countsAnyStart: true},
		"a new start voids confirmations": {machineCount: 2, keepsConfirmation: true},
	} {
		if violation, _ := searchFalseClearance(rules); violation == "" {
			t.Errorf("the model is safe without the rule that %s", name)
		}
	}
}

func TestOneMachineIsNeverADuplicate(t *testing.T) {
	t.Parallel()
	violation, _ := searchModel(modelRules{machineCount: 1, delaysRegistration: true}, func(s modelState) string {
		// Until a start has registered, the lock stays with its predecessor.
		if s.lock.State == Duplicate || s.lock.Start != cmp.Or(s.machines[0].start, s.lock.Latest) {
			return "the only running start neither holds the key nor waits for it"
		}
		return ""
	})
	if violation != "" {
		t.Fatal(violation)
	}
}

func TestOverlapCountsFromTheFirstRequestOfTheNewStart(t *testing.T) {
	applicant := Applicant{}.RecordRequest(7, 10*tick).RecordRequest(7, 11*tick)
	for nonce, expected := range map[uint64]State{7: Duplicate, 8: Waiting} {
		lock := Lock{State: Held, Start: 1, Latest: 1}.Apply(Event{Kind: Register, Start: 2, RequestedAt: applicant.GetRequestTime(nonce)}, 12*tick)
		if lock.WaitingSince != 12*tick {
			t.Errorf("nonce %d waits since %d, expected its registration", nonce, lock.WaitingSince)
		}
		if lock = lock.Apply(Event{Kind: Observe, Start: 1, HeardAfter: 10*tick + Time(OverlapTimeout) + 1}, 13*tick); lock.State != expected {
			t.Errorf("nonce %d gives state %d, expected %d", nonce, lock.State, expected)
		}
	}
}

func TestOnlyAConfirmationEndsADuplicate(t *testing.T) {
	duplicate := Lock{State: Duplicate, Latest: 2}
	for kind := Register; kind <= InheritDuplicate; kind++ {
		for start := range receipt.Incarnation(4) {
			next := duplicate.Apply(Event{Kind: kind, Start: start, HeardAfter: 100 * tick}, 100*tick)
			if isEnded := next.State != Duplicate; isEnded != (kind == Confirm && start <= duplicate.Latest) || next.GetHolder() != 0 {
				t.Errorf("event %d of start %d gives %+v", kind, start, next)
			}
		}
	}
}
