package systemtest

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/lab/cluster"
)

// The functions of this file print what a fleet has stored, and omit what a restart may change. Their output is frozen in testdata.

func (f *testFleet) listGoldenRelays() []string {
	return slices.Concat(f.listNodes("s00-gateway"), f.listNodes("s00-relay"), f.listNodes("s01-gateway"))
}

// describeInboxes reads the disk of each node, which must be stopped.
func (f *testFleet) describeInboxes() string {
	var text strings.Builder
	for _, name := range f.listNodes("") {
		stored, err := cluster.AuditFiles(f.GetDisk(name).Clone())
		requireNoError(f.t, err)
		positions := map[message.Sender]message.Serial{}
		for sender, ranges := range stored.Committed {
			positions[sender] = ranges.GetPosition()
		}
		fmt.Fprintln(&text, "inbox", name, "committed", positions)
		for _, record := range stored.Records {
			fmt.Fprintln(&text, "  entry", record.Sender, record.ID, record.FirstSequence, record.LastSequence, record.Reason, record.SHA256)
		}
	}
	return text.String()
}

func (f *testFleet) describeRosters() string {
	var text strings.Builder
	for _, name := range f.listGoldenRelays() {
		f.Enter(name, func(_ monotonic.Time, target *engine.Engine) {
			for _, site := range target.GetRosters() {
				fmt.Fprintf(&text, "roster %s %s %d %v %v %v %s\n",
					name, site.Site, site.Version, site.Zones, site.Voters, site.RevokedTokens, message.ComputeDigest(site.Append(nil)))
			}
		})
	}
	return text.String()
}

func (f *testFleet) listGoldenMessages(site string) []protocol.Status {
	messages := f.mustCall(site, protocol.Request{Operation: &protocol.ListQuery{Limit: protocol.MaxListLimit}}).List.Messages
	// A new history adds its markers, and sends the payloads of closures again.
	return slices.DeleteFunc(messages, func(status protocol.Status) bool {
		return zonestate.IsReserved(status.ID.Sender) && history.OfEpoch(status.ID.Serial.Epoch) > charter.FirstNumber
	})
}

func (f *testFleet) describeLedgers() string {
	var text strings.Builder
	sites, healths := []string{"s00", "s01"}, map[string]*protocol.Health{}
	for _, site := range sites {
		healths[site] = f.mustCall(site, protocol.Request{Operation: &protocol.HealthQuery{}}).Health
	}
	for _, site := range sites {
		health := healths[site]
		fmt.Fprintln(&text, "ledger", site, health.RosterVersion, health.Zones, health.SenderCount, health.RetainedCount, health.RetainedBytes)
		for _, member := range f.mustCall(site, protocol.Request{Operation: &protocol.MembersQuery{IncludeRemoved: true}}).Members.Members {
			fmt.Fprintln(&text, "  member", member.Index, member.Name, member.Class, member.Role, member.Labels, member.Zones, member.Removed, member.IsVoter)
			if member.Class == "robot" && member.Capabilities != nil {
				fmt.Fprintln(&text, "    registered", member.Incarnation, member.Capabilities.BufferBytes, member.Capabilities.BytesPerSecond)
			}
		}
		for _, listed := range f.listGoldenMessages(site) {
			if listed.ID.Sender != fillerSender {
				text.WriteString(f.describeMessage(listed.ID))
			}
		}
		events := f.describeAuditLog(site, site+"-gateway-0000")
		for _, voter := range f.listNodes(site + "-gateway") {
			fmt.Fprintln(&text, "  audit log", voter, message.ComputeDigest([]byte(f.describeAuditLog(site, voter))))
		}
		for line := range strings.Lines(events) {
			if !strings.Contains(line, "~filler~") {
				text.WriteString(line)
			}
		}
	}
	return text.String()
}

func (f *testFleet) describeMessage(id message.ID) string {
	s := f.getStatus(id)
	text := fmt.Sprintln("  message", id, s.Number, s.Priority, s.MinFormat, s.Size, s.Digest, s.ContentType, s.Subject, s.Attributes,
		s.Outcome, s.AppliedOutcome, s.ThresholdCount, s.Required.Total, s.AcceptedAt.UnixNano(), s.CompletedAt.Unix(), s.Expired, s.Superseded)
	for _, peer := range f.mustCall(id.Sender.Site(), protocol.Request{Operation: &protocol.PeersQuery{ID: id}}).Peers.Peers {
		text += fmt.Sprintln("    peer", peer.Name, peer.State, peer.Required, peer.Reason, peer.Detail, peer.LateReceipt, peer.Applied)
	}
	return text
}

// describeAuditLog lists the events of one voter from before upgradeOutage.
func (f *testFleet) describeAuditLog(site, voter string) string {
	var text strings.Builder
	merge := audit.Merge{
		Voters: []string{voter}, Head: &f.mustCall(site, protocol.Request{Operation: &protocol.HealthQuery{}}).Health.AuditHead,
		Filter: audit.Filter{Until: audit.ConvertTime(f.GetWallTime().Add(upgradeOutage / 2))},
		Fetch: func(voter string, query audit.Query) (*audit.Page, error) {
			return f.mustCall(site, protocol.Request{Operation: &protocol.AuditQuery{Voter: voter, Query: query}}).Audit, nil
		},
		HandleEvents: func(events []audit.Event) error {
			for _, e := range events {
				if e.Kind == audit.KindSettings || e.Kind == audit.KindImmobilize && e.Caller == "" {
					continue // The converter gives a ledger of the first release its settings, which ends its immobilizations.
				}
				fmt.Fprintln(&text, "  event", e.Position.Number, e.Kind, e.Time.ToUTC().Format(time.RFC3339Nano), e.Caller, e.Message, e.Site,
					slices.Collect(e.Members.All()), e.Zones, e.State, e.Detail, e.Duration, e.Publication, e.Decision)
			}
			return nil
		},
		HandleGap: func(gap audit.Gap) error { return fmt.Errorf("the audit log of %s has the gap %+v", voter, gap) },
	}
	// A follower applies the entry of the leader's last event only after the next heartbeat.
	f.Run(2 * health.HeartbeatInterval)
	requireNoError(f.t, merge.Run())
	return text.String()
}

// describeStandingState prints what the descriptions of the releases without histories lack.
func (f *testFleet) describeStandingState(site string) string {
	var text strings.Builder
	call := func(operation protocol.Operation) *protocol.Response {
		return f.mustCall(site, protocol.Request{Operation: operation})
	}
	settings := call(&protocol.HealthQuery{}).Health.Settings
	fmt.Fprintln(&text, "state", site, settings.RobotClasses, settings.Classes["robot"].ZoneState, settings.History, settings.PositionsNeverLapse, settings.TimeZone)
	for _, zone := range call(&protocol.ZonesQuery{}).Zones.Zones {
		for _, holder := range zone.Holders {
			fmt.Fprintln(&text, "  closure", zone.Zone, holder.Name, holder.ClosureID, holder.Reason, holder.Caller, holder.ClosedAt.UnixNano(), holder.PayloadSize)
		}
	}
	for _, member := range call(&protocol.MembersQuery{}).Members.Members {
		if parked := member.Parked; parked != nil {
			fmt.Fprintln(&text, "  parked", member.Name, parked.Reason, parked.Caller, parked.Since.UnixNano(), "machine", member.MachineID)
		}
	}
	for _, listed := range f.listGoldenMessages(site) {
		if listed.ResultCount > 0 {
			for _, peer := range call(&protocol.PeersQuery{ID: listed.ID, FailedOnly: true}).Peers.Peers {
				fmt.Fprintln(&text, "  result", listed.ID, peer.Name, peer.Result.Code, peer.Result.Detail)
			}
		}
	}
	for _, description := range call(&protocol.ArtifactsQuery{}).Artifacts {
		text.WriteString(describeArtifact(call(&protocol.ArtifactsQuery{Artifact: description.Plan.Artifact}).Artifacts[0]))
	}
	f.Enter(site+"-gateway-0000", func(_ monotonic.Time, target *engine.Engine) {
		text.WriteString(describeDelegation(roster.FindSite(site, target.GetRosters())))
	})
	return text.String()
}

func describeArtifact(description protocol.ArtifactDescription) string {
	text := fmt.Sprintln("  artifact", description.Plan.Artifact)
	for _, entry := range description.Catalog {
		text += fmt.Sprintln("    version", entry.Version.Name, entry.Version.Size, entry.Version.Digest, entry.Version.ContentType)
	}
	for _, assignment := range description.Plan.Assignments {
		text += fmt.Sprintln("    assignment", assignment.ID, assignment.To, assignment.Version.Name, assignment.Priority, assignment.AssignedAt, assignment.Stage != nil)
	}
	for _, described := range description.Rollouts {
		rollout := described.Rollout
		text += fmt.Sprintln("    rollout", rollout.Start, rollout.Version.Name, rollout.Terms.To, rollout.Terms.Waves, rollout.Terms.Soak, rollout.StartedCount, rollout.StartedAt)
		text += fmt.Sprintln("      state", rollout.State, rollout.RemainingSoak != nil)
	}
	return text
}

func describeDelegation(site *roster.Roster) (text string) {
	if issuer := site.Issuer; issuer != nil {
		text = fmt.Sprintf("  issuer %x %v %d %s\n", issuer.Delegations[0].PublicKey, issuer.Lifetime, len(issuer.SealedKeys),
			message.ComputeDigest([]byte(issuer.SealedKeys[0].Ciphertext+issuer.Classes+issuer.TLSAuthorities)))
	}
	for _, token := range site.Tokens {
		text += fmt.Sprintf("  token %s %s %x %d %v %v %s %d %v\n",
			token.ID, token.Name, token.Digest, token.NotAfter, token.Actions, token.Sites, token.Class, token.MaxUseCount, token.Members)
	}
	return text
}
