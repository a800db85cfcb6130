package ledger

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

type modelMachine struct {
	id      uint64
	address netip.AddrPort
}

func (m modelMachine) String() string {
	return fmt.Sprintf("%s at %s", FormatMachineID(m.id), m.address)
}

var modelMachines = []modelMachine{
	{10, netip.MustParseAddrPort(firstAddress)},
	{20, netip.MustParseAddrPort(secondAddress)},
	{identity.NoMachineID, netip.MustParseAddrPort(firstAddress)},
	{identity.NoMachineID, netip.MustParseAddrPort(secondAddress)},
}

// bindingModel specifies which machines may register. Unlike the ledger, it knows the machine of every start.
type bindingModel struct {
	// starts is indexed by incarnation, and current is the one that counts.
	starts  []modelMachine
	current receipt.Incarnation
	// ownerID is 0 while the key is unbound. boundAt is the start that bound it, or 0 if an operator has.
	ownerID uint64
	boundAt receipt.Incarnation
	// successorID is a confirmed machine that has not registered since.
	successorID uint64
	// mayRefuseOwner is set by the confirmation of a start that another machine has followed, if that or a later start had an ID.
	mayRefuseOwner bool
	steps          []string
}

func (m *bindingModel) mayRegister(machine modelMachine) bool {
	switch {
	case m.ownerID == 0 || machine.id == m.successorID:
		return true
	case machine.id == identity.NoMachineID:
		return machine.address == m.starts[m.current].address
	default:
		return m.successorID == 0 && machine.id == m.ownerID
	}
}

// bindingSearch compares the ledger's state of robot0 with a bindingModel after every sequence of steps.
type bindingSearch struct {
	*fixture
	interval time.Duration
}

// bindingStep changes both, or returns false if it is impossible.
type bindingStep func(*bindingModel) (isPossible bool)

func (b bindingSearch) getMember() *memberState { return &b.members.states[robot0] }

func (b bindingSearch) startMachine(m *bindingModel, machine modelMachine) bool {
	outcome := b.registerIncarnation(&Register{
		Member: robot0, Nonce: uint64(len(m.steps)), Expected: m.current, Address: machine.address, Capabilities: identity.Capabilities{MachineID: machine.id},
	})
	isAccepted, isExpected := outcome.err == nil, m.mayRegister(machine)
	if isAccepted != isExpected && (isAccepted || !m.mayRefuseOwner || machine.id != m.ownerID) {
		b.t.Fatalf("the last start is accepted: %t, expected %t, after %q", isAccepted, isExpected, m.steps)
	}
	if !isAccepted {
		return true
	}
	m.starts, m.current = append(slices.Clip(m.starts), machine), outcome.registered.Incarnation
	if machine.id == m.successorID {
		m.ownerID, m.boundAt, m.successorID, m.mayRefuseOwner = machine.id, 0, 0, false
	} else if m.ownerID == 0 && machine.id != identity.NoMachineID {
		m.ownerID, m.boundAt = machine.id, m.current
	}
	return true
}

func (b bindingSearch) confirmMachine(m *bindingModel, id uint64) bool {
	m.successorID = id
	return b.getMember().Machine.hasRefused(id) && b.confirmOriginal(&ConfirmOriginal{Name: "s00-robot-0", MachineID: id}) == nil
}

func (b bindingSearch) confirmStart(m *bindingModel) bool {
	if m.ownerID != 0 {
		m.ownerID, m.boundAt, m.successorID = m.starts[m.current].id, 0, 0
		hasOtherMachine := false
		for _, later := range m.starts[m.current+1:] {
			hasOtherMachine = hasOtherMachine || later.id != m.ownerID
			m.mayRefuseOwner = m.mayRefuseOwner || hasOtherMachine && later.id != identity.NoMachineID
		}
	}
	return m.current != 0 && b.confirmOriginal(&ConfirmOriginal{Name: "s00-robot-0", Incarnation: m.current}) == nil
}

// outliveCopies reports an earlier start beside the current one, and then alone for as long as the leader waits.
func (b bindingSearch) outliveCopies(m *bindingModel, incarnation receipt.Incarnation) bool {
	if incarnation >= m.current {
		return false
	}
	member, start := b.getMember(), receipt.Start{Member: robot0, Incarnation: incarnation, Address: m.starts[incarnation].address, HasSuccessor: true}
	evidence := member.addEvidence(start, b.Stamp.Upper)
	expectEqual(b.t, "error", nil, b.applyDuplicateChange(&duplicateChange{Start: start, RegisteredAt: member.RegisteredAt, Evidence: &evidence}))
	if member.isOriginal(start) && !evidence.IsAmbiguous {
		expectEqual(b.t, "error", nil, b.applyDuplicateChange(&duplicateChange{Start: start, RegisteredAt: member.RegisteredAt}))
		if m.current = incarnation; incarnation < m.boundAt && m.successorID == 0 {
			m.ownerID, m.boundAt = 0, 0
		}
	}
	return true
}

// repeatCapabilities answers the leader's request for the capabilities of the current start.
func (b bindingSearch) repeatCapabilities(m *bindingModel) bool {
	id, isIncomplete := m.starts[m.current].id, b.isStartIncomplete(robot0, m.current)
	b.applyCapabilities([]StartCapabilities{{Member: robot0, Incarnation: m.current, Capabilities: identity.Capabilities{MachineID: id}}})
	if m.ownerID == 0 && id != identity.NoMachineID {
		m.ownerID, m.boundAt = id, m.current
	}
	return isIncomplete
}

func (b bindingSearch) listSteps() (names []string, steps []bindingStep) {
	add := func(name string, step bindingStep) { names, steps = append(names, name), append(steps, step) }
	for _, machine := range modelMachines {
		add(fmt.Sprint("start ", machine), func(m *bindingModel) bool { return b.startMachine(m, machine) })
	}
	for _, id := range []uint64{10, 20, identity.NoMachineID} {
		add("confirm machine "+FormatMachineID(id), func(m *bindingModel) bool { return b.confirmMachine(m, id) })
	}
	for incarnation := receipt.Incarnation(1); incarnation <= 3; incarnation++ {
		add(fmt.Sprint("hear only incarnation ", incarnation), func(m *bindingModel) bool { return b.outliveCopies(m, incarnation) })
	}
	add("confirm the current start", b.confirmStart)
	add("repeat the capabilities", b.repeatCapabilities)
	return names, steps
}

func (b bindingSearch) searchSequences(maxLength int) {
	names, steps := b.listSteps()
	var extendSequence func(bindingModel)
	extendSequence = func(before bindingModel) {
		member, index := *b.getMember(), b.own.index
		for position, step := range steps {
			after := before
			after.steps = append(slices.Clip(before.steps), names[position])
			*b.getMember(), b.own.index, b.Stamp.Upper = member, index, upperTime(b.interval)*upperTime(len(after.steps))
			if step(&after) && len(after.steps) < maxLength {
				extendSequence(after)
			}
		}
	}
	*b.getMember() = memberState{}
	extendSequence(bindingModel{starts: []modelMachine{{}}})
}

func TestEverySequenceOfStartsAndConfirmationsAdmitsOnlyTheOwner(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{time.Millisecond, time.Minute} {
		f := newFixture(t)
		f.enableLapsing()
		bindingSearch{fixture: f, interval: interval}.searchSequences(6)
	}
}
