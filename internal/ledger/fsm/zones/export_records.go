package zones

import "github.com/kernwick/kernwick/internal/ledger/export"

// ExportZones writes the table of zones, and then each zone.
func (s *ZoneRegistry) ExportZones(writeRecord func(export.Record)) {
	table := &s.Zones
	writeRecord(&export.ZoneTable{
		Subscribers: table.Subscribers, State: exportPublication(table.State), Superseded: table.Superseded,
		Marker: exportPublication(table.Marker),
	})
	for _, z := range table.Zones {
		record := &export.Zone{
			Name: z.Name, Reopening: exportZonePayload(&z.Reopening),
			IsInClearPeriod: z.IsInClearPeriod, IsInAppliedPeriod: z.IsInAppliedPeriod,
		}
		for _, c := range z.Closures {
			record.Closures = append(record.Closures, export.Closure{
				Holder: c.Holder, ID: c.ID, Reason: c.Reason, Caller: c.Caller, ClosedAt: int64(c.ClosedAt), Payload: exportZonePayload(&c.Payload),
			})
		}
		writeRecord(record)
	}
}

func exportPublication(p publication) export.Publication {
	exported := export.Publication{Sent: p.Sent}
	for _, latest := range p.Messages {
		exported.Messages = append(exported.Messages, export.LatestMessage{Number: latest.Number, Members: latest.Members})
	}
	return exported
}

func exportZonePayload(p *PublishedPayload) *export.ZonePayload {
	if len(p.Data) == 0 {
		return nil
	}
	return &export.ZonePayload{ContentType: p.ContentType, Data: p.Data, Publication: exportPublication(p.Publication), Refusers: p.Refusers}
}
