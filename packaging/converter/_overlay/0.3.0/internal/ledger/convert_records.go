package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// exporter translates the state of this release into records. The live ledger has its own, for its own state.
type exporter struct {
	*state
	writer  *export.Writer
	summary export.Summary
	// omitsSettings leaves the robot classes and the history to the restore.
	omitsSettings        bool
	auditTruncationBytes int64
}

func (x *exporter) writeRecord(record export.Record) {
	x.summary.AddRecord(record)
	x.writer.WriteRecord(record)
}

// writeState is incomplete if getReadError then returns an error.
func (x *exporter) writeState(log *consensus.Replay) {
	defer paging.Recover()
	x.writeHeader(log)
	for _, target := range x.sites {
		x.writeSite(target)
	}
	for index := range x.members.states {
		x.writeMember(memberset.Index(index))
	}
	for _, origin := range x.listSenders() {
		x.writeSender(origin)
	}
	recent := x.entries
	for _, page := range x.archive.pages {
		for _, m := range x.archive.loadPage(page) {
			for ; len(recent) > 0 && recent[0].number < m.number; recent = recent[1:] {
				x.writeMessage(recent[0])
			}
			x.writeMessage(x.senders[m.header.Sender].unpackMessage(m))
		}
	}
	for _, e := range recent {
		x.writeMessage(e)
	}
	for _, target := range x.sites {
		for record := range target.feed.AllReadableAfter(0) {
			x.writeFeedRecord(target, record)
		}
	}
	x.writeZones()
}

func (x *exporter) writeHeader(log *consensus.Replay) {
	voters := listVoterNames(listDesiredVoters(x.own.getRoster(), x.listRosters()))
	for _, name := range log.Voters {
		// The removal of a gateway can precede that of its vote, and it can no longer connect.
		if home, _ := roster.FindMember(name, x.listRosters()); home != nil {
			voters = append(voters, name)
		}
	}
	header := &export.Header{
		Site: x.siteName, Log: export.LogPosition{Term: log.LastTerm, Index: log.LastIndex},
		Voters: slices.Compact(slices.Sorted(slices.Values(voters))),
		Epoch:  uint64(x.getMessageEpoch()),
		Time:   int64(x.Stamp.Lower), WallTime: int64(x.Stamp.Wall),
		LastNumber: x.LastNumber, VoidNumber: x.History.VoidNumber, MissingSiteNumber: x.MissingSiteNumber,
		AuditHead: exportAuditPosition(x.AuditHead), LeavingVoters: x.LeavingVoters, AuditTruncationBytes: x.auditTruncationBytes,
	}
	for _, loss := range x.listLosses() {
		header.AuditLosses = append(header.AuditLosses,
			export.AuditLoss{Since: int64(loss.Since), Until: int64(max(loss.Until, loss.CorrectedUntil)), Epoch: uint64(loss.Epoch)})
	}
	x.writeRecord(header)
}

func exportAuditPosition(position audit.Position) export.AuditPosition {
	return export.AuditPosition{Epoch: uint64(position.Epoch), Number: position.Number}
}

func exportSerial(serial message.Serial) export.Serial {
	return export.Serial{Epoch: uint64(serial.Epoch), Sequence: serial.Sequence}
}

func convertKeys[To, From ~string, Value any](source map[From]Value) map[To]Value {
	converted := make(map[To]Value, len(source))
	for key, value := range source {
		converted[To(key)] = value
	}
	return converted
}

func (x *exporter) writeSite(target *site) {
	base := &target.feed.Base
	record := &export.Site{
		Roster: exportRoster(target.getRoster()), PurgedThrough: uint64(base.PurgedThrough), Tombstones: map[string][]export.Tombstone{},
		AnsweredFingerprints: x.AnsweredMembers[target.name].Fingerprints,
	}
	if target == x.own {
		if x.omitsSettings {
			record.Roster.Settings.RobotClasses, record.Roster.Settings.History = nil, 0
		}
		for index, member := range x.members.states {
			if index >= len(record.Roster.Members) {
				// A lost roster has dropped this member. No enrollment may inherit its index, and with it its receipts.
				record.Roster.Members = append(record.Roster.Members, export.Enrollment{IsRemoved: true})
			} else if member.Machine.ID > identity.NoMachineID {
				record.Roster.Members[index].MachineID = member.Machine.ID
			}
		}
	}
	for sender := range base.Tombstones {
		for _, last := range base.ListTombstones(sender) {
			record.Tombstones[string(sender)] = append(record.Tombstones[string(sender)],
				export.Tombstone{Serial: exportSerial(last.Serial), Members: last.Members})
		}
	}
	for _, replacement := range x.Replacements {
		if replacement.Site != target.name {
			continue
		}
		exported := export.Replacement{
			RosterVersion: replacement.RosterVersion, AuditHead: exportAuditPosition(replacement.AuditHead),
			Names: map[uint32]string{}, Fingerprints: map[uint32]uint32{},
			LastSequences: convertKeys[string](replacement.LastSequences), LateSequences: convertKeys[string](replacement.LateSequences),
		}
		for index, name := range replacement.Names {
			exported.Names[uint32(index)] = name
		}
		for index, fingerprint := range replacement.Fingerprints {
			exported.Fingerprints[uint32(index)] = fingerprint
		}
		record.Replacements = append(record.Replacements, exported)
	}
	x.writeRecord(record)
}

func exportRoster(source *roster.Roster) export.Roster {
	settings := &source.Settings
	exported := export.Roster{
		Site: source.Site, Version: source.Version, Zones: source.Zones, FormerStopTime: source.FormerStopTime, Duplicates: source.Duplicates,
		Settings: export.Settings{
			RobotClasses: settings.RobotClasses, Classes: map[string]export.Class{},
			History: settings.History, PositionsNeverLapse: settings.PositionsNeverLapse,
		},
	}
	for name, class := range settings.Classes {
		exported.Settings.Classes[name] = export.Class{ZoneState: class.ZoneState, StopGuarantee: (*export.StopGuarantee)(class.StopGuarantee)}
	}
	for _, member := range source.Members {
		enrollment := export.Enrollment{
			Name: member.Name, Class: member.Class, Role: uint8(member.Role), PublicKey: member.PublicKey, Labels: member.Labels,
			BytesPerSecond: member.BytesPerSecond, InitialZones: member.InitialZones, IsRemoved: member.Removed,
		}
		if member.Address.IsValid() {
			enrollment.Address = member.Address.String()
		}
		exported.Members = append(exported.Members, enrollment)
	}
	for _, voter := range source.Voters {
		exported.Voters = append(exported.Voters, export.Voter{Site: voter.Site, Index: uint32(voter.Index)})
	}
	for _, token := range source.RevokedTokens {
		exported.RevokedTokens = append(exported.RevokedTokens, export.Revocation(token))
	}
	return exported
}

func (x *exporter) writeMember(index memberset.Index) {
	member, robot := &x.members.states[index], x.zones.getRobot(index)
	record := &export.Member{
		Index: uint32(index), IsDuplicate: member.Duplicate != nil, IsOffSite: member.IsOffSite,
		WithdrawnName: member.WithdrawnName, IsUnreachable: member.IsUnreachable, LastZones: member.Zones,
		EarlierMaxStaleness: robot.EarlierMaxStaleness, RefusedSequence: robot.RefusedSequence,
	}
	if robot.IsGuaranteeUnchecked {
		record.EarlierMaxStaleness = max(robot.EarlierMaxStaleness, robot.getMaxStaleness())
	} else {
		record.StopGuarantee = (*export.StopGuarantee)(robot.Guarantee)
	}
	if c := member.Capabilities; c != nil {
		record.Capabilities = &export.Capabilities{
			MaxFormat: uint8(c.MaxFormat), BufferBytes: c.BufferBytes, BytesPerSecond: c.BytesPerSecond, DatagramBytes: c.DatagramBytes,
			ContentTypes: c.ContentTypes, SoftwareVersion: c.SoftwareVersion,
		}
		if c.MachineID > identity.NoMachineID {
			record.Capabilities.MachineID = c.MachineID
		}
	}
	x.writeRecord(record)
}

func (x *exporter) writeSender(origin *sender) {
	record := &export.Sender{Name: string(origin.name), LastSequence: origin.lastSequence, Subjects: map[string]export.Serial{}}
	for subject, serial := range origin.subjects {
		if subject == forgottenSubject {
			record.LastForgotten = new(exportSerial(serial))
		} else {
			record.Subjects[subject] = exportSerial(serial)
		}
	}
	x.writeRecord(record)
}

func (x *exporter) writeMessage(e *entry) {
	header, current := &e.header, e.progress
	record := &export.Message{
		Number: e.number, Sender: string(header.Sender), Serial: exportSerial(e.getSerial()),
		Priority: uint8(header.Priority), MinFormat: uint8(header.MinFormat), Size: header.Size, Digest: header.Digest,
		ContentType: header.ContentType, Subject: header.Subject, Key: e.key, Fingerprint: e.fingerprint,
		Retention: e.retention, ThresholdCount: e.thresholdCount, AssumesSingleSite: e.assumesSingleSite,
		AcceptedAt: int64(e.acceptedAt), CompletedAt: int64(current.completedAt), ExpiresAt: int64(current.expiresAt),
		ClearableUntil: int64(e.clearableUntil-x.Stamp.Upper) + int64(x.Stamp.Lower),
		Resolution:     exportResolution(current.getResolution()),
	}
	for _, attribute := range header.Attributes {
		record.Attributes = append(record.Attributes, [2]string{attribute.Key, attribute.Value})
	}
	if current.isExpired() {
		record.IsExpired, record.ExpiredAt = true, int64(current.expiry.at)
	}
	for _, d := range e.getView().allSlots {
		exported := export.Delivery{
			Site: d.site.name, RosterVersion: d.rosterVersion, Targets: d.record.Targets, Required: d.record.Required,
			Undelivered: d.receipts.awaited[LevelDelivered], Unapplied: d.receipts.awaited[LevelApplied],
			PublishPosition: uint64(d.record.Position), ExpirePosition: uint64(d.expirePosition),
		}
		for _, refusal := range d.receipts.refusals {
			exported.Refusals = append(exported.Refusals,
				export.Refusal{Reason: refusal.Reason.String(), Detail: refusal.Detail, Members: refusal.Members})
		}
		record.Deliveries = append(record.Deliveries, exported)
	}
	x.writeRecord(record)
}

func exportResolution(r *resolution) *export.Resolution {
	if r == nil {
		return nil
	}
	exported := &export.Resolution{
		To: r.selectors.To, Require: r.selectors.Require, AllowEmptyRequire: r.allowEmptyRequire,
		ThresholdCount: r.threshold.Count, ThresholdPartsPerMillion: r.threshold.PartsPerMillion,
		EndCause: string(r.endCause), IsVerification: r.isVerification, SiteCount: r.siteCount, MayHaveExcess: r.mayHaveExcess,
	}
	for _, u := range r.unresolved {
		exported.Sites = append(exported.Sites, export.UnresolvedSite{
			Slot: u.slot, CanRequire: u.canRequire, IsOutdated: u.isOutdated, Confirmed: u.confirmed, HasEveryTarget: u.hasEveryTarget,
			Named: u.transfer.named, MayBeRequired: u.transfer.mayBeRequired,
			IsAwaitedForTransfer: u.transfer.isAwaitedForTransfer, IsRequiredForTransfer: u.transfer.isRequiredForTransfer,
		})
	}
	return exported
}

func (x *exporter) writeFeedRecord(target *site, source *feed.Record) {
	record := &export.FeedRecord{Site: target.name, Position: uint64(source.Position)}
	switch source.Kind {
	case feed.Publish:
		record.Publish = &export.FeedPublish{
			Sender: string(source.Header.Sender), Serial: exportSerial(source.Header.GetSerial()),
			Targets: source.Targets, Required: source.Required,
		}
	case feed.Expire:
		record.Expires = uint64(source.Reference)
	case feed.Purge:
		record.PurgesThrough = uint64(source.Reference)
	}
	x.writeRecord(record)
}

func (x *exporter) writeZones() {
	table := &x.zones
	x.writeRecord(&export.ZoneTable{Subscribers: table.Subscribers, State: exportPublication(table.State), Superseded: table.Superseded})
	for _, z := range table.Zones {
		record := &export.Zone{Name: z.Name, Reopening: exportZonePayload(&z.Reopening), IsInClearPeriod: z.IsInClearPeriod}
		for _, c := range z.Closures {
			record.Closures = append(record.Closures, export.Closure{
				Holder: c.Holder, ID: c.ID, Reason: c.Reason, Caller: c.Caller, ClosedAt: int64(c.ClosedAt), Payload: exportZonePayload(&c.Payload),
			})
		}
		x.writeRecord(record)
	}
}

func exportPublication(p publication) export.Publication {
	exported := export.Publication{Sent: p.Sent}
	for _, latest := range p.Messages {
		exported.Messages = append(exported.Messages, export.LatestMessage{Number: latest.Number, Members: latest.Members})
	}
	return exported
}

func exportZonePayload(p *publishedPayload) *export.ZonePayload {
	if len(p.Data) == 0 {
		return nil
	}
	return &export.ZonePayload{ContentType: p.ContentType, Data: p.Data, Publication: exportPublication(p.Publication), Refusers: p.Refusers}
}
