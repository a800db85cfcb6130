package fsm

import (
	"cmp"
	"net/netip"

	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func exportRoster(source *roster.Roster) export.Roster {
	settings := &source.Settings
	exported := export.Roster{
		Site: source.Site, Version: source.Version, Zones: source.Zones, FormerStopTime: source.FormerStopTime,
		Duplicates: source.Duplicates, HistoryID: uint64(source.HistoryID),
		Settings: export.Settings{
			RobotClasses: settings.RobotClasses, Classes: map[string]export.Class{},
			History: settings.History, PositionsNeverLapse: settings.PositionsNeverLapse, TimeZone: settings.TimeZone,
		},
	}
	for name, class := range settings.Classes {
		exported.Settings.Classes[name] = export.Class{
			ZoneState: class.ZoneState, StopGuarantee: (*export.StopGuarantee)(class.StopGuarantee), ZonesOnly: class.ZonesOnly,
			ReportsPosition: class.ReportsPosition,
		}
	}
	for _, member := range source.Members {
		enrollment := export.Enrollment{
			Name: member.Name, Class: member.Class, Role: uint8(member.Role), PublicKey: member.PublicKey, Labels: member.Labels,
			BytesPerSecond: member.BytesPerSecond, InitialZones: member.InitialZones, IsRemoved: member.Removed, MachineID: member.MachineID,
			AwaitsApproval: member.AwaitsApproval,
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
	if source.Issuer != nil {
		exported.Issuer = source.Issuer.Append(nil)
	}
	if len(source.Tokens) > 0 {
		exported.Tokens = roster.AppendTokens(nil, source.Tokens)
	}
	return exported
}

func importRoster(source *export.Roster) (imported *roster.Roster, err error) {
	settings := &source.Settings
	imported = &roster.Roster{
		Site: source.Site, Version: source.Version, Zones: source.Zones, FormerStopTime: source.FormerStopTime,
		Duplicates: source.Duplicates, HistoryID: history.ID(source.HistoryID),
		Settings: roster.Settings{
			RobotClasses: settings.RobotClasses, History: settings.History, PositionsNeverLapse: settings.PositionsNeverLapse, TimeZone: settings.TimeZone,
		},
	}
	if len(settings.Classes) > 0 {
		imported.Settings.Classes = map[string]roster.ClassSettings{}
	}
	for name, class := range settings.Classes {
		imported.Settings.Classes[name] = roster.ClassSettings{
			ZoneState: class.ZoneState, StopGuarantee: (*roster.StopGuarantee)(class.StopGuarantee), ZonesOnly: class.ZonesOnly,
			ReportsPosition: class.ReportsPosition,
		}
	}
	for _, enrollment := range source.Members {
		member := roster.Member{
			Name: enrollment.Name, Class: enrollment.Class, Role: identity.Role(enrollment.Role), PublicKey: enrollment.PublicKey,
			Labels: enrollment.Labels, BytesPerSecond: enrollment.BytesPerSecond, InitialZones: enrollment.InitialZones,
			Removed: enrollment.IsRemoved, MachineID: enrollment.MachineID, AwaitsApproval: enrollment.AwaitsApproval,
		}
		if member.MachineID != 0 && identity.IsPlaceholderMachineID(member.PublicKey, member.MachineID) {
			member.MachineID = 0 // The third release bound any ID by itself. This one protects nothing, and an upgraded node omits it.
		}
		if enrollment.Address != "" {
			if member.Address, err = netip.ParseAddrPort(enrollment.Address); err != nil {
				return nil, err
			}
		}
		imported.Members = append(imported.Members, member)
	}
	for _, voter := range source.Voters {
		imported.Voters = append(imported.Voters, roster.Voter{Site: voter.Site, Index: memberset.Index(voter.Index)})
	}
	for _, token := range source.RevokedTokens {
		imported.RevokedTokens = append(imported.RevokedTokens, roster.RevokedToken(token))
	}
	issuerReader, tokenReader := codec.NewReader(source.Issuer), codec.NewReader(source.Tokens)
	if len(source.Issuer) > 0 {
		imported.Issuer = roster.ReadIssuer(&issuerReader)
	}
	if len(source.Tokens) > 0 {
		imported.Tokens = roster.ReadTokens(&tokenReader)
	}
	return imported, cmp.Or(issuerReader.Finish(), tokenReader.Finish())
}

func exportCapabilities(c *identity.Capabilities) *export.Capabilities {
	if c == nil {
		return nil
	}
	return &export.Capabilities{
		MaxFormat: uint8(c.MaxFormat), BufferBytes: c.BufferBytes, BytesPerSecond: c.BytesPerSecond, DatagramBytes: c.DatagramBytes,
		ContentTypes: c.ContentTypes, SoftwareVersion: c.SoftwareVersion, MachineID: c.MachineID,
	}
}
