package main

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
)

// mapFlags publishes versions of one subject. Standard input is the old version, and os.DevNull the new one.
const mapFlags = " --sender s00/maps --subject map --retention 720h --to "

func (o operator) checkTargets(id string, expected ...string) {
	o.Helper()
	page, err := o.Client.ListPeers(o.Context(), id, client.PeerFilter{})
	o.requireNoError(err)
	var names []string
	for _, peer := range page.Peers {
		names = append(names, peer.Name)
	}
	if !slices.Equal(names, expected) {
		o.Errorf("message %s has the targets %v, expected %v", id, names, expected)
	}
}

func TestResendReachesPendingAndUnappliedTargetsWithTheOriginalRetention(t *testing.T) {
	o := startOperator(t)
	o.StopNode("s00-robot-0001")
	id := o.publishMessage("publish -"+mapFlags+"site=s00,class=robot --threshold 2", 0).ID
	pending := o.publishMessage("messages resend "+id+" - --resend-to undelivered --wait 0 --idempotency-key pending", exitCodePending)
	o.checkTargets(pending.ID, "s00-robot-0001")

	// No application runs on these robots, so none has applied the message.
	o.runCommand("messages expire "+id, 0)
	resent := o.publishMessage("messages resend "+id+" - --wait 0", exitCodePending)
	o.checkTargets(resent.ID, "s00-robot-0000", "s00-robot-0001", "s00-robot-0002")
	if retention := resent.ExpiresAt.Sub(resent.AcceptedAt); retention != 720*time.Hour {
		t.Errorf("the copy has a retention of %s, expected 720h", retention)
	}
}

func TestResendOmitsOnlyTheTargetsOfNewerVersions(t *testing.T) {
	o := startOperator(t)
	first := o.publishMessage("publish -"+mapFlags+"site=s00,class=robot", 0).ID
	o.runCommand("publish -"+mapFlags+"site=s01,class=robot", 0)
	newer := o.publishMessage("publish "+os.DevNull+mapFlags+"name=s00-robot-0001", 0).ID
	resent := o.publishMessage("messages resend "+first+" -", 0).ID
	o.checkTargets(resent, "s00-robot-0000", "s00-robot-0002")
	o.runCommand("messages resend "+first+" -", 0, "already accepted: "+resent)
	o.checkTargets(o.publishMessage("messages resend "+newer+" "+os.DevNull, 0).ID, "s00-robot-0001")
	o.runCommand("messages expire "+newer, 0, "a wiped or returning device now gets that version")
}

func TestResendKeepsTheRequiredTargetsAndTheThreshold(t *testing.T) {
	o := startOperator(t)
	o.StopNode("s00-robot-0001")
	o.StopNode("s00-robot-0002")
	// No application runs on these robots, so a copy has all three as targets unless --resend-to narrows it.
	for index, test := range []struct {
		publishFlags, resendFlags                            string
		targetCount, requiredCount, thresholdCount, exitCode int
	}{
		{"--threshold 1", "--wait 0", 3, 3, 2, exitCodePending},
		{"--threshold 1", "--threshold 1", 3, 3, 1, 0},
		{"--threshold 1", "--threshold all --wait 0", 3, 3, 3, exitCodePending},
		{"--threshold 1", "--resend-to undelivered --wait 0", 2, 2, 1, exitCodePending},
		{"--require name=s00-robot-0000", "--wait 0", 3, 3, 3, exitCodePending},
		{"--require name!=s00-robot-0002 --threshold 50%", "--wait 0", 3, 2, 2, exitCodePending},
		{"--require name=s00-robot-0000", "--resend-to undelivered --wait 0", 2, 2, 2, exitCodePending},
	} {
		id := o.publishMessage(fmt.Sprintf("publish - --sender s00/maps%d --to site=s00,class=robot %s", index, test.publishFlags), 0).ID
		resent := o.publishMessage("messages resend "+id+" - "+test.resendFlags, test.exitCode)
		if resent.Targets.Total != test.targetCount || resent.Required.Total != test.requiredCount || resent.ThresholdCount != test.thresholdCount {
			t.Errorf("the copy needs %d of %d required among %d targets, expected %+v", resent.ThresholdCount, resent.Required.Total, resent.Targets.Total, test)
		}
	}
}

// A copy goes only to known targets, so it would be complete without a required member of the silent site.
func TestResendRefusesAMessageWithAnUnverifiedSite(t *testing.T) {
	o := startOperator(t)
	o.StopNode("s01-gateway-0000")
	o.StopNode("s01-gateway-0001")
	id := o.publishMessage("publish - --sender s00/maps --to class=robot --wait 0", exitCodePending).ID
	o.runCommand("messages resend "+id+" - --wait 0", 1, "may lack required members", "[s01]", "publish it again")
	o.runCommand("publish - --sender s00/maps --to class=robot --resend-to unapplied --resend-of "+id, 1, "may lack required members")
	o.runCommand("publish - --sender s00/maps --to site=s00 --resend-to unapplied --resend-of "+id, 0)
	complete := o.publishMessage("publish - --sender s00/maps --to class=robot --threshold 1", 0).ID
	o.runCommand("messages resend "+complete+" - --threshold 1", 0)
}

func TestCompleteResendHasReachedADeviceThatLackedTheMessage(t *testing.T) {
	o := startOperator(t)
	o.StopNode("s00-robot-0001")
	o.StopNode("s00-robot-0002")
	// No application runs on s00-robot-0000, so it has the message and is a target of the copy.
	id := o.publishMessage("publish - --sender s00/maps --to site=s00,class=robot --threshold 1", 0).ID
	resent, err := o.Client.ResendMessage(o.Context(), client.Resend{ID: id, Payload: []byte("payload")})
	o.requireNoError(err)
	o.waitUntilPrinted("messages list --peer s00-robot-0000 --limit 1", 0, resent.ID, "delivered")
	o.runCommand("status "+resent.ID, exitCodePending)
	o.StartNode("s00-robot-0001")
	o.runCommand("status "+resent.ID+" --wait 1m", 0)
}

func TestResendOmitsTheTargetsOfEveryLaterVersion(t *testing.T) {
	o := startOperator(t)
	for index, test := range []struct{ earlierFlags, laterFlags string }{
		{"--subject map@v1", "--subject map@v2"},
		{"--subject speed", "--subject speed --content-type text/plain"},
	} {
		publish := fmt.Sprintf("publish - --sender s00/maps%d --to ", index)
		id := o.publishMessage(publish+"site=s00,class=robot "+test.earlierFlags, 0).ID
		o.runCommand(publish+"name=s00-robot-0001 "+test.laterFlags, 0)
		o.checkTargets(o.publishMessage("messages resend "+id+" -", 0).ID, "s00-robot-0000", "s00-robot-0002")
	}
}

func TestWiderResendReachesTheFurtherTargets(t *testing.T) {
	o := startOperator(t)
	o.StopNode("s00-robot-0001")
	id := o.publishMessage("publish - --sender s00/maps --to site=s00,class=robot --threshold 2", 0).ID
	o.checkTargets(o.publishMessage("messages resend "+id+" - --resend-to undelivered --wait 0", exitCodePending).ID, "s00-robot-0001")
	o.checkTargets(o.publishMessage("messages resend "+id+" - --wait 0", exitCodePending).ID, "s00-robot-0000", "s00-robot-0001", "s00-robot-0002")
}
