package main

import (
	"context"
	"encoding/json"
	"hash/crc32"
	"log"
	"math/rand/v2"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// startOperations starts the further clients of ProfileOperations. The result makes their last calls, once clients has stopped.
func (s *site) startOperations(ctx context.Context, clients *loopGroup) (finish func()) {
	joins, operator := &joinOperator{site: s}, &artifactOperator{site: s}
	readers := []*eventReader{s.newEventReader("first"), s.newEventReader("second")}
	clients.group.Go(func() { joins.joinRobots(ctx, clients) })
	for _, step := range []func(context.Context){s.parkRobot, s.parkRobot, operator.changeVersion, operator.observeStatus, readers[0].followEvents, readers[1].followEvents} {
		clients.startLoop(ctx, step)
	}
	for _, holder := range []string{"door-4", "door-5"} {
		clients.startLoop(ctx, (&door{s, holder, map[string]string{}}).holdZoneDuringOutage)
	}
	return func() {
		joins.finishJoins(ctx)
		operator.finishOffers(ctx)
		for _, reader := range append(readers, s.newEventReader("late")) {
			waitUntil(ctx, "the reader "+reader.name+" has the last event", func() bool { return reader.readEvents(ctx, false) == nil })
		}
	}
}

// holdZoneDuringOutage closes a zone just after a robot has been cut off, so that only its lookahead can end the wait before its permit does.
func (d *door) holdZoneDuringOutage(ctx context.Context) {
	r := drawElement(d.listRobots())
	if !sleepFor(ctx, robotPollInterval) || !r.faultMutex.TryLock() {
		return
	}
	reconnect := d.proxy.cutLinks(false, r.node)
	time.AfterFunc(record.ParametersBySite[r.Site].MaxStaleness, func() {
		reconnect()
		r.faultMutex.Unlock()
	})
	d.holdZone(ctx)
}

// repeatUntilKept repeats change until no loss of history has overlapped it, and returns the interval of all attempts.
func (s *site) repeatUntilKept(ctx context.Context, description string, change func() (isDone bool)) record.Interval {
	start := record.GetTime()
	waitUntil(ctx, description, func() bool {
		version := s.lossVersion.Load()
		return change() && version%2 == 0 && version == s.lossVersion.Load()
	})
	return record.EndInterval(start)
}

// eventReader reads the events of FailingSite, and keeps only its cursor between two streams.
type eventReader struct {
	*site
	name, cursor string
	clients      []*client.Client
}

func (s *site) newEventReader(name string) *eventReader {
	reader := &eventReader{site: s, name: name}
	for range 3 {
		reader.clients = append(reader.clients, s.newClient(""))
	}
	return reader
}

func (r *eventReader) followEvents(ctx context.Context) {
	streamContext, cancel := context.WithTimeout(ctx, rand.N(5*time.Second))
	defer cancel()
	if err := r.readEvents(streamContext, true); streamContext.Err() == nil {
		log.Printf("reader %s: %v", r.name, err)
	}
	sleepFor(ctx, drawElement([]time.Duration{10 * time.Millisecond, 2 * time.Second}))
}

func (r *eventReader) readEvents(ctx context.Context, isFollowing bool) error {
	for e, err := range drawElement(r.clients).WatchEvents(ctx, client.EventOptions{Site: record.FailingSite, Kinds: []string{"all"}, After: r.cursor, Follow: isFollowing}) {
		if err != nil {
			return err
		}
		if r.cursor = e.Cursor; e.Kind == client.KindCursor {
			continue
		}
		content, err := json.Marshal(e.AuditEvent)
		exitOnError(err)
		recorded := &record.StreamEvent{Time: record.GetTime(), Reader: r.name, Kind: e.Kind, ID: e.ID, Message: e.Message, State: e.State, Checksum: crc32.ChecksumIEEE(content)}
		if len(e.Zones) > 0 {
			recorded.Zone = e.Zones[0]
		}
		r.writeEvent(record.Event{StreamEvent: recorded})
	}
	return nil
}
