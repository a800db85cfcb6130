package main

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// newClosureMessage returns a safety message to the robots of site, which requires those in zone.
func newClosureMessage(sender string, index int, zone string) *record.Publish {
	p := newPublish(sender, index)
	p.IssueIndex, p.Priority, p.Subject, p.Targets = 0, "safety", zone, record.SelectNames(record.GetSite(sender), record.ClassRobot)
	p.Retention = drawElement([]time.Duration{2 * time.Second, 30 * time.Second, 30 * time.Second})
	return p
}

// raceClosureMessages publishes two messages at once with the same if_latest, and follows the clearance of the accepted one.
func (l *load) raceClosureMessages(ctx context.Context, site string) {
	apis, latestIDs := []*client.Client{l.newClient(site), l.newClient(site)}, map[string]string{}
	var followers sync.WaitGroup
	defer followers.Wait()
	for index := 0; l.continueAfter(ctx, 800*time.Millisecond); index += len(apis) {
		zone := drawElement(record.Zones)
		var group sync.WaitGroup
		var rivals []*record.Publish
		for offset, api := range apis {
			p := newClosureMessage(site+"/closures", index+offset, zone)
			if site == "south" { // It would forget the key before the last repetition of a slow call.
				p.Retention = record.LongRetention / 2
			}
			p.IfLatest, rivals = cmp.Or(latestIDs[zone], "none"), append(rivals, p)
			group.Go(func() {
				// The chain needs every outcome, so an unknown one is repeated with its key.
				var status *client.Status
				var rejectionCode int
				p.Start = retryCall(ctx, func() (err error) {
					status, err = api.Publish(ctx, buildPublication(p))
					if rejectionCode = getRejectionCode(err); rejectionCode != 0 {
						return nil
					}
					return err
				}).Start
				l.recordPublish(p, status, rejectionCode)
			})
		}
		group.Wait()
		for _, p := range rivals {
			if p.ID != "" {
				latestIDs[zone] = p.ID
				followers.Go(func() { l.followClosureMessage(ctx, apis[0], p) })
			}
		}
	}
}

func (l *load) readMessageClearance(ctx context.Context, p *record.Publish, zone string, level client.Level, wait string) {
	answer := l.sendOnce(ctx, newRead("/v1/messages/%s/clearance?zone=%s&level=%s%s", p.ID, zone, level, wait))
	l.recordClearance(answer, record.Clearance{Site: record.GetSite(p.Sender), Zone: zone, MessageID: p.ID, Level: level})
}

// followClosureMessage reads the peers right after each clearance and status, so that they contradict one that precedes a receipt.
func (l *load) followClosureMessage(ctx context.Context, api *client.Client, p *record.Publish) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		template := record.Clearance{Site: record.GetSite(p.Sender), Zone: p.Subject, MessageID: p.ID, Level: client.LevelDelivered}
		l.recordClearanceEvents(ctx, newRead("/v1/messages/%s/clearance/events?zone=%s", p.ID, p.Subject), 5*time.Second, template)
	})
	for round := range 12 {
		zone, level := p.Subject, drawElement(levels)
		if rand.IntN(20) == 0 {
			zone = drawElement(record.Zones)
		}
		l.readMessageClearance(ctx, p, zone, level, drawElement([]string{"", "&wait=300ms"}))
		answer := l.sendOnce(ctx, newRead("/v1/messages/%s?level=%s&wait=50ms", p.ID, level))
		if status := decodeBody[client.Status](answer); status.Outcome != "" {
			l.recordStatus(answer.Interval, status, level, answer.code)
		}
		l.recordPeers(ctx, api, p.ID)
		if round == 2 && rand.IntN(10) == 0 && record.GetSite(p.Sender) == "north" { // South could purge it first.
			l.expireMessage(ctx, p.ID)
		}
		sleepFor(ctx, time.Duration(round)*100*time.Millisecond) // The last rounds follow the robots' commits.
	}
}

// immobilizeRobots omits a robot from a closure message, so that only an immobilization lets its zone be clear.
func (l *load) immobilizeRobots(ctx context.Context, site string) {
	api := l.newClient(site)
	for index := 1; l.continueAfter(ctx, rand.N(time.Second)); index++ {
		name := drawElement(record.SelectNames(site, record.ClassRobot))
		robot, err := api.GetMember(ctx, name)
		if err != nil || len(robot.Zones) == 0 {
			continue
		}
		p := newClosureMessage(site+"/immobilized", index, robot.Zones[0])
		p.Targets, p.Retention = slices.DeleteFunc(p.Targets, func(target string) bool { return target == name }), 30*time.Second
		if l.publishOnce(ctx, api, p); p.ID == "" {
			continue
		}
		// A statement counts only once the robot's permit has ended. These last that long, and the drawn ones replace them.
		leading := []time.Duration{time.Minute, time.Minute, time.Minute}
		for _, duration := range slices.Concat(leading, drawElement([][]time.Duration{{500 * time.Millisecond}, {time.Second}, {time.Minute, 0}})) {
			start := record.GetTime()
			_, err := api.ImmobilizeMember(ctx, name, client.Immobilization{Duration: client.Duration(duration), Reason: "fault check"})
			l.writeEvent(record.Event{Immobilization: &record.Immobilization{Interval: record.EndInterval(start), Device: name, Duration: duration, IsConfirmed: err == nil}})
			if code := getRejectionCode(err); code != 0 { // The robot may have moved or started since the ticket.
				l.recordComparison("status_code", "immobilize "+name, code, http.StatusPreconditionFailed)
			}
			for range 12 {
				l.readMessageClearance(ctx, p, p.Subject, client.LevelDelivered, "")
				sleepFor(ctx, 100*time.Millisecond)
			}
		}
	}
}
