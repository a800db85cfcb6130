package consensus

import (
	"encoding/binary"
	"hash/crc64"
	"io"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
)

// The first byte of a proposal.
const (
	commandValue byte = iota
	commandVoters
)

var hashTable = crc64.MakeTable(crc64.ECMA)

// appliedSequence is the sequence that all state machines must apply.
type appliedSequence struct {
	records []historyRecord
	// isSuspended turns the checks off while a test lets two histories exist.
	isSuspended bool
	// recovered, unless nil, is the history of survivor, and of each node that has applied more than resumptionCount resumptions.
	recovered       *appliedSequence
	survivor        *node
	resumptionCount int
}

func (h *appliedSequence) selectHistory(n *node) *appliedSequence {
	if h.recovered != nil && (n == h.survivor || n.machine.state.resumptionCount > h.resumptionCount) {
		return h.recovered
	}
	return h
}

type historyRecord struct {
	hash      uint64
	appliedAt monotonic.Time
}

// checkNode fails the test if the state of n is not the one that other nodes had after as many entries.
func (h *appliedSequence) checkNode(n *node) {
	h, state := h.selectHistory(n), n.machine.state
	switch {
	case h.isSuspended || state.count == 0:
	case state.count == len(h.records)+1:
		h.records = append(h.records, historyRecord{hash: state.hash, appliedAt: n.cluster.now})
	case state.count > len(h.records) || h.records[state.count-1].hash != state.hash:
		n.cluster.failf("%s lost or changed committed entry %d of %d", n.name, state.count, len(h.records))
	}
}

// checkCurrentAt fails the test if n lacks an entry that was applied before its CurrentAt.
func (h *appliedSequence) checkCurrentAt(n *node) {
	h = h.selectHistory(n)
	currentAt, count := n.group.CurrentAt(), n.machine.state.count
	if !h.isSuspended && currentAt != 0 && count < len(h.records) && h.records[count].appliedAt.Add(n.clockOffset) < currentAt {
		n.cluster.failf("%s claims to be current without entry %d", n.name, count+1)
	}
}

// machineState is a hash chain of everything that was applied.
type machineState struct {
	count           int
	hash            uint64
	resumptionCount int
	voters          []Voter
}

type testMachine struct {
	node  *node
	state machineState
	// lastResumption is not part of the snapshot.
	lastResumption   Resumption
	restoreCount     int
	leadershipEvents int
	compactionError  error
}

func (m *testMachine) extendChain(index uint64, data []byte) {
	m.state.count++
	m.state.hash = crc64.Update(m.state.hash+index, hashTable, data)
	m.node.cluster.history.checkNode(m.node)
}

func (m *testMachine) setVoters(voters []Voter) {
	m.state.voters = voters
	if n := m.node; m.state.count > n.rosterVersion {
		n.rosterVoters, n.rosterVersion = voters, m.state.count
		n.rosterIndex = n.group.AppliedIndex()
		n.group.SetRosterVoters(voters)
	}
	if err := m.node.group.SetDesiredVoters(voters); err != nil {
		m.node.cluster.failf("set desired voters: %v", err)
	}
}

func (m *testMachine) Apply(_ monotonic.Time, index uint64, data []byte) {
	m.extendChain(index, data)
	if m.state.resumptionCount == 0 {
		m.node.cluster.failf("%s applied a proposal before the first resumption", m.node.name)
	}
	if data[0] == commandVoters {
		reader := codec.NewReader(data[1:])
		m.setVoters(readMembership(&reader).listVoters())
	}
}

func (m *testMachine) ApplyResumption(_ monotonic.Time, index uint64, resumption Resumption) {
	m.state.resumptionCount++
	m.extendChain(index, binary.LittleEndian.AppendUint64(nil, resumption.Nonce))
	m.lastResumption = resumption
	if len(resumption.Founding) > 0 {
		m.state.voters = resumption.Voters
	}
	m.setVoters(m.state.voters)
}

func (m *testMachine) Snapshot() func(io.Writer) error {
	data := codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, m.state.count), m.state.hash), m.state.resumptionCount)
	data = appendMembership(data, newMembership(m.state.voters))
	if m.state.count > 0 {
		data = append(data, make([]byte, m.node.cluster.options.stateBytes)...)
	}
	return func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	}
}

func (m *testMachine) PrepareRestore() Restorer { return m.restoreState }

func (m *testMachine) restoreState(snapshot io.Reader) (func(monotonic.Time), error) {
	data, err := io.ReadAll(snapshot)
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(data)
	state := machineState{
		count: int(reader.Uint()), hash: reader.Uint(), resumptionCount: int(reader.Uint()),
		voters: readMembership(&reader).listVoters(),
	}
	return func(monotonic.Time) {
		m.state = state
		m.restoreCount++
		m.node.cluster.history.checkNode(m.node)
		m.setVoters(state.voters)
	}, reader.Err()
}

func (m *testMachine) PrepareCompaction(done func(monotonic.Time, error)) {
	m.node.scheduleInRun(m, m.node.jobDuration, func() { done(m.node.getTime(), m.compactionError) })
}

func (m *testMachine) PrepareReplacement(_ [][]byte, done func(monotonic.Time, error)) {
	m.PrepareCompaction(done)
}

func (m *testMachine) HandleLeadershipChange(monotonic.Time) { m.leadershipEvents++ }
