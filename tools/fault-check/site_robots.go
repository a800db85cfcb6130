package main

import (
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/tools/fault-check/record"
)

const robotPollInterval = 40 * time.Millisecond

// robot follows docs/integrate/device.md, and records every answer and motor command.
// Its motors run until a deadline, and stand still one braking time later.
type robot struct {
	*application
	source string
	// isUnreported makes its feed omit the robot.
	isUnreported atomic.Bool
	// faultMutex belongs to whoever controls the node's process.
	faultMutex sync.Mutex

	mutex                sync.Mutex
	deadline, nextStepAt record.Timestamp
	// The robot enters a zone only after it has announced that, and its feed has a confirmation from the ledger.
	zones, announcedZones              []string
	targetZone                         string
	announcementCount, confirmedNumber int
	// The robot keeps to the zones that its feed has measured until lookaheadEnd, so it enters an announced one only from earliestEntryTime.
	lookaheadEnd, earliestEntryTime record.Timestamp
	// closedZones is the state of a tugger. It is nil without a subscription.
	closedZones []string
}

func (s *site) newRobot(m record.Member) *robot {
	return &robot{application: connectToNode(openNode(s.options, m)), source: s.feeds[m.Port%sharedFeedCount].source, targetZone: drawElement(record.SiteZones[:5])}
}

func (s *site) startRobot(ctx context.Context, r *robot) {
	setNodeOption(r.directory, "listen", s.getAddress(r.Member))
	r.moveTo(record.GetTime(), []string{r.targetZone})
	r.announceZones(r.zones)
	r.startNode(ctx)
	if r.Class == record.ClassRobot {
		go r.handleEntries(ctx)
		go r.driveByZones(ctx)
		go r.pollHealth(ctx, 100*time.Millisecond)
	} else {
		go r.handlePayloads(ctx)
		go r.driveByHealth(ctx)
	}
	s.listMutex.Lock()
	defer s.listMutex.Unlock()
	s.robots = append(s.robots, r)
}

func hasCommonZone(first, second []string) bool {
	return slices.ContainsFunc(first, func(zone string) bool { return slices.Contains(second, zone) })
}

func (r *robot) moveTo(now record.Timestamp, zones []string) {
	r.zones = zones
	r.writeEvent(record.Event{Location: &record.Location{Device: r.Name, Source: r.source, Time: now, Zones: zones}})
}

func (r *robot) announceZones(zones []string) {
	r.announcedZones, r.earliestEntryTime = zones, r.lookaheadEnd
	r.announcementCount++
}

func (r *robot) setDeadline(now, deadline record.Timestamp) {
	r.deadline = deadline
	r.writeEvent(record.Event{Motion: &record.Motion{Device: r.Name, Time: now, Deadline: deadline}})
}

func (r *robot) applyBrake() {
	if now := record.GetTime(); now < r.deadline {
		r.setDeadline(now, now)
	}
}

// getStandstillTime returns when the robot stands still, unless it gets a further permit.
func (r *robot) getStandstillTime() record.Timestamp {
	return r.deadline + record.ParametersBySite[r.Site].BrakingTime
}

// applyPermit drives, or brakes in a closed zone.
func (r *robot) applyPermit(permit *record.ZoneAnswer) {
	now := record.GetTime()
	if hasCommonZone(r.zones, permit.Closed) || now >= permit.GetExpiry() {
		r.applyBrake()
		return
	}
	r.setDeadline(now, permit.GetExpiry())
	switch {
	case now < r.nextStepAt || r.confirmedNumber != r.announcementCount:
		return
	case hasCommonZone(r.announcedZones, permit.Closed):
		r.announceZones(r.zones)
	case !slices.Equal(r.announcedZones, r.zones):
		if now < r.earliestEntryTime {
			return
		}
		r.moveTo(now, r.announcedZones)
	case len(r.zones) > 1:
		r.moveTo(now, []string{r.targetZone})
		r.announceZones(r.zones)
	default:
		r.targetZone = drawElement(slices.DeleteFunc(slices.Clone(record.SiteZones), func(zone string) bool { return slices.Contains(permit.Closed, zone) }))
		r.announceZones(slices.Compact([]string{r.zones[0], r.targetZone}))
		return
	}
	r.nextStepAt = now + 100*time.Millisecond + rand.N(700*time.Millisecond)
}

func (r *robot) waitForPermit(ctx context.Context) {
	waitUntil(ctx, r.Name+" has a permit", func() bool {
		answer := r.readZones(ctx)
		return answer != nil && answer.ValidForMillis > 0
	})
}

// driveByZones moves by GET /v1/zones, and sometimes hangs.
func (r *robot) driveByZones(ctx context.Context) {
	for sleepFor(ctx, robotPollInterval) {
		answer := r.readZones(ctx)
		if answer == nil {
			continue
		}
		r.writeEvent(record.Event{ZoneAnswer: answer})
		if answer.ValidForMillis == 0 {
			continue
		}
		r.mutex.Lock()
		r.applyPermit(answer)
		isObeyed := !hasCommonZone(r.zones, answer.Closed) || record.GetTime() > r.getStandstillTime()
		r.mutex.Unlock()
		if isObeyed {
			r.acknowledgeZones(ctx, answer.ID)
		}
		if rand.IntN(500) == 0 {
			sleepFor(ctx, 3*time.Second)
		}
	}
}

// driveByHealth moves a tugger while its node is ready and fresh, and it has handled every entry.
func (r *robot) driveByHealth(ctx context.Context) {
	for sleepFor(ctx, robotPollInterval) {
		answer := r.readHealth(ctx)
		if answer == nil || !answer.IsReady || answer.UncommittedCount > 0 {
			continue
		}
		r.mutex.Lock()
		if validForMillis := record.ParametersBySite[r.Site].MaxStaleness.Milliseconds() - answer.StalenessMillis; validForMillis > 0 && r.closedZones != nil {
			permit := &record.ZoneAnswer{Interval: record.EndInterval(answer.Start), Device: r.Name, StartedAt: answer.StartedAt, Closed: r.closedZones, ValidForMillis: validForMillis}
			r.writeEvent(record.Event{ZoneAnswer: permit})
			r.applyPermit(permit)
		}
		r.mutex.Unlock()
	}
}

// zoneChange is the payload of a closure or a release.
type zoneChange struct {
	Zone     string `json:"zone"`
	IsClosed bool   `json:"closed"`
}

func (r *robot) setClosedZones(closedZones []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.closedZones = closedZones
}

// handlePayloads is the application of a tugger, whose node stores its cursor and its closed zones.
func (r *robot) handlePayloads(ctx context.Context) {
	for sleepFor(ctx, robotPollInterval) {
		answer := r.sendRequest(ctx, http.MethodGet, "/v1/commit", nil)
		if answer.code != http.StatusOK {
			continue
		}
		committed, closedZones := decodeBody[cursorRequest](answer), []string{}
		if len(committed.State) > 0 {
			exitOnError(json.Unmarshal(committed.State, &closedZones))
		}
		r.generation++
		r.writeEvent(record.Event{Subscription: &record.Subscription{Device: r.Name, Generation: r.generation, IDs: listCursorIDs(committed.Cursor)}})
		r.setClosedZones(closedZones)
		r.readEntries(ctx, cursorRequest{Cursor: committed.Cursor}, func(header frame, payload []byte) bool {
			h := newHandoff(r.Name, header, payload)
			h.Generation = r.generation
			r.writeEvent(record.Event{Handoff: h})
			if h.Sender == record.FailingSite+"/kernwick.closures" && len(payload) > 0 {
				closedZones = r.obeyChange(ctx, decodeBody[zoneChange](response{body: payload}))
			}
			state, err := json.Marshal(closedZones)
			exitOnError(err)
			// The frames of the first two releases have no position.
			return r.commitCursor(ctx, cursorRequest{Cursor: cmp.Or(header.Position, header.ID), State: state})
		})
		r.setClosedZones(nil)
	}
}

// obeyChange returns the closed zones, once the robot stands still if it is in one.
func (r *robot) obeyChange(ctx context.Context, change *zoneChange) []string {
	r.mutex.Lock()
	closedZones := slices.DeleteFunc(slices.Clone(r.closedZones), func(zone string) bool { return zone == change.Zone })
	if change.IsClosed {
		closedZones = append(closedZones, change.Zone)
	}
	r.closedZones = closedZones
	var standstillTime record.Timestamp
	if hasCommonZone(r.zones, closedZones) {
		r.applyBrake()
		standstillTime = r.getStandstillTime()
	}
	r.mutex.Unlock()
	sleepFor(ctx, standstillTime-record.GetTime())
	return closedZones
}
