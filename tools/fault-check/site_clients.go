package main

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/tools/fault-check/record"
)

const keptCallCount = 300

func (s *site) startClients(ctx context.Context, clients *loopGroup) {
	for _, step := range []func(context.Context){s.observeSite, s.replayReport, s.replayCall} {
		clients.startLoop(ctx, step)
	}
	for index := range 4 {
		clients.startLoop(ctx, (&door{s, fmt.Sprint("door-", index), map[string]string{}}).holdZone)
	}
	for _, publisher := range []*sitePublisher{
		{s, "safety", 1024, 250 * time.Millisecond, 0}, {s, "normal", 8192, 120 * time.Millisecond, 0}, {s, "bulk", 200_000, 2 * time.Second, 0},
	} {
		clients.startLoop(ctx, publisher.publishMessage)
	}
	for _, name := range s.gatewayNames {
		api := s.connectTo([]string{s.urls[name]}, firstAttemptTimeout)
		clients.startLoop(ctx, func(ctx context.Context) {
			if p := s.drawAccepted(30); sleepFor(ctx, 130*time.Millisecond) && p != nil {
				s.recordMessage(ctx, api, p.ID)
			}
		})
	}
}

// answeredCall is a change with its call ID and its definite answer.
type answeredCall struct {
	call
	result      string
	lossVersion int64
}

func formatResult(answer response) string {
	return fmt.Sprintf("success=%t id=%s closure_id=%s", answer.code < http.StatusMultipleChoices,
		decodeBody[client.Status](answer).ID, decodeBody[client.ClosureResult](answer).ClosureID)
}

// sendChange is sendUntilDefinite for a call that replayCall may send again.
func (s *site) sendChange(ctx context.Context, c call) response {
	c, lossVersion := c.withHeader(client.CallIDHeader, cryptorand.Text()), s.lossVersion.Load()
	answer := s.sendUntilDefinite(ctx, c)
	s.listMutex.Lock()
	defer s.listMutex.Unlock()
	s.answeredCalls = append(s.answeredCalls[max(0, len(s.answeredCalls)-keptCallCount):], answeredCall{c, formatResult(answer), lossVersion})
	return answer
}

// replayCall sends a close, a release or a publish again. A call without a ticket is executed again if its result is lost.
func (s *site) replayCall(ctx context.Context) {
	sleepFor(ctx, 200*time.Millisecond)
	s.listMutex.Lock()
	original := drawElement(s.answeredCalls)
	s.listMutex.Unlock()
	isResultKept := func() bool { return original.lossVersion%2 == 0 && original.lossVersion == s.lossVersion.Load() }
	if isResultKept() {
		if answer := s.sendOnce(ctx, original.call); answer.isDefinite() && isResultKept() {
			s.recordComparison("one_result", original.method+" "+original.path, formatResult(answer), original.result)
		}
	}
}

// observeSite reads the site's phase and all its zones, as a dashboard does.
func (s *site) observeSite(ctx context.Context) {
	start := record.GetTime()
	if state := s.readSite(ctx, record.FailingSite); state.Quorum {
		s.writeEvent(record.Event{SiteAnswer: &record.SiteAnswer{Interval: record.EndInterval(start), History: state.History, Phase: state.Phase}})
	}
	answer := s.sendOnce(ctx, newRead("%s/zones?level=applied", sitePath))
	for _, zone := range decodeBody[client.ZoneStates](answer).Zones {
		s.writeEvent(record.Event{Clearance: &record.Clearance{Interval: answer.Interval, Site: record.FailingSite, Zone: zone.Zone, Level: client.LevelApplied, Answer: &zone.Clearance}})
	}
	sleepFor(ctx, 50*time.Millisecond)
}

func (s *site) readZoneClearance(ctx context.Context, zone string, level client.Level, wait string) (isClear bool) {
	answer := s.sendOnce(ctx, newRead("%s/zones/%s/clearance?level=%s%s", sitePath, zone, level, wait))
	return s.recordClearance(answer, record.Clearance{Site: record.FailingSite, Zone: zone, Level: level})
}

// closeZone returns a closure without a release, which the caller must record.
func (s *site) closeZone(ctx context.Context, zone, holder string, level client.Level, hasPayload bool) *record.Closure {
	request := call{method: http.MethodPut, path: fmt.Sprintf("%s/zones/%s/closures/%s?level=%s", sitePath, zone, holder, level)}
	if hasPayload {
		request.body = zoneChange{zone, true}
	}
	answer := s.sendChange(ctx, request)
	s.recordComparison("status_code", request.path+": "+string(answer.body), answer.code, http.StatusAccepted)
	answer.code = 0 // It is not that of the clearance.
	s.recordClearance(answer, record.Clearance{Site: record.FailingSite, Zone: zone, Level: level})
	return &record.Closure{Site: record.FailingSite, Zone: zone, Holder: holder, ID: decodeBody[client.ClosureResult](answer).ClosureID, HasPayload: hasPayload,
		Close: answer.Interval, Release: record.Interval{Start: record.MaxTimestamp, End: record.MaxTimestamp}}
}

func (s *site) closePermanently(ctx context.Context, zone string) {
	s.writeEvent(record.Event{Closure: s.closeZone(ctx, zone, "permanent", client.LevelDelivered, true)})
}

// door closes, watches and releases zones.
type door struct {
	*site
	holder      string
	previousIDs map[string]string
}

func (d *door) releaseZone(ctx context.Context, zone, closureID string) response {
	path := fmt.Sprintf("%s/zones/%s/closures/%s?closure_id=%s", sitePath, zone, d.holder, closureID)
	return d.sendChange(ctx, call{method: http.MethodDelete, path: path, body: zoneChange{zone, false}})
}

func (d *door) holdZone(ctx context.Context) {
	zone, level := drawElement(doorZones), drawElement([]client.Level{client.LevelApplied, client.LevelApplied, client.LevelDelivered})
	closure := d.closeZone(ctx, zone, d.holder, level, rand.IntN(100) < 85)
	if previousID := d.previousIDs[zone]; previousID != "" && rand.IntN(5) == 0 {
		closure.StaleReleaseCode = d.releaseZone(ctx, zone, previousID).code
	}
	if duration := 200*time.Millisecond + rand.N(3800*time.Millisecond); rand.IntN(2) == 0 {
		d.recordClearanceEvents(ctx, newRead("%s/zones/%s/clearance/events?level=%s", sitePath, zone, level), duration, record.Clearance{Site: record.FailingSite, Zone: zone, Level: level})
	} else {
		pollUntil(ctx, duration, func() bool {
			d.readZoneClearance(ctx, zone, level, drawElement([]string{"", "&wait=300ms"}))
			return false
		})
	}
	d.previousIDs[zone], closure.Release = closure.ID, d.releaseZone(ctx, zone, closure.ID).Interval
	d.writeEvent(record.Event{Closure: closure})
	sleepFor(ctx, drawElement([]time.Duration{0, time.Second, 3 * time.Second}))
}

// sitePublisher publishes to every robot that has started.
type sitePublisher struct {
	*site
	priority     string
	maxSize      int
	delay        time.Duration
	publishCount int
}

func (s *sitePublisher) publishMessage(ctx context.Context) {
	s.publishCount++
	p := newPublish(record.FailingSite+"/"+s.priority, s.publishCount)
	p.Priority, p.Size, p.Targets = s.priority, 64+rand.IntN(s.maxSize-63), nil
	for _, r := range s.listRobots() {
		p.Targets = append(p.Targets, r.Name)
	}
	lossVersion := s.lossVersion.Load()
	answer := s.sendChange(ctx, newPublishCall(buildPublication(p)))
	p.MayStayPending = lossVersion%2 == 1 || lossVersion != s.lossVersion.Load()
	s.recordPublishResponse(p, answer)
	sleepFor(ctx, s.delay)
}
