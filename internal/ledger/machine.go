package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// machine connects a Replica to its consensus group (consensus.StateMachine) and to its state (observer).
type machine struct{ *Replica }

func (m machine) Apply(now monotonic.Time, index uint64, data []byte) {
	var outcome result
	applied := &command{}
	// Stamp and Proposal come first, so they are set even if a later field fails.
	if err := decodingMode.Unmarshal(data, applied); err != nil {
		m.config.Logger.Error("skipping a log entry that cannot be decoded", "index", index, "error", err)
		outcome.err = errorf(Invalid, "", "the ledger cannot decode the request: %v", err)
	} else {
		m.clock.observeStamp(now, &m.state.Stamp, &applied.Stamp)
		m.state.setApplyTime(now)
		outcome = m.state.applyCommand(applied)
		if request := applied.Request; outcome.err != nil && request != nil && request.AsPublish() != nil {
			m.rejected.recordOutcome(now, computeKey(request), request.AsPublish(), outcome.err)
		}
	}
	if m.leadership != nil && m.clock.isOwnID(applied.Stamp.ClockID) {
		m.finishProposal(now, applied.Proposal, outcome)
	}
}

func (m machine) ApplyResumption(now monotonic.Time, index uint64, resumption consensus.Resumption) {
	if m.leadership == nil {
		m.clock.skipOutage(now, &m.state.Stamp)
	}
	m.state.applyResumption()
	if len(resumption.Founding) == 0 {
		return
	}
	founded, err := decodeCBOR[charter.Charter](resumption.Founding)
	if err != nil {
		panic(fmt.Sprintf("the charter at index %d, which a voter has encoded, is malformed: %v", index, err))
	}
	m.desiredVoters = nil
	m.state.setApplyTime(now)
	m.state.applyCharter(*founded, resumption.Base)
}

func (m machine) Snapshot() func(io.Writer) error {
	view := m.state.captureSnapshot()
	m.pages.StartGeneration(view.listPages())
	m.snapshotMemoryBytes = m.state.recent.memoryBytes
	return view.writeSnapshot
}

// PrepareCompaction makes the audit events, the pages and the payloads durable.
func (m machine) PrepareCompaction(done func(monotonic.Time, error)) {
	pages := m.pages
	m.auditLog.Flush(func(monotonic.Time) {
		m.config.Host.SyncPayloads(func(now monotonic.Time, err error) {
			if err != nil || pages.CountPages() == 0 {
				done(now, err)
			} else {
				pages.Sync(done)
			}
		})
	})
}

// HasShrunk is true once a long backlog has been archived.
func (m machine) HasShrunk() bool {
	cacheBytes := m.config.Limits.MessageCacheBytes
	return m.state.recent.memoryBytes <= cacheBytes && m.snapshotMemoryBytes > 4*cacheBytes
}

// FinishSnapshot keeps the pages of the previous snapshot, which a follower may be fetching.
func (m machine) FinishSnapshot() { m.pages.DropOldGenerations() }

func (m machine) PrepareRestore() consensus.Restorer {
	// The pages of the snapshot on this disk were synced before it, although the log may have no proof of that.
	restore := &pageRestore{view: m.pages.NewView(!m.isOpening)}
	m.restore = restore
	replaced, config := m.state.captureEntries(), m.getStateConfig()
	return func(snapshot io.Reader) (func(monotonic.Time), error) {
		restored, err := restoreState(snapshot, config, restore.view, replaced)
		if err != nil {
			restore.missing, _ = errors.AsType[*missingPagesError](err)
			return nil, err
		}
		return func(now monotonic.Time) { m.installState(now, restored) }, nil
	}
}

func (m machine) installState(now monotonic.Time, decoded *restoredState) {
	m.stepDown()
	m.state.transferPayloads(decoded.restoredMessages)
	m.pages.StartGeneration(decoded.pageIDs)
	m.snapshotMemoryBytes = decoded.state.recent.memoryBytes
	replaced, restored := m.state, decoded.finishRestore()
	m.state = restored
	restored.setRestoredAt(now)
	m.clock.observeRestore(now, &replaced.Stamp, &restored.Stamp)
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

func (m machine) hasWatches(name message.Sender) bool {
	return m.leadership != nil && m.leadership.watches.hasWatches(name)
}

func (m machine) isWatched(id message.ID, isDecided bool) bool {
	return m.leadership != nil && m.leadership.watches.isWatched(id, isDecided)
}

// shareRoster spares a gateway one copy of the fleet's members, about 200 bytes for each.
func (m machine) shareRoster(decoded *roster.Roster) *roster.Roster {
	for _, rosters := range [...][]*roster.Roster{m.offeredRosters, m.config.Rosters} {
		known := roster.FindSite(decoded.Site, rosters)
		if known != nil && known.Version == decoded.Version && bytes.Equal(known.Append(nil), decoded.Append(nil)) {
			return known
		}
	}
	return decoded
}

func (m machine) handleRosterChange() {
	m.offeredRosters = slices.DeleteFunc(m.offeredRosters, func(newRoster *roster.Roster) bool { return !m.state.isNewerRoster(newRoster) })
	var voters []consensus.Voter
	if m.state.own != nil {
		voters = m.state.listStayingVoters()
	}
	if len(voters) == 0 {
		return
	}
	m.desiredVoters = voters
	m.updateDesiredVoters()
}
