package convert

import (
	"cmp"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
)

// Member converts one member of a ledger's list.
func Member(member *protocol.Member) client.Member {
	result := client.Member{
		Name: member.Name, Site: member.Site, Index: int(member.Index), Class: member.Class, Role: member.Role.String(),
		Labels: member.Labels, Zones: append([]string{}, member.Zones...), Voter: member.IsVoter, Removed: member.Removed,
		Incarnation: int(member.Incarnation), Connection: client.Connection(member.Connection.String()),
		StorageFailed: member.StorageFailed, Relay: member.Relay, LastSeenAt: member.LastSeenAt.UTC(),
		PositionLapsed: member.PositionLapsed, Duplicate: member.Duplicate, OffSite: member.OffSite,
		PublicKey: member.PublicKey[:], AwaitingKey: member.IsAwaitingKey, Unbound: member.IsUnboundRobot, Unapproved: member.AwaitsApproval,
		MachineID: formatOptionalMachineID(member.MachineID), ReportedMachineID: formatOptionalMachineID(member.ReportedMachineID),
	}
	if result.Labels == nil {
		result.Labels = map[string]string{}
	}
	if member.Address.IsValid() {
		result.Address = member.Address.String()
	}
	for _, id := range member.RefusedMachineIDs {
		result.RefusedMachineIDs = append(result.RefusedMachineIDs, identity.FormatMachineID(id))
	}
	if member.Immobilized != nil {
		result.Immobilized = new(convertOverride(*member.Immobilized))
	}
	if result.LeaseSuspended = member.IsLeaseSuspended; member.Parked != nil {
		result.Parked = new(convertParking(*member.Parked))
	}
	if capabilities := member.Capabilities; capabilities != nil {
		result.Version = cmp.Or(capabilities.SoftwareVersion, client.FirstReleaseVersion)
		result.Capabilities = &client.Capabilities{
			MaxFormat: int(capabilities.MaxFormat), BufferBytes: capabilities.BufferBytes, BytesPerSecond: capabilities.BytesPerSecond,
			DatagramBytes: int(capabilities.DatagramBytes), ContentTypes: capabilities.ContentTypes,
		}
	}
	return result
}

func formatOptionalMachineID(machineID uint64) string {
	if machineID == 0 {
		return ""
	}
	return identity.FormatMachineID(machineID)
}
