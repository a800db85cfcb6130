package zones

import (
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// ImportRobot adopts the limits and the refusal of one member.
func (s *ZoneRegistry) ImportRobot(record *export.Member) {
	index := memberset.Index(record.Index)
	s.Members.States[index].Permit.LostLimits = permit.Limits{MaxStaleness: record.EarlierMaxStaleness, BrakingTime: record.EarlierBrakingTime}
	if record.StopGuarantee != nil || record.RefusedSequence != 0 {
		robot := s.Zones.editRobot(index)
		robot.Guarantee, robot.RefusedSequence = (*roster.StopGuarantee)(record.StopGuarantee), record.RefusedSequence
		if robot.getMaxStaleness() > zonestate.DefaultMaxStaleness {
			// The export does not say whether the member has been sent the longer limit.
			robot.ShorterLimit = zonestate.DefaultMaxStaleness
		}
	}
}

// ImportZoneTable adopts the record that precedes the zones of an export.
func (s *ZoneRegistry) ImportZoneTable(record *export.ZoneTable) {
	s.Zones.Subscribers, s.Zones.State, s.Zones.Superseded = record.Subscribers, importPublication(record.State), record.Superseded
	s.Zones.Marker = importPublication(record.Marker)
}

// ImportZone adds one zone of an export.
func (s *ZoneRegistry) ImportZone(record *export.Zone) {
	z := s.Zones.findOrAddZone(record.Name)
	z.Reopening = importZonePayload(record.Reopening)
	z.IsInClearPeriod, z.IsInAppliedPeriod = record.IsInClearPeriod, record.IsInAppliedPeriod
	for _, c := range record.Closures {
		z.Closures = append(z.Closures, zoneClosure{
			Holder: c.Holder, ID: c.ID, Reason: c.Reason, Caller: c.Caller, ClosedAt: ledgertime.Wall(c.ClosedAt), Payload: importZonePayload(c.Payload),
		})
	}
	if z.IsClosed() {
		z.markAmbiguousPayloads()
		// Only a state of the new history can confirm the closure.
		s.startClosedPeriod(z)
	}
}

func importPublication(record export.Publication) publication {
	imported := publication{Sent: record.Sent}
	for _, latest := range record.Messages {
		imported.Messages = append(imported.Messages, latestMessage{Number: latest.Number, Members: latest.Members})
	}
	return imported
}

func importZonePayload(record *export.ZonePayload) PublishedPayload {
	if record == nil {
		return PublishedPayload{}
	}
	imported := NewPublishedPayload(protocol.ZonePayload{ContentType: record.ContentType, Data: record.Data})
	imported.Publication, imported.Refusers = importPublication(record.Publication), record.Refusers
	return imported
}
