package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// runProbes runs the clients of ProfileProbe.
func (l *load) runProbes(ctx context.Context) {
	l.startSites(ctx, record.Sites...)
	robot, tokens := newGatedRobot(ctx, l), newTokenProbe(ctx, l)
	feedContext, stopFeed := context.WithCancel(ctx)
	var feed, group sync.WaitGroup
	feed.Go(func() {
		for api := l.newClient("north"); sleepFor(feedContext, 300*time.Millisecond); {
			l.reportPositions(ctx, api, "north", map[string][]string{record.GatedRobot: {gatedZone}})
		}
	})
	group.Go(func() { robot.runRounds(ctx) })
	group.Go(func() { tokens.sendRequests(ctx) })
	group.Go(func() { tokens.revokeTokens(ctx) })
	for _, gateway := range l.gatewayNames {
		group.Go(func() { tokens.probeRestarts(ctx, gateway) })
	}
	for _, monitor := range record.SelectNames("", record.ClassMonitor) {
		for _, site := range record.Sites {
			group.Go(func() { l.publishToMonitor(ctx, site, monitor) })
		}
		group.Go(func() { l.readIncarnations(ctx, monitor) })
	}
	group.Go(func() { l.overloadGateways(ctx) })
	group.Wait()
	log.Print("the load has ended")
	l.readFinalStates(ctx)
	tokens.sendRevokedTokens(ctx)
	inputProbe{l, robot}.sendAll(ctx)
	l.exhaustSenders(ctx, "south")
	stopFeed()
	feed.Wait()
}

// publishToMonitor publishes retained messages. The receipts of the scanners beside the monitor show when its site has them.
func (l *load) publishToMonitor(ctx context.Context, site, monitor string) {
	api := l.newClient(site)
	var group sync.WaitGroup
	defer group.Wait()
	for index := 1; l.continueAfter(ctx, rand.N(800*time.Millisecond)); index++ {
		p := newPublish(site+"/to-"+monitor, index)
		p.Targets, p.Priority = append(record.SelectNames(record.GetSite(monitor), record.ClassScanner), monitor), drawElement([]string{"safety", "safety", "safety", "bulk"})
		p.Size = drawElement([]int{64, 64, 64, 64, 1100, 1100, 1100, 9000, 40_000})
		if l.publishOnce(ctx, api, p); p.ID != "" {
			group.Go(func() { l.watchPeers(ctx, api, p.ID) })
		}
	}
}

// readIncarnation returns nil unless the device's ledger answers.
func (l *load) readIncarnation(ctx context.Context, device string) *record.Incarnation {
	answer := l.sendOnce(ctx, newRead("/v1/members/%s", device))
	if number := decodeBody[client.Member](answer).Incarnation; number > 0 {
		return &record.Incarnation{Interval: answer.Interval, Device: device, Number: number}
	}
	return nil
}

func (l *load) readIncarnations(ctx context.Context, device string) {
	for l.continueAfter(ctx, 20*time.Millisecond) {
		if answer := l.readIncarnation(ctx, device); answer != nil {
			l.writeEvent(record.Event{Incarnation: answer})
		}
	}
}

// overloadGateways exceeds one gateway's limit of 256 unanswered publishes for another site, and sends safety messages last.
func (l *load) overloadGateways(ctx context.Context) {
	const floodCount, safetyCount, reuseCount = 400, 4, 3
	index := 0
	newOverloadPublish := func(site, priority string) *record.Publish {
		index++
		p := newPublish(site+"/overload", index)
		p.IssueIndex, p.Priority, p.Size, p.Targets = 0, priority, 64, []string{drawElement(record.SelectNames(site, record.ClassScanner))}
		return p
	}
	for delay := 3 * time.Second; l.continueAfter(ctx, delay); delay = 6*time.Second + rand.N(8*time.Second) {
		siteIndex, priority := rand.IntN(len(record.Sites)), drawElement(priorities[1:])
		site, gateway := record.Sites[siteIndex], drawElement(record.SelectNames(record.Sites[1-siteIndex], record.ClassGateway))
		var group sync.WaitGroup
		var burst []*record.Publish
		for len(burst) < floodCount+safetyCount {
			if len(burst) == floodCount {
				priority = "safety"
			}
			p := newOverloadPublish(site, priority)
			burst = append(burst, p)
			group.Go(func() { l.postOnce(ctx, gateway, p) })
		}
		group.Wait()
		remainingCount := reuseCount
		for _, refused := range burst {
			if refused.RejectionCode == http.StatusTooManyRequests && remainingCount > 0 {
				remainingCount--
				p := newOverloadPublish(site, "normal")
				p.IdempotencyKey = refused.Key
				l.postUntilDefinite(ctx, p)
				l.recordComparison("rejected_absent", "other content with the key of the refused "+refused.Key, p.RejectionCode, 0)
			}
		}
	}
}

// exhaustSenders fills the table of senders, after which site accepts no new one.
func (l *load) exhaustSenders(ctx context.Context, site string) {
	const workerCount = 32
	post := func(senderIndex int64, priority, key string) response {
		return l.sendUntilDefinite(ctx, newPublishCall(client.Publication{Sender: fmt.Sprintf("%s/%s%d", site, record.UnrecordedStream, senderIndex),
			To: "site=" + site + ",name=" + site + "-g0", Priority: priority, Retention: record.LongRetention, Threshold: "all", IdempotencyKey: key, Payload: []byte(priority)}))
	}
	createSender := func(senderIndex int64, priority string) response {
		answer := post(senderIndex, priority, "first")
		l.writeEvent(record.Event{NewSender: &record.NewSender{Interval: answer.Interval, Priority: priority, StatusCode: answer.code}})
		return answer
	}
	expectSequence := func(description string, answer response, expected int) {
		status := decodeBody[client.Status](answer)
		l.recordComparison("rejected_absent", description, fmt.Sprint(answer.code, status.Sequence, status.Replayed), fmt.Sprint(http.StatusAccepted, expected, false))
	}
	var senderCount atomic.Int64
	// fillTable returns the first refused sender of each worker.
	fillTable := func(priority string) (refusedIndexes [workerCount]int64) {
		var group sync.WaitGroup
		for worker := range refusedIndexes {
			group.Go(func() {
				for isAccepted := true; isAccepted && senderCount.Load() < 2*record.MaxSenderCount; {
					refusedIndexes[worker] = senderCount.Add(1)
					isAccepted = createSender(refusedIndexes[worker], priority).code == http.StatusAccepted
				}
			})
		}
		group.Wait()
		return refusedIndexes
	}
	refusedIndexes := fillTable("normal")
	for _, index := range refusedIndexes {
		expectSequence("other content with the sender and the key of a 507", createSender(index, "safety"), 1)
	}
	fillTable("safety")
	expectSequence("an existing sender of a full site", post(refusedIndexes[0], "safety", "second"), 2)
}
