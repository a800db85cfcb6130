package api

import (
	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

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
