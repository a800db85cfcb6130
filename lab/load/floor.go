package load

import (
	"math/rand/v2"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

// Controllers tells what the motion controllers of the robots permit.
type Controllers interface {
	// MayDriveIn reports whether node has a permit or is still braking, and does not know zone to be closed.
	MayDriveIn(node int, zone string) bool
}

// vehicle is a robot on its site's ring. It drives at its full speed whenever it may, and turns around at a closed zone.
type vehicle struct {
	// waypoint is its last one in the records.
	waypoint checker.Waypoint
	// heading is 1 or -1.
	heading int
	// reported is the last Move in the records, without its Interval.
	reported checker.Move
	// omissionCount counts its active faults of ActionLosePosition.
	omissionCount int
	wasNamed      bool
}

// startDriving puts each robot at a random point of its zone.
func (d *Driver) startDriving() {
	feed := &d.plan.PositionFeed
	if !feed.HasDrivingRobots() {
		return
	}
	random := rand.New(rand.NewPCG(d.scenario.Seed, 3))
	d.vehicles = make([]*vehicle, len(d.scenario.Nodes))
	for _, node := range d.scenario.Nodes {
		if !node.IsRobot() || !d.HasSite(node.SiteIndex) {
			continue
		}
		coordinate := time.Duration(node.ZoneIndex)*feed.CrossingTime + time.Duration(random.Int64N(int64(feed.CrossingTime)))
		d.vehicles[node.Index] = &vehicle{
			waypoint: checker.Waypoint{Node: node.Index, Coordinate: coordinate}, heading: 2*random.IntN(2) - 1,
			reported: checker.Move{Node: node.Index, Zone: node.ZoneIndex},
		}
		d.records.Waypoints = append(d.records.Waypoints, d.vehicles[node.Index].waypoint)
	}
	d.steerVehicles()
}

func (d *Driver) steerVehicles() {
	now := d.Clock.Now()
	for node, v := range d.vehicles {
		if v == nil {
			continue
		}
		coordinate := v.waypoint.GetCoordinate(now)
		if direction := d.chooseDirection(node, coordinate); direction != v.waypoint.Direction {
			v.waypoint = checker.Waypoint{Node: node, At: now, Coordinate: coordinate, Direction: direction}
			d.records.Waypoints = append(d.records.Waypoints, v.waypoint)
		}
	}
	d.scheduleInPhase(now+drivingStep, d.steerVehicles)
}

func (d *Driver) chooseDirection(node int, coordinate time.Duration) int {
	v, site := d.vehicles[node], &d.scenario.Sites[d.scenario.Nodes[node].SiteIndex]
	mayDriveAt := func(point time.Duration) bool {
		return d.Controllers == nil || d.Controllers.MayDriveIn(node, site.Zones[d.plan.PositionFeed.GetRing(site).FindZone(point)])
	}
	if !mayDriveAt(coordinate) {
		return 0
	}
	if !mayDriveAt(coordinate + time.Duration(v.heading)*drivingStep) {
		v.heading = -v.heading
		return 0
	}
	return v.heading
}

// measureVehicles adds to positions the zones that each robot of site can reach, and records the changes as unacknowledged moves.
// A robot that the feed has lost is omitted or, if no report has named it yet, has an unknown position.
func (d *Driver) measureVehicles(site int, positions map[string][]string) {
	feed, now, zones := &d.plan.PositionFeed, d.Clock.Now(), d.scenario.Sites[site].Zones
	for _, node := range d.scenario.ListSiteNodes(site) {
		v := d.vehicles[node.Index]
		if v == nil || v.omissionCount > 0 && v.wasNamed {
			continue
		}
		move, count := checker.Move{Node: node.Index, Zone: checker.NoZone}, 0
		if v.wasNamed = v.omissionCount == 0; v.wasNamed {
			move.Zone, count = feed.GetRing(&d.scenario.Sites[site]).FindReachableZones(v.waypoint.GetCoordinate(now), feed.TTL+feed.Lookahead)
			move.FurtherZoneCount = count - 1
		}
		positions[node.Name] = make([]string, count)
		for offset := range count {
			positions[node.Name][offset] = zones[(move.Zone+offset)%len(zones)]
		}
		if move != v.reported {
			v.reported = move
			d.recordMove(site, move)
		}
	}
}

// losePositions makes the feed omit nodes for the length of event.
func (d *Driver) losePositions(event *scenario.FaultEvent, nodes []int) {
	index := d.addFault(event, nodes)
	changeCounts := func(change int) {
		for _, node := range nodes {
			d.vehicles[node].omissionCount += change
		}
	}
	changeCounts(1)
	d.records.Faults[index].AppliedAt = d.Clock.Now()
	if event.For == 0 {
		d.unfinishedFaultCount--
		return
	}
	d.scheduleInPhase(d.Clock.Now()+event.For, func() {
		changeCounts(-1)
		d.records.Faults[index].UndoneAt, d.records.Faults[index].End = d.Clock.Now(), d.Clock.Now()
		d.unfinishedFaultCount--
	})
}
