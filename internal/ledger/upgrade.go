package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// A ledger that an earlier release created has no settings. Its voters may still run that release, which would
// skip a new command, so the ledger keeps the earlier rules. Meanwhile each upgraded voter announces its configuration.
// Once all have done so, the leader commits the combination as the settings. See journal/site-settings.md.
const (
	announcementInterval = 250 * time.Millisecond
	// announcementTimeout keeps a voter that has returned to the earlier release from counting as upgraded.
	announcementTimeout = 2 * time.Second
)

// announcement is the configuration that another voter has sent.
type announcement struct {
	settings   roster.Settings
	receivedAt monotonic.Time
}

// upgradeProgress is soft state of a replica whose ledger has no settings.
type upgradeProgress struct {
	// announcements is by the name of the voter.
	announcements map[string]announcement
	timer         monotonic.PeriodicTimer
}

// positionFeed is the one ttl and sequence that all positions of a ledger without settings share.
type positionFeed struct {
	// SourceSequence is, in a ledger with settings, the highest sequence of any source.
	SourceSequence uint64
	// TTL is zero if positions stay valid forever. In a ledger with settings, it counts as stated by each source that has stated none.
	TTL      time.Duration
	Deadline upperTime
	// IsNoneStated means that TTL is zero by request. A snapshot of an earlier release lacks it, so voters can differ.
	IsNoneStated bool `cbor:",omitempty"`
	// EvictedSequence is the highest Sequence of a source that has left the table, or the last of the first release. An unknown source may be that one, so it starts there.
	EvictedSequence uint64 `cbor:",omitempty"`
}

func (f *positionFeed) getDeadline() upperTime {
	if f.TTL == 0 {
		return noDeadline
	}
	return f.Deadline
}

// isUpgraded reports whether the ledger has settings. Until then a command must
// change the state, audit events included, exactly as it did in the earlier release.
func (s *siteTable) isUpgraded() bool { return s.own != nil && !s.own.getRoster().Settings.IsZero() }

// getConsensusKind returns a kind that every release with other rules than the ledger's ignores.
// A voter on such a release thus gets no entry that it would apply differently, and no vote.
func (r *Replica) getConsensusKind() byte {
	switch {
	case r.state.Revision != 0:
		return revisedConsensusMessage
	case r.Roster().Settings.IsZero():
		return consensusMessage
	default:
		return upgradedConsensusMessage
	}
}

// checkUpgraded refuses an operation that a voter on an earlier release would apply differently.
func (s *siteTable) checkUpgraded(operation string) *Error {
	if s.isUpgraded() {
		return nil
	}
	return s.newUpgradeConflict(operation)
}

func (s *siteTable) newUpgradeConflict(operation string) *Error {
	return errorf(Conflict, "", "%s requires that every voter of site %s is upgraded and running", operation, s.siteName)
}

func (s *memberRegistry) setPositionsBeforeUpgrade(batch *SetPositions, caller string) *Error {
	shared := &s.PositionFeed
	if err := cmp.Or(checkSourceSequence(batch, shared.SourceSequence), s.checkPositions(batch)); err != nil {
		return err
	}
	for index := range s.selectNamedMembers(batch).All() {
		s.moveMember(index, batch.Positions[s.own.getRoster().Members[index].Name], caller)
	}
	if batch.SourceSequence != nil {
		shared.SourceSequence = *batch.SourceSequence
	}
	if batch.TTL != nil {
		if *batch.TTL != shared.TTL {
			s.recordPositionTTL(*batch.TTL, caller)
		}
		shared.TTL, shared.IsNoneStated = *batch.TTL, *batch.TTL == 0
	}
	if batch.TTL != nil || batch.SourceSequence != nil || len(batch.Positions) == 0 {
		shared.Deadline = s.computeDeadline(shared.TTL)
	}
	s.clearanceVersion++
	return nil
}

// applyUpgrade gives the ledger its first settings. The source of an earlier position
// is unknown, so the position lapses at the end of the current ttl, or in migratePositions, unless it is reported again.
func (s *state) applyUpgrade(settings roster.Settings) *Error {
	if s.isUpgraded() {
		return nil
	}
	shared := s.PositionFeed
	settings.PositionsNeverLapse = settings.PositionsNeverLapse && shared.TTL == 0
	if s.Revision == rulesRevised && s.History.LossEpoch != 0 {
		// The lost history may have switched lapsing on.
		settings.PositionsNeverLapse = false
	}
	if err := s.installSettings(settings); err != nil {
		return err
	}
	if shared.TTL == 0 {
		shared.Deadline = s.computeDeadline(DefaultPositionTTL)
	}
	s.extendPositions(shared.Deadline)
	s.PositionFeed, s.Timeline = positionFeed{SourceSequence: shared.SourceSequence, TTL: shared.TTL}, s.Stamp.ClockID
	s.recordEvent(audit.Event{Kind: audit.KindSettings, Detail: settings.String()})
	if s.hasRevisedRules() {
		s.migrateToRevisedRules()
		for index := range s.own.index.Live().All() {
			s.endImmobilization(index, "the first release kept no record of a later start or move")
		}
		if s.History.LossEpoch != 0 {
			// The lost history may have had settings, and so closures.
			s.closeZonesForRecovery()
		}
	}
	return nil
}

func (r *Replica) getConfiguredSettings() roster.Settings {
	return roster.Settings{
		RobotClasses: r.config.Limits.RobotClasses, History: r.config.Limits.History, PositionsNeverLapse: r.state.PositionFeed.IsNoneStated,
	}
}

// combineAnnouncements returns every robot class and the longest history of the voters that have announced theirs.
func (r *Replica) combineAnnouncements() *roster.Settings {
	combined := r.getConfiguredSettings()
	for _, announced := range r.upgrade.announcements {
		combined.RobotClasses = slices.Concat(combined.RobotClasses, announced.settings.RobotClasses)
		combined.History = max(combined.History, announced.settings.History)
		combined.PositionsNeverLapse = combined.PositionsNeverLapse || announced.settings.PositionsNeverLapse
	}
	combined.RobotClasses = slices.Compact(slices.Sorted(slices.Values(combined.RobotClasses)))
	return &combined
}

func (r *Replica) handleAnnouncement(now monotonic.Time, from string, data []byte) error {
	settings, err := decodeCBOR[roster.Settings](data)
	if err == nil && slices.Contains(r.Voters(), from) {
		r.upgrade.announcements[from] = announcement{settings: *settings, receivedAt: now}
	}
	return err
}

// advanceUpgrade announces this voter's configuration. On the leader it proposes the settings once every voter has.
func (r *Replica) advanceUpgrade(now monotonic.Time) monotonic.Time {
	if !r.Roster().Settings.IsZero() {
		return monotonic.Never
	}
	if !r.upgrade.timer.IsDue(now, announcementInterval) {
		return r.upgrade.timer.Deadline()
	}
	data, isUnanimous := append([]byte{announcementMessage}, encodeCBOR(new(r.getConfiguredSettings()))...), true
	for _, name := range r.Voters() {
		if name != r.config.Self {
			r.config.Host.SendToVoter(name, false, data)
			announced, found := r.upgrade.announcements[name]
			isUnanimous = isUnanimous && found && now.Sub(announced.receivedAt) < announcementTimeout
		}
	}
	if isUnanimous && r.IsLeader() && !r.isRevisionDue(now) {
		// A refused proposal is repeated after announcementInterval, and a second applied one changes nothing.
		_ = r.proposeCommand(now, &command{Upgrade: r.combineAnnouncements()}, func(_ monotonic.Time, outcome result) {
			if outcome.err != nil && outcome.err.Code != NotLeader {
				r.config.Logger.Error("cannot store the site's settings in the ledger", "error", outcome.err)
			}
		})
	}
	return r.upgrade.timer.Deadline()
}
