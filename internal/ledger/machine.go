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
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// machine connects a Replica to its consensus group (consensus.StateMachine) and to its state (observer).
type machine struct{ *Replica }

func (m machine) Apply(now monotonic.Time, index uint64, data []byte) {
	var outcome fsm.Result
	applied := &fsm.Command{}
	// Stamp and Proposal come first, so they are set even if a later field fails.
	if err := protocol.UnmarshalCBOR(data, applied); err != nil {
		m.config.Logger.Error("skipping a log entry that cannot be decoded", "index", index, "error", err)
		outcome.Err = protocol.Errorf(protocol.Invalid, "", "the ledger cannot decode the request: %v", err)
	} else {
		m.clock.ObserveStamp(now, &m.state.Stamp, &applied.Stamp)
		m.state.SetApplyTime(now)
		outcome = m.applyCommand(index, applied)
		if request := applied.Request; outcome.Err != nil && request != nil && request.AsPublish() != nil {
			m.rejected.recordOutcome(now, messages.ComputeKey(request), request.AsPublish(), outcome.Err)
		}
	}
	if m.leadership != nil && m.clock.IsOwnID(applied.Stamp.ClockID) {
		m.finishProposal(now, applied.Proposal, outcome)
	}
}

func (m machine) applyCommand(index uint64, c *fsm.Command) fsm.Result {
	if !m.config.ChecksInvariants {
		return m.state.ApplyCommand(c)
	}
	outcome, violation := m.state.ApplyCheckedCommand(c)
	if violation != nil {
		panic(fmt.Sprintf("entry %d of the ledger of site %s violates an invariant: %v", index, m.config.Site, violation))
	}
	return outcome
}

func (m machine) ApplyElection() { m.state.ApplyElection() }

func (m machine) ApplyResumption(now monotonic.Time, index uint64, resumption consensus.Resumption) {
	if m.leadership == nil {
		m.clock.SkipOutage(now, &m.state.Stamp)
	}
	m.state.ApplyResumption()
	if len(resumption.Founding) == 0 {
		return
	}
	founded, err := protocol.DecodeCBOR[charter.Charter](resumption.Founding)
	if err != nil {
		panic(fmt.Sprintf("the charter at index %d, which a voter has encoded, is malformed: %v", index, err))
	}
	m.desiredVoters = nil
	m.state.SetApplyTime(now)
	m.state.ApplyCharter(*founded, resumption.Base)
}

func (m machine) Snapshot() func(io.Writer) error {
	view := m.state.CaptureSnapshot()
	m.pages.StartGeneration(view.ListPages())
	m.snapshotMemoryBytes = m.state.Recent.MemoryBytes
	return view.WriteSnapshot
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
	return m.state.Recent.MemoryBytes <= cacheBytes && m.snapshotMemoryBytes > 4*cacheBytes
}

// FinishSnapshot keeps the pages of the previous snapshot, which a follower may be fetching.
func (m machine) FinishSnapshot() { m.pages.DropOldGenerations() }

func (m machine) PrepareRestore() consensus.Restorer {
	// The pages of the snapshot on this disk were synced before it, although the log may have no proof of that.
	restore := &pageRestore{view: m.pages.NewView(!m.isOpening)}
	m.restore = restore
	replaced, config := m.state.CaptureEntries(), m.getStateConfig()
	return func(snapshot io.Reader) (func(monotonic.Time), error) {
		restored, err := fsm.RestoreState(snapshot, config, restore.view, replaced)
		if err != nil {
			restore.missing, _ = errors.AsType[*messages.MissingPagesError](err)
			return nil, err
		}
		return func(now monotonic.Time) { m.installState(now, restored) }, nil
	}
}

func (m machine) installState(now monotonic.Time, decoded *fsm.RestoredState) {
	m.stepDown()
	m.state.TransferPayloads(decoded)
	m.pages.StartGeneration(decoded.PageIDs)
	m.snapshotMemoryBytes = decoded.State.Recent.MemoryBytes
	replaced, restored := m.state, decoded.FinishRestore()
	m.state = restored
	restored.SetRestoredAt(now)
	m.clock.ObserveRestore(now, &replaced.Stamp, &restored.Stamp)
	for _, target := range slices.Concat(restored.Sites, replaced.Sites) {
		m.HandleFeedChange(target.Name)
	}
	m.offerGenesisRosters()
	m.HandleRosterChange()
}

func (m machine) HandleLeadershipChange(now monotonic.Time) {
	m.stepDown()
	if m.group.IsLeader() {
		m.takeOver(now)
	}
}

func (m machine) RetainPayload(header *feed.Header, inline []byte) {
	m.config.Host.RetainPayload(header.Digest, header.Size, inline)
}

func (m machine) ReleasePayload(header *feed.Header) { m.config.Host.ReleasePayload(header.Digest) }

func (m machine) HandleFeedChange(site string) { m.config.Host.HandleFeedChange(site) }

func (m machine) HandleMessageChange(e *messages.Entry) {
	if m.leadership != nil {
		m.leadership.watches.MarkChanged(e)
	}
}

func (m machine) HasWatches(name message.Sender) bool {
	return m.leadership != nil && m.leadership.watches.HasWatches(name)
}

func (m machine) IsWatched(id message.ID, isDecided bool) bool {
	return m.leadership != nil && m.leadership.watches.IsWatched(id, isDecided)
}

// ShareRoster spares a gateway one copy of the fleet's members, about 200 bytes for each.
func (m machine) ShareRoster(decoded *roster.Roster) *roster.Roster {
	for _, rosters := range [...][]*roster.Roster{m.offeredRosters, m.config.Rosters} {
		known := roster.FindSite(decoded.Site, rosters)
		if known != nil && known.Version == decoded.Version && bytes.Equal(known.Append(nil), decoded.Append(nil)) {
			return known
		}
	}
	return decoded
}

func (m machine) HandleRosterChange() {
	m.offeredRosters = slices.DeleteFunc(m.offeredRosters, func(newRoster *roster.Roster) bool { return !m.state.IsNewerRoster(newRoster) })
	var voters []consensus.Voter
	if m.state.Own != nil {
		voters = m.state.ListStayingVoters()
	}
	if len(voters) == 0 {
		return
	}
	m.desiredVoters = voters
	m.updateDesiredVoters()
}
