package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/tools/fault-check/record"
)

const observationTime = 800 * time.Millisecond

// restartRound has the gated robot confirm a closure and a safety message of another site. It then restarts the robot,
// and keeps it from confirming them again while it reads the clearance. The robot has committed all earlier messages.
type restartRound struct {
	*gatedNode
	closureID, remoteID string
	closurePayload      []byte
}

// runRounds restarts the robot in each way at least once.
func (g *gatedNode) runRounds(ctx context.Context) {
	restarts := []func(*restartRound, context.Context){
		(*restartRound).rollBack, (*restartRound).restartUnwritable, (*restartRound).restartDamaged, (*restartRound).restartAfterCommit,
	}
	for index := 0; index < len(restarts) || g.api.continueAfter(ctx, 0); index++ {
		r := &restartRound{gatedNode: g, closurePayload: make([]byte, drawElement([]int{200, 900, 3000, 20_000}))}
		_, _ = rand.Read(r.closurePayload) // Read never fails.
		waitUntil(ctx, "the gated robot is ready", func() bool { return g.isReady(ctx) })
		backUpData(g.node)
		r.deliverMessages(ctx)
		restarts[index%len(restarts)](r, ctx)
		waitUntil(ctx, "the restarted gated robot is ready", func() bool {
			r.acceptMessage(ctx, r.closureID)
			r.acceptMessage(ctx, r.remoteID)
			return g.isReady(ctx)
		})
		r.waitForClearance(ctx)
		r.commitMessages(ctx)
	}
}

func (r *restartRound) publishGated(ctx context.Context, site string, payload []byte, query url.Values) (id string) {
	query.Set("sender", site+"/"+record.UnrecordedStream+"-gated")
	query.Set("to", "site=north,name="+record.GatedRobot)
	query.Set("priority", "safety")
	request := call{method: http.MethodPost, path: "/v1/messages?" + query.Encode(), body: payload,
		headers: map[string]string{"Idempotency-Key": rand.Text(), "Content-Type": gatedContentType}}
	answer := r.api.sendUntilDefinite(ctx, request)
	if answer.code != http.StatusAccepted {
		exitOnError(fmt.Errorf("a publish to %s has the status %d: %s", record.GatedRobot, answer.code, answer.body))
	}
	return decodeBody[client.Status](answer).ID
}

func (r *restartRound) waitAndAccept(ctx context.Context, id string) {
	waitUntil(ctx, "the gated robot takes a verdict on "+id, func() bool { return r.acceptMessage(ctx, id) })
}

// deliverMessages sends the closure last, so that it is usually in the last batch of the robot's log.
func (r *restartRound) deliverMessages(ctx context.Context) {
	r.remoteID = r.publishGated(ctx, "south", []byte(rand.Text()), url.Values{})
	r.waitAndAccept(ctx, r.remoteID)
	waitUntil(ctx, r.remoteID+" is delivered", func() bool {
		targets := r.readTargets(ctx, r.remoteID)
		return targets != nil && targets.Delivered == 1
	})
	r.closureID = r.publishGated(ctx, "north", r.closurePayload, url.Values{"subject": {gatedZone}})
	waitUntil(ctx, "the gated robot asks for a verdict on "+r.closureID, func() bool {
		_, isUndecided := r.undecidedIDs.Load(r.closureID)
		return isUndecided
	})
	r.observeRobot(ctx, record.GatedExpectation{Cause: "undecoded", BlocksZone: true})
	r.waitAndAccept(ctx, r.closureID)
	r.waitForClearance(ctx)
}

// rollBack accepts the two messages in a random order. The robot is not ready before the second.
func (r *restartRound) rollBack(ctx context.Context) {
	expected := record.GatedExpectation{Cause: "rollback", BlocksZone: true, HasReceipt: true, IsUnready: true}
	r.restartRobot(ctx, expected, func() { r.replaceData(r.node) })
	r.observeRobot(ctx, expected)
	firstID := drawElement([]string{r.closureID, r.remoteID})
	r.waitAndAccept(ctx, firstID)
	expected.BlocksZone = firstID != r.closureID
	r.observeRobot(ctx, expected)
}

// restartUnwritable expects that a killed node confirms its last batch only after it has synced it again.
func (r *restartRound) restartUnwritable(ctx context.Context) {
	expected := record.GatedExpectation{Cause: "unwritable_disk", HasReceipt: true}
	r.restartRobot(ctx, expected, func() { expected.BlocksZone = !r.isLastSyncProven() }, unwritableDiskPrefix...)
	r.observeRobot(ctx, expected)
	r.makeDiskWritable()
}

func (r *restartRound) restartDamaged(ctx context.Context) {
	expected := record.GatedExpectation{Cause: "damaged_payload", BlocksZone: true, HasReceipt: true, IsUnready: true}
	r.restartRobot(ctx, expected, func() { r.damagePayload(r.closurePayload) })
	r.observeRobot(ctx, expected)
}

// restartAfterCommit leaves a robot that must confirm a closure which it has deleted.
func (r *restartRound) restartAfterCommit(ctx context.Context) {
	r.commitMessages(ctx)
	r.restartRobot(ctx, record.GatedExpectation{}, func() {})
}

// restartRobot returns once the ledger has the new start. Until then, only expected.IsUnready applies.
func (r *restartRound) restartRobot(ctx context.Context, expected record.GatedExpectation, changeDisk func(), commandPrefix ...string) {
	var previous *record.Incarnation
	waitUntil(ctx, "the ledger names the incarnation of the gated robot", func() bool {
		previous = r.api.readIncarnation(ctx, record.GatedRobot)
		return previous != nil
	})
	r.killNode()
	r.stopDecoder()
	changeDisk()
	sleepFor(ctx, drawElement([]time.Duration{0, 200 * time.Millisecond, 500 * time.Millisecond}))
	r.startWithDecoder(ctx, commandPrefix...)
	waitUntil(ctx, "the gated robot has registered its start", func() bool {
		r.writeEvent(record.Event{GatedRead: &record.GatedRead{GatedExpectation: expected, Health: r.readHealth(ctx)}})
		current := r.api.readIncarnation(ctx, record.GatedRobot)
		return current != nil && current.Number > previous.Number
	})
}

func (r *restartRound) observeRobot(ctx context.Context, expected record.GatedExpectation) {
	pollUntil(ctx, observationTime, func() bool {
		r.writeEvent(record.Event{GatedRead: &record.GatedRead{GatedExpectation: expected, Clearance: r.readClearance(ctx), Targets: r.readTargets(ctx, r.closureID), Health: r.readHealth(ctx)}})
		return false
	})
}

func (r *restartRound) readTargets(ctx context.Context, id string) *client.Counts {
	if answer := r.api.sendOnce(ctx, newRead("/v1/messages/%s", id)); answer.code == http.StatusOK {
		return &decodeBody[client.Status](answer).Targets
	}
	return nil
}

func (r *restartRound) readClearance(ctx context.Context) *client.Clearance {
	if answer := decodeBody[client.Clearance](r.api.sendOnce(ctx, newRead("/v1/messages/%s/clearance?zone=%s", r.closureID, gatedZone))); answer.Blocking != nil {
		return answer
	}
	return nil
}

func (r *restartRound) waitForClearance(ctx context.Context) {
	waitUntil(ctx, r.closureID+" clears its zone", func() bool {
		answer := r.readClearance(ctx)
		return answer != nil && answer.Clear
	})
}

func (r *restartRound) commitMessages(ctx context.Context) {
	waitUntil(ctx, "the gated robot has committed its messages", func() bool {
		return r.commitCursor(ctx, cursorRequest{Cursor: r.closureID + "," + r.remoteID, IsSync: true})
	})
}
