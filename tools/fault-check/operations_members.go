package main

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// joinUseCount is one less than the number of record.JoiningRobots.
const joinUseCount = 2

// addTicket returns c with a ticket that the ledger has just issued.
func (s *site) addTicket(ctx context.Context, c call) call {
	return c.withHeader(client.TicketHeader, decodeBody[client.TicketResult](s.sendUntilDefinite(ctx, newRead("%s/ticket", sitePath))).Ticket)
}

// changeMember repeats c with new tickets until it is committed for good.
func (s *site) changeMember(ctx context.Context, c call) record.Interval {
	return s.repeatUntilKept(ctx, c.method+" "+c.path+" succeeds", func() bool {
		return s.sendUntilDefinite(ctx, s.addTicket(ctx, c)).code < http.StatusMultipleChoices
	})
}

func newUnparkCall(name string) call {
	return call{method: http.MethodDelete, path: "/v1/members/" + name + "/parking"}
}

// parkRobot parks a robot for some seconds. Meanwhile an unparking arrives that was delayed since before the parking.
func (s *site) parkRobot(ctx context.Context) {
	sleepFor(ctx, drawFaultDelay())
	r := drawElement(s.listRobots())
	if r.IsNew() || !r.mayBeParked.CompareAndSwap(false, true) {
		return
	}
	defer r.mayBeParked.Store(false)
	unpark := newUnparkCall(r.Name)
	delayed := s.addTicket(ctx, unpark)
	parking := &record.Parking{Device: r.Name, Park: s.changeMember(ctx, call{method: http.MethodPut, path: unpark.path, body: map[string]string{"reason": "check"}})}
	sleepFor(ctx, drawFaultDuration())
	s.recordComparison("stale_ticket", "delayed unparking of "+r.Name, s.sendUntilDefinite(ctx, delayed).code, http.StatusPreconditionFailed, http.StatusGone)
	sleepFor(ctx, rand.N(2*time.Second))
	parking.Unpark = s.changeMember(ctx, unpark)
	s.writeEvent(record.Event{Parking: parking})
}

// joinOperator lets three robots compete for a join token with two uses.
// One winner is approved first and gets its position later. The other has a position at once, and is approved only after all faults.
type joinOperator struct {
	*site
	token, loser string
	unapproved   *robot
}

func (j *joinOperator) runJoin(ctx context.Context, name, directory string) (exitCode int) {
	urls := slices.Collect(maps.Values(j.urls))
	exitCode, _ = j.runKernwick(ctx, nil, "join", strings.Join(urls, ","), "--token="+j.token, "--name", name, "--dir", directory)
	return exitCode
}

func (j *joinOperator) joinAs(ctx context.Context, name string) (exitCode int) {
	return j.runJoin(ctx, name, filepath.Join(j.fleetDirectory, "nodes", name))
}

// raceJoins returns the names that have joined.
func (j *joinOperator) raceJoins(ctx context.Context) (winners []string) {
	j.repeatKernwick(ctx, nil, "authority", "delegate", record.FailingSite, "--dir", j.fleetDirectory)
	j.token = strings.TrimSpace(string(j.repeatKernwick(ctx, nil, "tokens", "create", "dock", "--action", "enroll", "--site", record.FailingSite,
		"--class", record.ClassRobot, "--uses", strconv.Itoa(joinUseCount))))
	takenName := j.listRobots()[0].Name
	j.recordComparison("join_refused", "exit code of a join as "+takenName, j.runJoin(ctx, takenName, filepath.Join(j.dataDirectory, "namesake")), 1)
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, name := range record.JoiningRobots {
		group.Go(func() {
			waitUntil(ctx, name+" has joined, or the token is used up", func() bool {
				hasJoined := j.joinAs(ctx, name) == 0
				mutex.Lock()
				defer mutex.Unlock()
				if hasJoined {
					winners = append(winners, name)
				} else if len(winners) >= joinUseCount {
					j.loser = name
				}
				return len(winners) >= joinUseCount || hasJoined
			})
		})
	}
	group.Wait()
	j.recordComparison("join_refused", "number of robots that have joined", len(winners), joinUseCount)
	return winners
}

func (j *joinOperator) joinRobots(ctx context.Context, clients *loopGroup) {
	sleepFor(ctx, drawFaultDelay())
	j.lossMutex.Lock() // A loss of history may lose a join, and the need for its approval.
	winners := j.raceJoins(ctx)
	unreported := j.newRobot(record.FindMember(winners[0]))
	j.unapproved = j.newRobot(record.FindMember(winners[1]))
	unreported.isUnreported.Store(true)
	for _, r := range []*robot{unreported, j.unapproved} {
		r.mayBeParked.Store(true)
		j.startRobot(ctx, r)
	}
	j.lossMutex.Unlock()
	clients.startLoop(ctx, j.sendRefusedCalls)
	j.approveRobot(ctx, unreported)
	sleepFor(ctx, 8*time.Second)
	j.endParking(unreported, func() { unreported.isUnreported.Store(false) })
}

func (j *joinOperator) approveRobot(ctx context.Context, r *robot) {
	j.changeMember(ctx, call{method: http.MethodPost, path: "/v1/members/" + r.Name + "/approval"})
}

// endParking runs the last step that r needs for a lease.
func (j *joinOperator) endParking(r *robot, step func()) {
	start := record.GetTime()
	step()
	r.mayBeParked.Store(false)
	j.writeEvent(record.Event{Parking: &record.Parking{Device: r.Name, Unpark: record.EndInterval(start), IsJoin: true}})
}

// sendRefusedCalls tries the used token again, and an unparking in place of the approval, whose effect the robot's permits show.
func (j *joinOperator) sendRefusedCalls(ctx context.Context) {
	if j.loser != "" {
		j.recordComparison("join_refused", "exit code of a further join as "+j.loser, j.joinAs(ctx, j.loser), 1)
	}
	j.sendUntilDefinite(ctx, j.addTicket(ctx, newUnparkCall(j.unapproved.Name)))
	sleepFor(ctx, drawFaultDelay())
}

func (j *joinOperator) finishJoins(ctx context.Context) {
	j.endParking(j.unapproved, func() { j.approveRobot(ctx, j.unapproved) })
	for _, r := range j.listRobots() {
		r.waitForPermit(ctx)
	}
}
