package convert

import (
	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// Clearance converts the clearance of a zone or a message. It omits the validity, which only a stream reports.
func Clearance(clearance *protocol.Clearance) *client.Clearance {
	result := &client.Clearance{
		Clear: clearance.Clear, Cause: string(clearance.Cause), Total: clearance.Total, Blocking: make([]client.Blocker, len(clearance.Blocking)),
	}
	for i, robot := range clearance.Blocking {
		result.Blocking[i] = client.Blocker{Name: robot.Name, Cause: string(robot.Cause)}
	}
	for _, override := range clearance.Overrides {
		result.Immobilized = append(result.Immobilized, convertOverride(override))
	}
	for _, parked := range clearance.Parked {
		result.Parked = append(result.Parked, convertParking(parked))
	}
	return addZoneFields(result, clearance)
}

func convertOverride(override protocol.Override) client.Override {
	return client.Override{Name: override.Name, Reason: override.Reason, Caller: override.Caller, Until: override.Until.UTC()}
}

func convertParking(parked protocol.Parking) client.Parking {
	return client.Parking{Name: parked.Name, Reason: parked.Reason, Caller: parked.Caller, Since: parked.Since.UTC()}
}

// Zones converts the list of a site's zones.
func Zones(list *protocol.ZoneList) *client.ZoneStates {
	result := &client.ZoneStates{Zones: make([]client.ZoneState, len(list.Zones))}
	for i := range list.Zones {
		result.Zones[i] = client.ZoneState{Clearance: *Clearance(&list.Zones[i]), Closed: len(list.Zones[i].Holders) > 0}
	}
	return result
}

// addZoneFields sets the fields that only the clearance of a zone has, and returns result.
func addZoneFields(result *client.Clearance, clearance *protocol.Clearance) *client.Clearance {
	result.Zone = clearance.Zone
	for _, robot := range clearance.Stopped {
		result.Stopped = append(result.Stopped, client.Blocker{Name: robot.Name, Cause: string(robot.Cause)})
	}
	if clearance.Zone != "" {
		result.Holders = []client.Holder{}
	}
	for _, holder := range clearance.Holders {
		result.Holders = append(result.Holders, client.Holder{
			Name: holder.Name, ClosureID: holder.ClosureID, Reason: holder.Reason, Caller: holder.Caller,
			ClosedAt: holder.ClosedAt.UTC(), PayloadSize: holder.PayloadSize,
		})
	}
	return result
}
