package main

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/model/message"
)

const publishNoticeCommand = "publish - --sender s00/notices --to site=s00,class=robot"

func (o operator) listEvents(arguments string, expectedCode int) (events []client.SiteEvent) {
	o.Helper()
	for line := range strings.Lines(o.runCommand("events --json "+arguments, expectedCode)) {
		var event client.SiteEvent
		o.requireNoError(json.Unmarshal([]byte(line), &event))
		events = append(events, event)
	}
	return events
}

func listKinds(events []client.SiteEvent) (kinds []string) {
	for _, event := range events {
		kinds = append(kinds, strings.TrimSpace(event.Kind+" "+event.State))
	}
	return slices.Compact(kinds)
}

func TestEventsAreSelectedByKindCursorAndToken(t *testing.T) {
	o := startOperator(t)
	o.publishMessage(publishClosureCommand, 0)
	o.waitForAllPeers(o.publishMessage(publishNoticeCommand+" --min-format 2", exitCodeFailed).ID)
	o.runCommand("members immobilize s00-robot-0001 --for 1h --reason chocked", 0)
	formatFlag := func(claims token.Claims) string { return " --token " + token.Issue(o.Authority.Key, claims) }
	read := []token.Action{token.Read}
	first := o.listEvents("--site s00 --kind outcome", 0)[0]
	for arguments, expected := range map[string][]string{
		"--site s00 --kind outcome,immobilize": {"outcome complete", "outcome failed", "immobilize"},
		"--site s00 --kind refusal,result":     {"refusal refused"},
		"--kind outcome --after " + first.ID:   {"outcome failed"},
		// A gateway of another site has no replica of this ledger.
		"--site s00 --kind publish --api " + o.URLs[3]:                                                    {"publish"},
		"--site s00 --after now --kind outcome":                                                           nil,
		"--site s00" + formatFlag(token.Claims{Actions: read, Senders: []message.Sender{"s00/closures"}}): {"outcome complete"},
		"--kind outcome" + formatFlag(token.Claims{Actions: read, Sites: []string{"s01"}}):                nil,
	} {
		if actual := listKinds(o.listEvents(arguments, 0)); !slices.Equal(actual, expected) {
			t.Errorf("events %s has %q, expected %q", arguments, actual, expected)
		}
	}
	o.runCommand("events --site s00 --kind member", 0, "immobilize  s00-robot-0001  chocked  by admin")
	o.runCommand("events --after "+first.Cursor+"000", exitCodePending, "gap", "not in the ledger's history")
	o.runCommand("events", cli.ExitCodeUsage, "site", "is required")
	o.runCommand("events --after yesterday", cli.ExitCodeUsage, "yesterday")
	o.runCommand("events --site s00 --kind door", cli.ExitCodeUsage, `kind "door"`)
	o.runCommand("events --site s01 --after "+first.Cursor, cli.ExitCodeError, "not the site of the cursor")
	o.runCommand("events --site s00"+formatFlag(token.Claims{Actions: read, Sites: []string{"s01"}}), cli.ExitCodeError, "outside the sites")
	o.runCommand("events --site s00"+formatFlag(token.Claims{Actions: []token.Action{token.Publish}}), cli.ExitCodeError, "lacks the action read")
}

func TestFollowerGetsEachOutcomeOnceWhileEveryGatewayRestarts(t *testing.T) {
	o := startOperator(t)
	gateways := []string{"s00-gateway-0000", "s00-gateway-0001", "s00-gateway-0002"}
	var followed []string
	expectedID := ""
	for event, err := range o.Client.WatchEvents(o.Context(), client.EventOptions{Site: "s00", Kinds: []string{client.KindOutcome}, After: client.AfterNow, Follow: true}) {
		o.requireNoError(err)
		if event.Kind == client.KindCursor && expectedID != "" {
			continue
		}
		if event.Message != expectedID || event.Kind == client.AuditGap {
			t.Fatalf("the event is %+v, expected the outcome of %s", event, expectedID)
		}
		if expectedID != "" {
			followed = append(followed, event.ID)
		}
		if len(followed) == len(gateways) {
			break
		}
		o.StopNode(gateways[len(followed)])
		expectedID = o.publishMessage(publishNoticeCommand, 0).ID
		o.StartNode(gateways[len(followed)])
		o.WaitUntilReady(gateways[len(followed)])
	}
	var stored []string
	for _, event := range o.listEvents("--site s00 --kind outcome", 0) {
		stored = append(stored, event.ID)
	}
	if !slices.Equal(stored, followed) {
		t.Errorf("the IDs are %q, and the follower got %q", stored, followed)
	}
}
