package main

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

func TestMembersShowListsWhatARobotLacksFromEverySite(t *testing.T) {
	o := startOperator(t)
	const robot, localCount = "s00-robot-0001", 25
	waitForReport := func(name, description string, condition func(*client.MemberReport) bool) (report *client.MemberReport) {
		apitest.WaitUntil(t, description, func() bool {
			var err error
			report, err = o.Client.GetMemberReport(t.Context(), name)
			return err == nil && condition(report)
		})
		return report
	}
	report := waitForReport(robot, "the robot has a lease", func(report *client.MemberReport) bool { return report.Lease.State == client.LeaseGranted })
	if link := report.Link; link.RoundTripMillis <= 0 || link.SentPackets == 0 || link.BytesPerSecond == 0 || !report.CertificateExpiresAt.After(time.Now()) {
		t.Errorf("link is %+v and certificate_expires_at is %s, expected measurements and a later time", link, report.CertificateExpiresAt)
	}
	waitForReport("s01-gateway-0001", "a gateway has a certificate and no link", func(report *client.MemberReport) bool {
		return report.Link == nil && report.LinkUnknown == "" && report.CertificateExpiresAt.After(time.Now())
	})

	o.StopNode(robot)
	var localIDs []string
	for range localCount {
		status, err := o.Client.Publish(t.Context(), client.Publication{Sender: "s00/notices", To: "name=" + robot, Subject: "shift"})
		testcheck.RequireNoError(t, err)
		localIDs = append(localIDs, status.ID)
	}
	remote, err := o.Client.Publish(t.Context(), client.Publication{Sender: "s01/closures", To: "name=" + robot, Priority: "safety"})
	testcheck.RequireNoError(t, err)
	report = waitForReport(robot, "the robot is unreachable", func(report *client.MemberReport) bool {
		return report.Member.Connection == client.Unreachable && report.Link == nil && len(report.Pending.UnknownSites) == 0
	})
	if senders := report.Pending.Senders; len(senders) != 2 || senders[0].Messages[0].ID != remote.ID || senders[0].Messages[0].Cause != client.CauseUnreachable ||
		senders[1].FormatCount() != "25" || len(senders[1].Messages) != 10 || senders[1].Messages[9].BlockedBy != localIDs[0] {
		t.Errorf("senders is %+v, expected %s and then 10 of %d", senders, remote.ID, localCount)
	}
	if report.LinkUnknown == "" || !report.CertificateExpiresAt.IsZero() || report.Lease.State == client.LeaseGranted {
		t.Errorf("report is %+v, expected an unknown link and certificate, and no lease", report)
	}
	o.runCommand("members show "+robot, 0, "unreachable", localIDs[0], "s00/notices has 25 pending messages")
	var complete client.MemberReport
	testcheck.RequireNoError(t, json.Unmarshal([]byte(o.runCommand("members show --all --json "+robot, 0)), &complete))
	local := complete.Pending.Senders[slices.IndexFunc(complete.Pending.Senders, func(sender client.PendingSender) bool { return sender.Sender == "s00/notices" })]
	if !slices.EqualFunc(local.Messages, localIDs, func(pending client.PendingMessage, id string) bool { return pending.ID == id }) {
		t.Errorf("--all lists %+v, expected %v", local.Messages, localIDs)
	}
	for _, filter := range []client.PendingFilter{{After: "3"}, {Sender: "s00/notices", After: "x"}, {Limit: client.MaxPendingLimit + 1}} {
		if _, err := o.Client.ListPendingMessages(t.Context(), robot, filter); client.GetStatusCode(err) != http.StatusBadRequest {
			t.Errorf("filter %+v gives the error %v, expected status 400", filter, err)
		}
	}
	o.runCommand("members show no-such-robot", 1)
	checkReportOfSiteToken(t, o, robot)

	o.StartNode(robot)
	waitForReport(robot, "nothing is pending", func(report *client.MemberReport) bool {
		return len(report.Pending.Senders)+len(report.Pending.UnknownSites) == 0
	})
	o.StopNode("s01-gateway-0000")
	o.StopNode("s01-gateway-0001")
	waitForReport(robot, "s01 is unknown", func(report *client.MemberReport) bool { return slices.Contains(report.Pending.UnknownSites, "s01") })
	if output := o.runCommand("members show "+robot, 0, "Unknown: the messages from"); strings.Contains(output, "No message is pending") {
		t.Errorf("the output denies pending messages although a site is unknown: %s", output)
	}
}

// checkReportOfSiteToken requires that robot, of s00, has pending messages from s00/notices and s01/closures.
func checkReportOfSiteToken(t *testing.T, o operator, robot string) {
	secret := strings.TrimSpace(o.runCommand("tokens create team --action read --site s00 --dir "+o.Directory, 0))
	scoped, err := client.New(client.Config{Addresses: o.URLs, Token: secret})
	testcheck.RequireNoError(t, err)
	defer scoped.Close()
	report, err := scoped.GetMemberReport(t.Context(), robot)
	testcheck.RequireNoError(t, err)
	isForeign := func(sender client.PendingSender) bool { return sender.Sender == "s01/closures" }
	if slices.ContainsFunc(report.Pending.Senders, isForeign) || !slices.Contains(report.Pending.UnknownSites, "s01") {
		t.Errorf("pending is %+v, expected s01 only among the unknown sites", report.Pending)
	}
	_, reportErr := scoped.GetMemberReport(t.Context(), "s01-robot-0000")
	_, listErr := scoped.ListPendingMessages(t.Context(), robot, client.PendingFilter{Sender: "s01/closures"})
	if client.GetStatusCode(reportErr) != http.StatusForbidden || client.GetStatusCode(listErr) != http.StatusForbidden {
		t.Errorf("the errors for a member and a sender of s01 are %v and %v, expected status 403", reportErr, listErr)
	}
}

func TestMembersShowAsksARelayThatIsNoGateway(t *testing.T) {
	t.Parallel()
	fleet := apitest.StartFleetFrom(t, `
classes: {hub: {relay: true, formats: [1, 2], rate: 1Gbit, buffer: 16MiB}}
limits: {robot_classes: [robot]}
sites:
  - name: s00
    gateways: [{address: ADDRESS}, {address: ADDRESS}, {address: ADDRESS}]
    devices: [{class: hub, address: ADDRESS}, {class: hub, address: ADDRESS}, {class: hub, address: ADDRESS}, {class: scanner, count: 6}]
`)
	for _, member := range fleet.Members {
		apitest.WaitUntil(t, "the relay of "+member.Name+" has answered", func() bool {
			report, err := fleet.Client.GetMemberReport(t.Context(), member.Name)
			return err == nil && report.Lease.State == client.LeaseGranted && (report.Link != nil) == (report.Member.Role == "leaf")
		})
	}
}
