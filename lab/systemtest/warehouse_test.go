package systemtest

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
)

const (
	actorTimeout    = time.Second
	actorRetryDelay = 100 * time.Millisecond
	motionInterval  = 20 * time.Millisecond
	// maxCopyDelay lets a copy of a call outlast the wait of a hold.
	maxCopyDelay = 90 * time.Second
)

// warehouse runs doors, people, robots and a position feed beside a test. It knows who is physically in each zone,
// whatever any ledger has lost, and fails the test if a robot may drive into a zone with a person.
type warehouse struct {
	*testFleet
	draw     *rand.Rand
	gateways []string
	// machines has the robots and their clones.
	machines   []string
	isOccupied map[string]bool
	entryCount int
	// drivesUntil has, by machine and zone, the end of its last permit in which that zone was open.
	drivesUntil map[[2]string]time.Duration
}

var warehouseZones = []string{"z00", "z01"}

func startWarehouse(f *testFleet, draw *rand.Rand) *warehouse {
	w := &warehouse{
		testFleet: f, draw: draw, gateways: f.listNodes("s00-gateway"), machines: f.listNodes("s00-robot"),
		isOccupied: map[string]bool{}, drivesUntil: map[[2]string]time.Duration{},
	}
	w.runFeed(&actor{warehouse: w})
	for _, zone := range warehouseZones {
		(&door{actor: actor{warehouse: w}, zone: zone}).closeZone()
	}
	w.watchMotion()
	return w
}

func (w *warehouse) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.draw.Int64N(int64(limit)))
}

func (w *warehouse) watchMotion() {
	for _, machine := range w.machines {
		if w.GetHealth(machine) == (engine.Health{}) {
			continue
		}
		w.Enter(machine, func(now monotonic.Time, target *engine.Engine) {
			zones := target.GetZones(now)
			for _, zone := range warehouseZones {
				switch key := [2]string{machine, zone}; {
				case zones.State != nil && slices.Contains(zones.State.Closed, zone):
					w.drivesUntil[key] = 0
				case zones.ValidFor > 0:
					w.drivesUntil[key] = max(w.drivesUntil[key], w.Now()+zones.ValidFor)
				}
			}
		})
	}
	for _, machine := range w.machines {
		for _, zone := range warehouseZones {
			if until := w.drivesUntil[[2]string{machine, zone}]; w.isOccupied[zone] && w.Now() < until {
				w.t.Fatalf("t=%v: a person is in %s, and %s may drive into it until %v", w.Now(), zone, machine, until)
			}
		}
	}
	w.Schedule(motionInterval, w.watchMotion)
}

// actor is a client that reaches every gateway, and refuses a lower history than it has seen, as the Go client does.
type actor struct {
	*warehouse
	highestHistory history.Number
}

// callAnyGateway passes the answer to done, or nil after a timeout. Some changes arrive again much later.
func (a *actor) callAnyGateway(request protocol.Request, done func(*protocol.Response)) {
	request.Caller, request.Nonce = "actor", a.draw.Uint64()|1
	isDone := false
	finish := func(response *protocol.Response) {
		if !isDone {
			isDone = true
			done(response)
		}
	}
	a.sendRequest(request, func(response *protocol.Response) {
		if number := history.OfEpoch(response.Ticket.Epoch); number >= a.highestHistory {
			a.highestHistory = number
			a.Schedule(motionInterval, func() { finish(response) })
		}
	})
	a.Schedule(actorTimeout, func() { finish(nil) })
	if request.IsMutation() && a.draw.IntN(8) == 0 {
		a.sendDelayedCopy(request)
	}
}

func (w *warehouse) sendDelayedCopy(request protocol.Request) {
	w.Schedule(w.drawDuration(maxCopyDelay), func() { w.sendRequest(request, func(*protocol.Response) {}) })
}

func (w *warehouse) sendRequest(request protocol.Request, respond func(*protocol.Response)) {
	gateway := w.gateways[w.draw.IntN(len(w.gateways))]
	w.Enter(gateway, func(now monotonic.Time, target *engine.Engine) {
		cancel := relayrole.Engine{Engine: target}.Call(now, "s00", &request, respond)
		w.Schedule(actorTimeout, func() {
			w.Enter(gateway, func(_ monotonic.Time, current *engine.Engine) {
				if current == target {
					cancel()
				}
			})
		})
	})
}

func isSuccess(response *protocol.Response) bool { return response != nil && response.Err == nil }

func (w *warehouse) runFeed(feed *actor) {
	repeat := func(*protocol.Response) { w.Schedule(500*time.Millisecond, func() { w.runFeed(feed) }) }
	feed.callAnyGateway(protocol.Request{Operation: &protocol.TicketQuery{}}, func(response *protocol.Response) {
		if !isSuccess(response) {
			repeat(nil)
			return
		}
		report := &protocol.SetPositions{Positions: map[string][]string{}, TTL: time.Minute}
		for index, robot := range w.listNodes("s00-robot") {
			report.Positions[robot] = []string{warehouseZones[index%len(warehouseZones)]}
		}
		feed.callAnyGateway(protocol.Request{Operation: report, Ticket: response.Ticket}, repeat)
	})
}

// door closes its zone, lets a person in once that is clear, and releases it when the person has left.
type door struct {
	actor
	zone, closureID string
}

func (d *door) closeZone() {
	d.callAnyGateway(protocol.Request{Operation: &protocol.CloseZone{Zone: d.zone, Holder: "door"}}, func(response *protocol.Response) {
		if !isSuccess(response) {
			d.Schedule(actorRetryDelay, d.closeZone)
			return
		}
		d.closureID = response.ClosureID
		d.awaitClearance()
	})
}

func (d *door) awaitClearance() {
	d.callAnyGateway(protocol.Request{Operation: &protocol.ClearanceQuery{Zone: d.zone}}, func(response *protocol.Response) {
		isOwn := func(holder protocol.Holder) bool { return holder.ClosureID == d.closureID }
		switch {
		case isSuccess(response) && !slices.ContainsFunc(response.Clearance.Holders, isOwn):
			d.closeZone()
		case isSuccess(response) && response.Clearance.Clear:
			d.admitPerson()
		default:
			d.Schedule(actorRetryDelay, d.awaitClearance)
		}
	})
}

func (d *door) admitPerson() {
	d.isOccupied[d.zone] = true
	d.entryCount++
	stay := d.drawDuration([]time.Duration{time.Second, 3 * time.Second, 2 * time.Minute}[d.draw.IntN(3)])
	d.Schedule(stay, func() {
		d.isOccupied[d.zone] = false
		d.releaseZone()
	})
}

// releaseZone releases every holder, the operator's included.
func (d *door) releaseZone() {
	retry := func(*protocol.Response) { d.Schedule(actorRetryDelay, d.releaseZone) }
	d.callAnyGateway(protocol.Request{Operation: &protocol.ClearanceQuery{Zone: d.zone}}, func(response *protocol.Response) {
		switch {
		case !isSuccess(response):
			retry(nil)
		case len(response.Clearance.Holders) == 0:
			d.Schedule(d.drawDuration(3*time.Second), d.closeZone)
		default:
			holder := response.Clearance.Holders[0]
			release := &protocol.ReleaseZone{Zone: d.zone, Holder: holder.Name, ClosureID: holder.ClosureID, IsAdministrator: true}
			d.callAnyGateway(protocol.Request{Operation: release}, retry)
		}
	})
}
