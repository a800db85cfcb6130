package main

import (
	"context"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kernwick/kernwick/tools/fault-check/record"
)

const (
	siteGatewayCount = 4
	// sharedFeedCount feeds come first. In ProfileOperations, selfReportingCount robots have one of their own.
	sharedFeedCount, selfReportingCount = 2, 2
	sitePath                            = "/v1/sites/" + record.FailingSite
)

var (
	// permanentZone is closed throughout a run. No door closes the zone before it, so robots can always move.
	permanentZone, doorZones = record.SiteZones[5], record.SiteZones[:4]
)

// site runs the nodes, the clients and the faults of ProfileSite or ProfileOperations in one process.
type site struct {
	*load
	proxy    *proxy
	gateways []*application
	feeds    []*feed
	// lossVersion is odd while entries may be lost, and rises at the start and the end of each such period.
	lossVersion atomic.Int64
	// lossMutex is held throughout each such period.
	lossMutex sync.Mutex
	isHeld    atomic.Bool

	listMutex sync.Mutex
	robots    []*robot
	// answeredCalls and sentReports have the latest requests, which are sent again.
	answeredCalls []answeredCall
	sentReports   []sentReport
}

func (s *site) listRobots() []*robot {
	s.listMutex.Lock()
	defer s.listMutex.Unlock()
	return slices.Clone(s.robots)
}

// loopGroup repeats functions, each in its own goroutine.
type loopGroup struct {
	group      sync.WaitGroup
	isStopping atomic.Bool
}

func (g *loopGroup) startLoop(ctx context.Context, step func(context.Context)) {
	g.group.Go(func() {
		for !g.isStopping.Load() && ctx.Err() == nil {
			step(ctx)
		}
	})
}

// stopLoops lets each step in progress finish.
func (g *loopGroup) stopLoops() {
	g.isStopping.Store(true)
	g.group.Wait()
}

// runSite runs ProfileSite or ProfileOperations.
func (l *load) runSite(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &site{load: l, proxy: startProxy()}
	s.feeds = []*feed{{site: s, source: "fetch"}, {site: s, source: "echo", echoesTicket: true}}
	for _, m := range l.listFleet() {
		if m.Class == record.ClassGateway {
			gateway := connectToNode(openNode(l.options, m))
			gateway.startNode(ctx)
			s.gateways = append(s.gateways, gateway)
		} else {
			r := s.newRobot(m)
			if l.profile == record.ProfileOperations && len(s.robots) < selfReportingCount {
				r.source, s.feeds = r.Name, append(s.feeds, &feed{site: s, source: r.Name, reporter: r, echoesTicket: len(s.robots) > 0})
			}
			s.startRobot(ctx, r)
		}
	}
	l.startSites(ctx, record.FailingSite)
	var feeds, clients, robotFaults loopGroup
	for _, f := range s.feeds {
		feeds.startLoop(ctx, f.reportPositions)
	}
	s.closePermanently(ctx, permanentZone)
	s.startClients(ctx, &clients)
	finishOperations := func() {}
	if l.profile == record.ProfileOperations {
		finishOperations = s.startOperations(ctx, &clients)
	}
	for range 3 {
		robotFaults.startLoop(ctx, s.injectRobotFault)
	}
	s.injectSiteFaults(ctx)
	robotFaults.stopLoops()
	clients.stopLoops()
	log.Print("the load has ended")
	l.readFinalStates(ctx)
	for _, zone := range record.SiteZones {
		if zone != permanentZone {
			s.closePermanently(ctx, zone)
		}
		isClear := pollUntil(ctx, stepTimeout, func() bool { return s.readZoneClearance(ctx, zone, "applied", "&wait=300ms") })
		l.recordComparison("clear_at_last", "zone "+zone+" is clear after the faults", isClear, true)
	}
	finishOperations()
	feeds.stopLoops()
}

// injectSiteFaults applies shuffled rounds of the selected faults, of which it completes the first. It enrolls a robot after the first fault.
func (s *site) injectSiteFaults(ctx context.Context) {
	random := rand.New(rand.NewPCG(uint64(s.start), 0))
	for round := 0; ; round++ {
		for position, index := range random.Perm(len(s.siteFaults)) {
			if round > 0 && !s.continueAfter(ctx, 0) {
				return
			}
			s.injectSiteFault(ctx, s.siteFaults[index])
			if round == 0 && position == 0 {
				s.repeatKernwick(ctx, nil, "members", "enroll", record.LateRobot, "--site", record.FailingSite, "--class", record.ClassRobot, "--dir", s.fleetDirectory)
				s.startRobot(ctx, s.newRobot(record.FindMember(record.LateRobot)))
			}
		}
	}
}
