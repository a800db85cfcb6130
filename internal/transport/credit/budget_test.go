package credit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

const (
	testStart = monotonic.Time(time.Hour)
	testRate  = 1_250_000
)

// sender models what a peer may still use: every grant since the last one that it confirmed.
type sender struct {
	account  *Account
	grants   []Grant
	isClosed bool
}

func openSender(budget *Budget, weight Weight) *sender {
	s := &sender{}
	recordGrant := func() { s.grants = append(s.grants, s.account.Grant()) }
	s.account = budget.Open(weight, recordGrant)
	if s.account == nil {
		return nil
	}
	recordGrant()
	return s
}

func (s *sender) confirmGrant(budget *Budget, index int) {
	s.grants = s.grants[index:]
	budget.Confirm(s.account, s.grants[0].Generation)
}

// confirmGrantsUntilStable confirms grants until they stop changing.
func confirmGrantsUntilStable(budget *Budget, now monotonic.Time, senders ...*sender) {
	for step := range 4 {
		budget.Advance(now.Add(time.Duration(step) * 10 * time.Millisecond))
		for _, s := range senders {
			s.confirmGrant(budget, len(s.grants)-1)
		}
	}
}

func changeRandomSender(random *rand.Rand, now monotonic.Time, budget *Budget, senders []*sender) []*sender {
	index := random.IntN(len(senders))
	switch s, action := senders[index], random.IntN(8); {
	case s.isClosed:
		budget.Release(s.account)
		return slices.Delete(senders, index, index+1)
	case action == 0:
		s.isClosed = true
		budget.Close(s.account)
	case action < 3:
		budget.SetPreferred(s.account, action == 1)
	case action == 3:
		budget.ReportBlocked(now, s.account)
	default:
		s.confirmGrant(budget, random.IntN(len(s.grants)))
	}
	return senders
}

func TestGrantsNeverExceedTheBudget(t *testing.T) {
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 0))
		isLeaf, bufferBytes, now := seed%2 == 0, int64(MinBufferBytes)<<random.IntN(11), testStart
		budget := NewRelayBudget(now, bufferBytes, testRate)
		if isLeaf {
			budget = NewLeafBudget(now, bufferBytes, testRate)
		}
		var senders []*sender
		for step := range 2000 {
			if len(senders) > 0 && random.IntN(8) > 0 {
				senders = changeRandomSender(random, now, budget, senders)
			} else if s := openSender(budget, []Weight{LeafWeight, RelayWeight, LocalGatewayWeight}[random.IntN(3)]); s != nil {
				senders = append(senders, s)
			}
			now = now.Add(time.Duration(1+random.IntN(20)) * time.Millisecond)
			budget.Advance(now)
			if window, rate := sumUsableGrants(senders, isLeaf); window > bufferBytes-bufferBytes/16 || rate > testRate {
				t.Fatalf("seed %d, step %d: senders may use %d bytes and %d B/s of %d and %d", seed, step, window, rate, bufferBytes, testRate)
			}
		}
	}
}

// sumUsableGrants counts only the current rates of a leaf, which reassigns them without a confirmation.
func sumUsableGrants(senders []*sender, isLeaf bool) (window, rate int64) {
	for _, s := range senders {
		var usable Grant
		for _, grant := range s.grants {
			usable.Window, usable.BytesPerSecond = max(usable.Window, grant.Window), max(usable.BytesPerSecond, grant.BytesPerSecond)
		}
		window += usable.Window
		if !isLeaf {
			rate += usable.BytesPerSecond
		} else if !s.isClosed {
			rate += s.account.Grant().BytesPerSecond
		}
	}
	return window, rate
}

func checkGrant(t *testing.T, name string, s *sender, window, rate int64) {
	t.Helper()
	if actual := s.account.Grant(); actual.Window != window || actual.BytesPerSecond != rate {
		t.Errorf("%s has window %d and rate %d, expected %d and %d", name, actual.Window, actual.BytesPerSecond, window, rate)
	}
}

// The shares of a robot with a standby.
const minWindow, steadyWindow, largeWindow, minRate, largeRate = 3584, 22080, 43520, 9765, 1_227_735

func TestLeafKeepsAWindowForTheSuccessorOfASilentPrimary(t *testing.T) {
	budget, now := NewLeafBudget(testStart, 64<<10, testRate), testStart.Add(ReclaimDelay)
	first, second := openSender(budget, RelayWeight), openSender(budget, RelayWeight)
	budget.SetPreferred(first.account, true)
	confirmGrantsUntilStable(budget, now, first, second)
	budget.RecordData(now, first.account, busyWindowCount*steadyWindow, false, 30*time.Millisecond)
	confirmGrantsUntilStable(budget, now.Add(busyHold/2), first, second)
	checkGrant(t, "the busy primary", first, largeWindow, largeRate)
	if deadline := budget.GetDeadline(); deadline != now.Add(busyHold) {
		t.Errorf("the deadline is %v after the last data, expected %v", deadline.Sub(now), busyHold)
	}

	// A quarter of a window per round trip is no reason for the large window.
	for range 100 {
		now = now.Add(30 * time.Millisecond)
		budget.RecordData(now, first.account, steadyWindow/4, false, 30*time.Millisecond)
	}
	confirmGrantsUntilStable(budget, now, first, second)
	checkGrant(t, "the primary after the transfer", first, steadyWindow, largeRate)

	budget.SetPreferred(first.account, false)
	budget.SetPreferred(second.account, true)
	confirmGrantsUntilStable(budget, now.Add(time.Second), second)
	checkGrant(t, "the new primary while the old one is silent", second, steadyWindow, largeRate)
}

func TestLeafMovesTheRateAtOnceAndTheWindowOnConfirmation(t *testing.T) {
	budget := NewLeafBudget(testStart, 64<<10, testRate)
	first, second := openSender(budget, RelayWeight), openSender(budget, RelayWeight)
	budget.SetPreferred(first.account, true)
	confirmGrantsUntilStable(budget, testStart, first, second)
	checkGrant(t, "the primary during start-up", first, 2*minWindow, largeRate)

	now := testStart.Add(ReclaimDelay)
	confirmGrantsUntilStable(budget, now, first, second)
	checkGrant(t, "the idle primary", first, steadyWindow, largeRate)
	markBusy := func(at monotonic.Time, s *sender) {
		budget.RecordData(at, s.account, busyWindowCount*steadyWindow, false, time.Second)
		budget.RecordGap(at, s.account, 0, 1, steadyWindow)
	}
	markBusy(now.Add(time.Second/4), first)
	confirmGrantsUntilStable(budget, now.Add(time.Second/4), first, second)
	checkGrant(t, "the busy primary", first, largeWindow, largeRate)

	budget.SetPreferred(first.account, false)
	budget.SetPreferred(second.account, true)
	confirmGrantsUntilStable(budget, now.Add(time.Second/2))
	checkGrant(t, "a silent new primary", second, minWindow, largeRate)
	confirmGrantsUntilStable(budget, now.Add(time.Second), second)
	checkGrant(t, "the old primary", first, minWindow, minRate)
	checkGrant(t, "the new primary while the old one's overtaken packets may arrive", second, minWindow, largeRate)
	confirmGrantsUntilStable(budget, now.Add(time.Second/4+datagram.MaxLifetime), second)
	checkGrant(t, "the new primary before the confirmation", second, 3*minWindow, largeRate)
	confirmGrantsUntilStable(budget, now.Add(2*time.Second), first, second)
	checkGrant(t, "the idle new primary", second, steadyWindow, largeRate)
	markBusy(now.Add(3*time.Second), second)
	confirmGrantsUntilStable(budget, now.Add(3*time.Second), first, second)
	checkGrant(t, "the busy new primary", second, largeWindow, largeRate)
}

func TestBusyPrimaryGetsItsWindowInStepsAfterAStart(t *testing.T) {
	budget := NewLeafBudget(testStart, 64<<10, testRate)
	primary, standby := openSender(budget, RelayWeight), openSender(budget, RelayWeight)
	budget.SetPreferred(primary.account, true)
	const drainDelay = FullWindowLease + datagram.MaxLifetime
	for _, step := range []struct {
		elapsed time.Duration
		window  int64
	}{
		{0, 3 * minWindow}, {drainDelay - 200*time.Millisecond, 3 * minWindow},
		{drainDelay, largeWindow - minWindow}, {ReclaimDelay - 200*time.Millisecond, largeWindow - minWindow}, {ReclaimDelay, largeWindow},
	} {
		now := testStart.Add(step.elapsed)
		budget.RecordData(now, primary.account, steadyWindow, true, 30*time.Millisecond)
		confirmGrantsUntilStable(budget, now, primary, standby)
		checkGrant(t, "the primary after "+step.elapsed.String(), primary, step.window, largeRate)
	}
}

func TestRelaySharesItsSurplusAmongBlockedSenders(t *testing.T) {
	const bufferBytes = 16 << 20
	budget := NewRelayBudget(testStart, bufferBytes, testRate)
	first, second, leaf := openSender(budget, RelayWeight), openSender(budget, RelayWeight), openSender(budget, LeafWeight)
	now := testStart.Add(ReclaimDelay)
	confirmGrantsUntilStable(budget, now, first, second, leaf)
	now = now.Add(blockedPeriod)
	budget.ReportBlocked(now, first.account)
	confirmGrantsUntilStable(budget, now, first, second, leaf)
	if window := first.account.Grant().Window; window < bufferBytes/8 || window > bufferBytes/6 {
		t.Errorf("the relay that was blocked once has window %d, expected %d to %d", window, bufferBytes/8, bufferBytes/6)
	}
	// A sender that stays blocked repeats its report.
	reportBlocked := func(blocked ...*sender) (firstWindow, secondWindow int64) {
		now = now.Add(2 * blockedPeriod)
		for _, s := range blocked {
			budget.ReportBlocked(now.Add(-busyHold/2), s.account)
			budget.ReportBlocked(now, s.account)
		}
		confirmGrantsUntilStable(budget, now, first, second, leaf)
		return first.account.Grant().Window, second.account.Grant().Window
	}
	for _, blocked := range [][]*sender{{first}, {first, leaf}} {
		if firstWindow, _ := reportBlocked(blocked...); firstWindow < bufferBytes/2 {
			t.Errorf("the only blocked relay has window %d, expected at least %d", firstWindow, bufferBytes/2)
		}
	}
	if firstWindow, _ := reportBlocked(leaf); firstWindow < bufferBytes/8 || firstWindow > bufferBytes/6 {
		t.Errorf("the relay that is no longer blocked has window %d, expected %d to %d", firstWindow, bufferBytes/8, bufferBytes/6)
	}
	if firstWindow, secondWindow := reportBlocked(first, second); firstWindow != secondWindow || firstWindow < bufferBytes/4 {
		t.Errorf("two blocked relays have windows %d and %d, expected equal ones of at least %d", firstWindow, secondWindow, bufferBytes/4)
	}
	if firstWindow, secondWindow := reportBlocked(second); firstWindow*10 > secondWindow {
		t.Errorf("the idle relay has window %d and the blocked one %d, expected a tenth at most", firstWindow, secondWindow)
	}
}

func TestEveryTierCanSendTheLargestPacket(t *testing.T) {
	for window := int64(MinWindow); window < 1<<24; window += window / 16 {
		var allowance Allowance
		allowance.Update(testStart, Grant{Generation: 1, Window: window, BytesPerSecond: testRate})
		if size, limit := allowance.GetMaxPacketBytes(), allowance.GetLimit(Ordinary); size > limit || allowance.GetLimit(Probe) != window {
			t.Fatalf("window %d allows packets of %d bytes, but only %d in flight", window, size, limit)
		}
	}
}

func TestLatePacketLeavesItsGap(t *testing.T) {
	const packetBytes = 1200
	budget := NewLeafBudget(testStart, 64<<10, testRate)
	account := openSender(budget, RelayWeight).account
	budget.RecordGap(testStart, account, 3, 5, packetBytes)
	budget.RecordGap(testStart, account, 8, 9, packetBytes)
	for _, step := range []struct{ number, missingCount uint32 }{{1, 3}, {4, 2}, {6, 2}, {8, 1}, {3, 0}} {
		budget.RecordLatePacket(account, step.number, packetBytes)
		if actual, expected := account.reorderAllowance.gapBytes, int64(step.missingCount)*packetBytes; actual != expected {
			t.Errorf("the gaps have %d bytes after packet %d, expected %d", actual, step.number, expected)
		}
	}
}
