package fsm

import (
	"cmp"
	"fmt"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// importer builds a state from the records of an export. That state has no history and no epoch in force, and begins
// both with the charter that names it. Equal records and limits give equal states and pages on every voter.
type importer struct {
	*State
	messages messages.Importer
}

// NewImporter returns an importer with an empty state.
func NewImporter(config Config, limits *protocol.Limits) *importer {
	s := NewState(config)
	return &importer{State: s, messages: messages.NewImporter(s.Store, limits)}
}

// SilentObserver belongs to a state that no replica serves.
type SilentObserver struct{}

// RetainPayload does nothing.
func (SilentObserver) RetainPayload(*feed.Header, []byte) {}

// ReleasePayload does nothing.
func (SilentObserver) ReleasePayload(*feed.Header) {}

// HandleFeedChange does nothing.
func (SilentObserver) HandleFeedChange(string) {}

// HandleMessageChange does nothing.
func (SilentObserver) HandleMessageChange(*messages.Entry) {}

// HasWatches is always false.
func (SilentObserver) HasWatches(message.Sender) bool { return false }

// IsWatched is always false.
func (SilentObserver) IsWatched(message.ID, bool) bool { return false }

// HandleRosterChange does nothing.
func (SilentObserver) HandleRosterChange() {}

// ShareRoster returns decoded.
func (SilentObserver) ShareRoster(decoded *roster.Roster) *roster.Roster { return decoded }

// HandleAuditEvent does nothing.
func (SilentObserver) HandleAuditEvent(*audit.Event) {}

// AddRecord ignores audit events and payloads, which are not part of the state.
func (m *importer) AddRecord(record export.Record) (err error) {
	// The checksum excludes damage, but not a faulty writer, whose dangling references must not end the gateway.
	defer func() {
		if cause := recover(); cause != nil {
			err = cmp.Or(m.GetReadError(), fmt.Errorf("%w: %v", export.ErrDamaged, cause))
		}
	}()
	switch record := record.(type) {
	case *export.Header:
		return m.addHeader(record)
	case *export.Site:
		return m.addSite(record)
	case *export.Member:
		m.ImportMember(record)
		m.ImportRobot(record)
	case *export.Sender:
		m.messages.AddExportedSender(record)
	case *export.Message:
		return m.messages.AddMessage(record)
	case *export.FeedRecord:
		m.messages.AddFeedRecord(record)
	case *export.ZoneTable:
		m.ImportZoneTable(record)
	case *export.Zone:
		m.ImportZone(record)
	}
	return nil
}

// FinishState follows the last record.
func (m *importer) FinishState() error {
	if m.Own == nil || m.Own.GetRoster().Settings.IsZero() {
		return fmt.Errorf("%w: it lacks the roster or the settings of site %s", export.ErrDamaged, m.SiteName)
	}
	m.messages.FinishMessages()
	return nil
}

func (m *importer) addHeader(header *export.Header) error {
	if header.Site != m.SiteName {
		return fmt.Errorf("the export is of site %q, not of %q", header.Site, m.SiteName)
	}
	m.Epoch, m.NeedsEpoch = message.Epoch(header.Epoch), true
	m.Stamp = ledgertime.Stamp{Lower: ledgertime.Lower(header.Time), Upper: ledgertime.Upper(header.Time), Wall: ledgertime.Wall(header.WallTime)}
	m.LastNumber, m.StartedThrough = header.LastNumber, header.LastNumber
	m.History.VoidNumber, m.messages.MissingSiteNumber = header.VoidNumber, header.MissingSiteNumber
	m.AuditHead, m.LeavingVoters = importAuditPosition(header.AuditHead), header.LeavingVoters
	for _, loss := range header.AuditLosses {
		m.Losses = append(m.Losses, audit.Loss{Since: audit.Time(loss.Since), Until: audit.Time(loss.Until), Epoch: message.Epoch(loss.Epoch)})
	}
	// The hold with which the history begins takes its wait and its lost members from this phase.
	if hold := header.Hold; hold != nil {
		m.Phase = core.PhaseState{Current: protocol.PhaseHeld, Hold: core.Hold{NeedsWait: hold.NeedsWait, LostMembers: hold.LostMembers}}
	} else if halt := header.Halt; halt != nil {
		evidence := core.Evidence{Witness: halt.Witness, Detail: halt.Detail, History: history.Number(halt.History)}
		m.Phase = core.PhaseState{Current: protocol.PhaseHalted, Reason: evidence.String(), Evidence: evidence}
	}
	if header.LostLog != nil {
		m.Charters.HasLostLog, m.History.SiteWitnesses, m.History.AddedSiteCount = true, header.LostLog.SiteWitnesses, header.LostLog.AddedSiteCount
	}
	return nil
}

func importAuditPosition(at export.AuditPosition) audit.Position {
	return audit.Position{Epoch: message.Epoch(at.Epoch), Number: at.Number}
}

func (m *importer) addSite(record *export.Site) error {
	imported, err := importRoster(&record.Roster)
	if err != nil {
		return fmt.Errorf("%w: roster of site %s: %w", export.ErrDamaged, record.Roster.Site, err)
	}
	m.installRoster(imported)
	m.SetUncheckedCount(imported, min(int(record.UncheckedMemberCount), len(imported.Members)))
	target := m.FindSite(imported.Site)
	if target == m.Own {
		m.Artifacts.ImportArtifacts(record.Artifacts)
	}
	base := &target.Feed.Base
	base.PurgedThrough, base.Tombstones = feed.Position(record.PurgedThrough), feed.LastSerials{}
	for name, tombstones := range record.Tombstones {
		for _, last := range tombstones {
			sender := message.Sender(name)
			base.Tombstones[sender] = append(base.Tombstones[sender], feed.LastSerial{Serial: messages.ImportSerial(last.Serial), Members: last.Members})
		}
	}
	if len(record.AnsweredFingerprints) > 0 {
		m.SetAnsweredMembers(target, core.AnsweredMembers{Fingerprints: record.AnsweredFingerprints, ExtensionCount: 1})
	}
	for _, replacement := range record.Replacements {
		m.Replacements = append(m.Replacements, protocol.Replacement{
			Site: target.Name, RosterVersion: replacement.RosterVersion, AuditHead: importAuditPosition(replacement.AuditHead),
			Names: convertIndexes[memberset.Index](replacement.Names), Fingerprints: convertIndexes[memberset.Index](replacement.Fingerprints),
			LastSequences: convertKeys[message.Sender](replacement.LastSequences),
			LateSequences: convertKeys[message.Sender](replacement.LateSequences),
		})
	}
	return nil
}
