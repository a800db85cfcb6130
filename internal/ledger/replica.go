package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/clock"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/pagestore"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// FindFeedRoster describes the members of the feed for a site. It returns known, which may be nil, unless it has a later description.
func (r *Replica) FindFeedRoster(siteName string, known *wire.FeedRoster) *wire.FeedRoster {
	return r.state.FindFeedRoster(siteName, known)
}

// SetTimeoutExtension passes this node's lag to consensus.Group.SetTimeoutExtension.
func (r *Replica) SetTimeoutExtension(extension time.Duration) {
	r.group.SetTimeoutExtension(extension)
}

// minSnapshotThresholdBytes is the least growth of the log between snapshots. The log is in memory, so the threshold follows the cache.
const minSnapshotThresholdBytes = 64 << 10

// maxAdvanceRounds bounds the rounds of one Advance, each of which may cause further proposals.
const maxAdvanceRounds = 4

// Replica is one voter's copy of one site's ledger. It is part of the protocol core and not safe for concurrent use.
type Replica struct {
	config ReplicaConfig
	group  *consensus.Group
	state  *fsm.State
	clock  clock.Clock
	// leadership is nil unless the group's leader is this node.
	leadership *leadership
	presence   presenceTable
	contact    voterContact
	// rejected is kept by followers too, since the successors of a rejected publish may reach the next leader.
	rejected rejectedKeys
	// offeredRosters has the genesis and gossiped rosters that are newer than the committed ones, sorted by site.
	offeredRosters []*roster.Roster
	desiredVoters  []consensus.Voter
	// hasNewWork means that the group has a proposal or a read that it has not advanced.
	hasNewWork bool
	// scratch holds the last message of the group.
	scratch []byte

	// pages has the archived messages and the old records of the feeds.
	pages    *pagestore.Store
	archiver archiver
	// snapshotMemoryBytes is that of the recent messages in the last snapshot.
	snapshotMemoryBytes uint64
	// restore belongs to the last snapshot that was decoded, and fetch is nil unless its pages are being fetched.
	restore *pageRestore
	fetch   *pageFetch
	// servedVoters has the voters for which a job is reading pages.
	servedVoters map[string]bool
	isOpening    bool
	reopening    reopening
	provenance   provenance
	standing     voterStanding

	auditLog *audit.Log
	// forwardedReads has the audit queries that wait for another voter, by a random ID.
	forwardedReads map[uint64]*protocol.Call
}

// OpenReplica loads the replica from config.FS. It serves once Advance has brought it up to date and it leads.
func OpenReplica(now monotonic.Time, config ReplicaConfig) (*Replica, error) {
	own := roster.FindSite(config.Site, config.Rosters)
	if own == nil {
		return nil, fmt.Errorf("rosters do not include site %q", config.Site)
	}
	config.Limits = config.Limits.WithDefaults()
	if reserve := config.Limits.SafetyReservePercent; reserve < 0 || reserve > 100 {
		return nil, fmt.Errorf("safety reserve %d must be a percentage from 1 to 100", reserve)
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	config.Logger = config.Logger.With("ledger", config.Site)
	r := &Replica{config: config, servedVoters: map[string]bool{}}
	r.config.Submit = r.reopening.countJobs(config.Submit)
	r.openAuditLog()
	r.standing.gossiped, r.standing.gossipedVoters = own, core.ListDesiredVoters(own, config.Rosters)
	err := r.loadStanding(now)
	if err == nil {
		err = r.openState(now)
	}
	if err != nil {
		return nil, fmt.Errorf("open the ledger of site %s: %w", config.Site, err)
	}
	r.ObserveHistory(now, own.History())
	return r, nil
}

func (r *Replica) getStateConfig() fsm.Config {
	return fsm.Config{SiteName: r.config.Site, Observer: machine{r}, Pages: r.pages, CacheBytes: int(r.config.Limits.MessageCacheBytes)}
}

// openState replaces the pages, the state and the group by those on the disk.
func (r *Replica) openState(now monotonic.Time) error {
	config := &r.config
	groupConfig := consensus.Config{
		Self: config.Self, StateMachine: machine{r}, GetHoldings: r.getHoldings, SendHoldings: r.sendHoldings,
		Submit: config.Submit, Random: config.Random, Logger: config.Logger, Send: r.sendConsensusMessage,
		SnapshotThresholdBytes: max(int(config.Limits.MessageCacheBytes/4), minSnapshotThresholdBytes),
	}
	r.configureLog(&groupConfig)
	if err := r.installImportedAudit(); err != nil {
		return err
	}
	pages, err := pagestore.Open(store.Config{
		FS: groupConfig.FS, Name: voterrecord.PageLogName, SegmentBytes: config.Limits.GetPageSegmentBytes(), Submit: config.Submit, Logger: config.Logger,
	})
	if err != nil {
		return err
	}
	r.pages, r.clock, r.isOpening = pages, clock.New(now, r.getClockConfig()), true
	r.state, r.desiredVoters = fsm.NewState(r.getStateConfig()), nil
	r.offerGenesisRosters()
	group, err := consensus.Open(now, groupConfig)
	if err != nil {
		return errors.Join(err, pages.Close())
	}
	r.group, r.isOpening = group, false
	group.SetRosterVoters(r.standing.gossipedVoters)
	group.SetEligible(r.standing.record.Standing.CountsInColdStart())
	return nil
}

// HandleMessage processes what another voter passed to Host.SendToVoter. It does not retain data.
func (r *Replica) HandleMessage(now monotonic.Time, from string, data []byte) error {
	reader := codec.NewReader(data)
	switch kind := reader.Byte(); {
	case reader.Err() != nil:
	case r.reopening.isPending || r.reopening.hasNewLog:
		return nil
	case kind == protocol.PageRequestMessage:
		return r.handlePageRequest(from, &reader)
	case kind == protocol.PageResponseMessage:
		return r.handlePageResponse(now, from, &reader)
	case kind == protocol.ConsensusMessage:
		return r.filterConsensusMessage(now, from, &reader)
	case kind == protocol.HistoryNoticeMessage:
		r.handleHistoryNotice(now, &reader)
	case isClockMessage(kind):
		return r.clock.HandleMessage(now, from, kind, &reader)
	case kind == protocol.VoterContactMessage:
		r.handleVoterContact(now, &reader)
	case kind == protocol.HoldingsMessage:
		return r.group.HandleHoldings(now, from, reader.Rest())
	case kind == protocol.AuditMessage:
		return r.handleAuditExchange(from, reader.Rest())
	default:
		// A message of another rule version.
		return nil
	}
	return reader.Finish()
}

// HandleVoterUnreachable reports that the link to name is down or unresponsive.
func (r *Replica) HandleVoterUnreachable(now monotonic.Time, name string) {
	if !r.reopening.isPending {
		r.group.HandleUnreachable(now, name)
	}
}

// HandleCongestion reports a standing queue on this node's own link.
func (r *Replica) HandleCongestion(now monotonic.Time) { r.group.HandleCongestion(now) }

// Advance proposes, applies and notifies what is due, and returns the next deadline.
func (r *Replica) Advance(now monotonic.Time) monotonic.Time {
	if r.hasFailed() {
		return r.advanceReopening(now)
	}
	if deadline := r.advanceRounds(now); !r.hasFailed() {
		return deadline
	}
	return r.advanceReopening(now)
}

func (r *Replica) advanceRounds(now monotonic.Time) monotonic.Time {
	defer paging.Recover()
	r.finishStart(now)
	r.advanceLeadership(now)
	for range maxAdvanceRounds {
		r.hasNewWork = false
		r.auditLog.SetLeader(r.leadership != nil)
		deadline := r.group.Advance(now)
		deadline = min(deadline, r.advanceLeadership(now), r.clock.Advance(now), r.auditLog.Advance(now))
		deadline = min(deadline, r.proposeArchival(now), r.advanceFetch(now), r.countReferences(now), r.pages.Advance(now))
		r.reopening.readErr = cmp.Or(r.reopening.readErr, r.pages.GetDamage())
		r.advanceStanding(now)
		r.removeReleasedLog()
		if !r.hasNewWork || r.reopening.hasNewLog {
			return deadline
		}
	}
	return now
}

// Close ends every request in progress with NotLeader and releases the files.
func (r *Replica) Close() error {
	r.stepDown()
	return errors.Join(r.group.Close(), r.pages.Close())
}

// Leader returns the name of the known leader, or "", and the term. The name is this node's only while IsLeader.
func (r *Replica) Leader() (name string, term uint64) {
	name, term = r.group.Leader()
	if name == r.config.Self && !r.IsLeader() {
		name = ""
	}
	return name, term
}

// IsLeader reports whether this replica leads and is able to serve.
func (r *Replica) IsLeader() bool {
	return r.leadership != nil && !r.hasFailed() && r.state.HasEpoch() && !r.awaitsFirstCommand()
}

// CurrentAt returns an instant such that the feeds hold everything that was committed before it, or 0 unless IsLeader.
func (r *Replica) CurrentAt() monotonic.Time {
	if !r.IsLeader() || r.state.HasInheritedPayload(r.clock.GetClockID()) {
		return 0
	}
	return min(r.getZonesPublishedAt(r.group.CurrentAt()), r.state.GetOverdueLimit())
}

// GetUnfencedCurrentAt is CurrentAt for a relay that gives a lease to a robot that has refused a closure's payload.
func (r *Replica) GetUnfencedCurrentAt() monotonic.Time {
	if stamp, isFound := r.state.FindUnconfirmedPayloadStamp(); isFound {
		return min(r.CurrentAt(), max(r.clock.ToLocal(stamp), 0))
	}
	return r.CurrentAt()
}

// Feed returns the feed for a target site, which the caller must not modify. After
// Host.HandleFeedChange the result may be another Feed, or have another epoch.
func (r *Replica) Feed(site string) *feed.Feed {
	if r.hasFailed() {
		return &feed.Feed{}
	}
	if target := r.state.FindSite(site); target != nil {
		return target.Feed
	}
	return &feed.Feed{Base: feed.Base{Epoch: r.state.Epoch}}
}

// Roster returns the committed roster of the ledger's site, or the gossiped one until there is one.
func (r *Replica) Roster() *roster.Roster {
	if r.state.Own == nil {
		return r.standing.gossiped
	}
	return r.state.Own.GetRoster()
}

// Rosters returns the committed roster of every site, including those that AddSite brought.
func (r *Replica) Rosters() []*roster.Roster { return r.state.ListRosters() }
