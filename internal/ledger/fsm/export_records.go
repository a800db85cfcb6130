package fsm

import (
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Exporter translates a state into the records of an export, and importer translates them back.
// A part of the state that must outlive a history needs a line in both.
type Exporter struct {
	*State
	WriteRecord func(export.Record)
}

// WriteState omits the audit events and the payloads.
func (x *Exporter) WriteState() error {
	x.writeReadableState()
	return x.GetReadError()
}

func (x *Exporter) writeReadableState() {
	defer paging.Recover()
	x.writeHeader()
	for _, target := range x.Sites {
		x.writeSite(target)
	}
	for index := range x.Members.States {
		x.writeMember(memberset.Index(index))
	}
	x.ExportMessages(x.WriteRecord)
	x.ExportZones(x.WriteRecord)
}

func (x *Exporter) writeHeader() {
	header := &export.Header{
		Site: x.SiteName, Epoch: uint64(x.GetMessageEpoch()), Time: int64(x.Stamp.Lower), WallTime: int64(x.Stamp.Wall),
		LastNumber: x.LastNumber, VoidNumber: x.History.VoidNumber,
		AuditHead: exportAuditPosition(x.AuditHead), LeavingVoters: x.LeavingVoters,
	}
	for _, loss := range x.Losses {
		header.AuditLosses = append(header.AuditLosses,
			export.AuditLoss{Since: int64(loss.Since), Until: int64(loss.Until), Epoch: uint64(loss.Epoch)})
	}
	switch phase := &x.Phase; phase.Current {
	case protocol.PhaseServing:
	case protocol.PhaseHeld:
		header.Hold = &export.Hold{NeedsWait: phase.Hold.NeedsWait, LostMembers: phase.Hold.LostMembers}
	case protocol.PhaseHalted:
		witnessed := x.DescribePhaseAt(x.Stamp.Lower).WitnessedHistory
		header.Halt = &export.Halt{Witness: phase.Evidence.Witness, Detail: phase.Evidence.Detail, History: uint16(witnessed)}
	}
	if x.Charters.HasLostLog {
		header.LostLog = &export.LostLog{SiteWitnesses: x.History.SiteWitnesses, AddedSiteCount: x.History.AddedSiteCount}
	}
	x.WriteRecord(header)
}

func exportAuditPosition(position audit.Position) export.AuditPosition {
	return export.AuditPosition{Epoch: uint64(position.Epoch), Number: position.Number}
}

func convertKeys[To, From ~string, Value any](source map[From]Value) map[To]Value {
	converted := make(map[To]Value, len(source))
	for key, value := range source {
		converted[To(key)] = value
	}
	return converted
}

func convertIndexes[To, From ~uint32, Value any](source map[From]Value) map[To]Value {
	converted := make(map[To]Value, len(source))
	for index, value := range source {
		converted[To(index)] = value
	}
	return converted
}

func (x *Exporter) writeSite(target *core.Site) {
	base := &target.Feed.Base
	record := &export.Site{
		Roster: exportRoster(target.GetRoster()), PurgedThrough: uint64(base.PurgedThrough), Tombstones: map[string][]export.Tombstone{},
		AnsweredFingerprints: x.AnsweredMembers[target.Name].Fingerprints, UncheckedMemberCount: uint32(x.CountUnchecked(target.GetRoster())),
	}
	if target == x.Own {
		record.Artifacts = x.Artifacts.ExportArtifacts()
	}
	for sender := range base.Tombstones {
		for _, last := range base.ListTombstones(sender) {
			record.Tombstones[string(sender)] = append(record.Tombstones[string(sender)],
				export.Tombstone{Serial: messages.ExportSerial(last.Serial), Members: last.Members})
		}
	}
	for _, replacement := range x.Replacements {
		if replacement.Site != target.Name {
			continue
		}
		record.Replacements = append(record.Replacements, export.Replacement{
			RosterVersion: replacement.RosterVersion, AuditHead: exportAuditPosition(replacement.AuditHead),
			Names: convertIndexes[uint32](replacement.Names), Fingerprints: convertIndexes[uint32](replacement.Fingerprints),
			LastSequences: convertKeys[string](replacement.LastSequences), LateSequences: convertKeys[string](replacement.LateSequences),
		})
	}
	x.WriteRecord(record)
}

func (x *Exporter) writeMember(index memberset.Index) {
	member, robot := &x.Members.States[index], x.Zones.GetRobot(index)
	former := member.Permit.ComputeFormerLimits(&x.Commits)
	x.WriteRecord(&export.Member{
		Index: uint32(index), Capabilities: exportCapabilities(member.Capabilities), IsDuplicate: member.Lock.State == keylock.Duplicate,
		StopGuarantee: (*export.StopGuarantee)(robot.Guarantee), EarlierMaxStaleness: former.MaxStaleness, EarlierBrakingTime: former.BrakingTime,
		RefusedSequence: robot.RefusedSequence, IsOffSite: member.IsOffSite, WithdrawnName: member.WithdrawnName,
		IsUnreachable: member.IsUnreachable, LastZones: member.Zones, Parking: member.ExportParking(), IsSpare: member.IsSpare(),
		Certificate: exportCertificateUse(member.Certificate),
	})
}

func exportCertificateUse(use *protocol.CertificateUse) *export.CertificateUse {
	if use == nil {
		return nil
	}
	return &export.CertificateUse{Generation: uint8(use.Validity.Generation), NotAfter: use.Validity.NotAfter, CanRenew: use.CanRenew}
}
