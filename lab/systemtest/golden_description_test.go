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
			if member.Class == "robot" {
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
