package ledger

import (
	"bytes"
	"io"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// machine connects a Replica to its consensus group (consensus.StateMachine) and to its state (observer).
type machine struct{ *Replica }

func (m machine) Apply(now monotonic.Time, index uint64, data []byte) {
	applied, err := decodeCBOR[command](data)
	if err != nil {
		m.config.Logger.Error("skipping a log entry that cannot be decoded", "index", index, "error", err)
		return
	}
	m.clock.observeStamp(now, &m.state.Stamp, &applied.Stamp)
	m.state.appliedAt = now
	outcome := m.state.applyCommand(applied)
	if m.leadership != nil && applied.Stamp.ClockID == m.clock.id {
		m.finishProposal(now, applied.Proposal, outcome)
	}
}

func (m machine) ApplyResumption(_ monotonic.Time, _ uint64, resumption consensus.Resumption) {
	m.state.applyResumption(resumption)
}

func (m machine) Snapshot() func(io.Writer) error { return m.state.captureSnapshot().writeTo }

func (m machine) PrepareRestore() consensus.Restorer {
	replaced := m.state.captureEntries()
	return func(snapshot io.Reader) (func(monotonic.Time), error) {
		restored, err := restoreState(snapshot, m.config.Site, m, replaced)
		if err != nil {
			return nil, err
		}
		return func(now monotonic.Time) { m.installState(now, restored) }, nil
	}
}

func (m machine) installState(now monotonic.Time, decoded *restoredState) {
	m.stepDown()
	m.state.transferPayloads(decoded.entries)
	replaced, restored := m.state, decoded.finishRestore()
	m.state, m.clock.id = restored, 0
	restored.zones.setAppliedAt(now)
	m.clock.observeStamp(now, &replaced.Stamp, &restored.Stamp)
	for _, target := range slices.Concat(restored.sites, replaced.sites) {
		m.handleFeedChange(target.name)
	}
	m.offerGenesisRosters()
	m.handleRosterChange()
}

func (m machine) HandleLeadershipChange(now monotonic.Time) {
	m.stepDown()
	if m.group.IsLeader() {
		m.takeOver(now)
	}
}

func (m machine) retainPayload(header *feed.Header, inline []byte) {
	m.config.Host.RetainPayload(header.Digest, header.Size, inline)
}

func (m machine) releasePayload(header *feed.Header) { m.config.Host.ReleasePayload(header.Digest) }

func (m machine) handleFeedChange(site string) { m.config.Host.HandleFeedChange(site) }

func (m machine) handleMessageChange(e *entry) {
	if m.leadership != nil {
		m.leadership.watches.markChanged(e)
	}
}

// shareRoster spares a gateway one copy of the fleet's members, about 200 bytes for each.
func (m machine) shareRoster(decoded *roster.Roster) *roster.Roster {
	genesis := roster.FindSite(decoded.Site, m.config.Rosters)
	if genesis != nil && genesis.Version == decoded.Version && bytes.Equal(genesis.Append(nil), decoded.Append(nil)) {
		return genesis
	}
	return decoded
}

func (m machine) handleRosterChange() {
	m.offeredRosters = slices.DeleteFunc(m.offeredRosters, func(offered *roster.Roster) bool { return !m.state.isNewerRoster(offered) })
	var voters []consensus.Voter
	if m.state.RecoveredVoters != nil {
		voters = m.describeVoters(m.state.RecoveredVoters)
	} else if m.state.own != nil {
		voters = m.state.listStayingVoters()
	}
	if len(voters) == 0 {
		return
	}
	m.desiredVoters = voters
	if err := m.group.SetDesiredVoters(voters); err != nil {
		m.config.Logger.Error("cannot change the voters", "error", err)
	}
}
