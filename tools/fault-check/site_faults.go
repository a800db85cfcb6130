package main

import (
	"context"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// A fault of ProfileSite ends before its function returns.
type siteFault func(*site, context.Context, *node)

// nodeFaults apply to robots and to gateways.
var nodeFaults = map[string]siteFault{
	string(record.ActionPause): (*site).pauseBriefly, string(record.ActionKill): (*site).killBriefly, string(record.ActionWipe): (*site).wipeNode,
	string(record.ActionRestore): (*site).rollBackNode, "isolate": (*site).isolateNode, "cut_inbound": (*site).cutInboundLinks,
	string(record.ActionForeignDisk): (*site).installForeignDisk,
}

// wholeSiteFaults get a gateway that is often the leader.
var wholeSiteFaults = map[string]siteFault{
	"partition": (*site).partitionSite, "overlap": (*site).overlapFaults, "kill_gateways": (*site).killGateways,
	"cut_power": (*site).cutPower, "cut_power_with_old_disk": (*site).cutPowerWithOldDisk, "replace_voter": (*site).replaceVoter,
	"silence_feed": (*site).silenceFeed, "clone": (*site).cloneRobot, "clone_isolated": (*site).cloneIsolatedRobot,
	"clone_during_recovery": (*site).cloneDuringRecovery, "force_recovery": (*site).forceRecovery,
	"roll_back_site": (*site).rollBackSite, string(record.ActionRollBackVolumes): (*site).rollBackVolumes, "restore_backup": (*site).restoreBackup,
}

func listSiteFaults() []string {
	return slices.Concat(slices.Sorted(maps.Keys(nodeFaults)), slices.Sorted(maps.Keys(wholeSiteFaults)))
}

// applyFault returns once the node is ready again. No robot is ready in a hold or while it is parked, and its faults go on.
func (s *site) applyFault(ctx context.Context, name string, apply siteFault, target *application) {
	start := record.GetTime()
	apply(s, ctx, target.node)
	s.writeEvent(record.Event{Fault: &record.Fault{Interval: record.EndInterval(start), Action: record.FaultAction(name), Node: target.Name}})
	if target.Class == record.ClassGateway && s.localGatewayCount < siteGatewayCount {
		s.recoverNeighborSite(ctx)
	}
	waitUntil(ctx, target.Name+" is ready after "+name, func() bool { return s.isHeld.Load() || target.mayBeParked.Load() || target.isReady(ctx) })
}

func drawFaultDelay() time.Duration { return 2*time.Second + rand.N(2*time.Second) }

func drawFaultDuration() time.Duration {
	return drawElement([]time.Duration{200 * time.Millisecond, time.Second, 2500 * time.Millisecond, 4 * time.Second, 6 * time.Second})
}

func (s *site) injectRobotFault(ctx context.Context) {
	sleepFor(ctx, drawFaultDelay())
	r, name := drawElement(s.listRobots()), drawElement(slices.Collect(maps.Keys(nodeFaults)))
	r.faultMutex.Lock()
	defer r.faultMutex.Unlock()
	s.applyFault(ctx, name, nodeFaults[name], r.application)
}

func (s *site) injectSiteFault(ctx context.Context, name string) {
	sleepFor(ctx, drawFaultDelay())
	leader, target := s.waitForVoters(ctx)[0], drawElement(s.gateways)
	if rand.IntN(10) < 6 {
		target = s.gateways[leader.Port-record.FirstSitePort]
	}
	apply := wholeSiteFaults[name]
	if apply == nil {
		apply = nodeFaults[name]
	}
	log.Printf("fault %s, with %s", name, target.Name)
	s.applyFault(ctx, name, apply, target)
}

func (s *site) listGateways() (nodes []*node) {
	for _, gateway := range s.gateways {
		nodes = append(nodes, gateway.node)
	}
	return nodes
}

// waitForVoters returns the three voters, with the leader first, once all have caught up.
func (s *site) waitForVoters(ctx context.Context) (voters []*node) {
	var names []string
	waitUntil(ctx, "three voters are current", func() bool {
		names = s.findCurrentVoters(ctx, record.FailingSite)
		return names != nil
	})
	for _, name := range names {
		voters = append(voters, s.gateways[record.FindMember(name).Port-record.FirstSitePort].node)
	}
	return voters
}

func (s *site) recordPeriod(kind record.PeriodKind, nodeName string, action func()) {
	start := record.GetTime()
	action()
	s.writeEvent(record.Event{Period: &record.Period{Interval: record.EndInterval(start), Kind: kind, Node: nodeName}})
}

// killNodes kills all of nodes at once, and returns the function that starts them again.
func killNodes(ctx context.Context, nodes ...*node) (restart func()) {
	var group sync.WaitGroup
	for _, n := range nodes {
		group.Go(n.killNode)
	}
	group.Wait()
	return func() {
		for _, n := range nodes {
			n.startNode(ctx)
		}
	}
}

// lockRobots takes the control of every robot's process.
func (s *site) lockRobots() (nodes []*node, unlock func()) {
	robots := s.listRobots()
	for _, r := range robots {
		r.faultMutex.Lock()
		nodes = append(nodes, r.node)
	}
	return nodes, func() {
		for _, r := range robots {
			r.faultMutex.Unlock()
		}
	}
}

func (*site) pauseBriefly(ctx context.Context, n *node) {
	n.pauseNode()
	defer n.resumeNode()
	n.sleepUnreachable(ctx, drawFaultDuration())
}

func (*site) killBriefly(ctx context.Context, n *node) {
	defer killNodes(ctx, n)()
	n.sleepUnreachable(ctx, drawFaultDuration())
}

func (*site) wipeNode(ctx context.Context, n *node) {
	defer killNodes(ctx, n)()
	n.replaceData(nil)
	n.sleepUnreachable(ctx, drawFaultDuration())
}

func (*site) rollBackNode(ctx context.Context, n *node) {
	backUpData(n)
	sleepFor(ctx, drawFaultDuration())
	defer killNodes(ctx, n)()
	n.replaceData(n)
}

func (s *site) isolateNode(ctx context.Context, n *node) {
	defer s.proxy.cutLinks(false, n)()
	n.sleepUnreachable(ctx, drawFaultDuration())
}

func (s *site) cutInboundLinks(ctx context.Context, n *node) {
	defer s.proxy.cutLinks(true, n)()
	n.sleepUnreachable(ctx, drawFaultDuration())
}

// installForeignDisk starts n on the data directory of another node, and then on an empty one.
func (s *site) installForeignDisk(ctx context.Context, n *node) {
	donor := drawElement(slices.DeleteFunc(s.listGateways(), func(gateway *node) bool { return gateway == n }))
	if n.Class != record.ClassGateway {
		r := drawElement(s.listRobots())
		if r.node == n || r.IsReleased() || n.IsReleased() || !r.faultMutex.TryLock() {
			return
		}
		defer r.faultMutex.Unlock()
		donor = r.node
	}
	// A donor that has just started on an empty disk may have written at most the temporary file of its owner.
	// Any node may start on such a copy.
	waitUntil(ctx, "the data directory of "+donor.Name+" is not empty", func() bool {
		backUpData(donor)
		entries, err := os.ReadDir(donor.getPath("backup"))
		exitOnError(err)
		return slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() != "owner.new" })
	})
	defer killNodes(ctx, n)()
	n.replaceData(donor)
	processContext, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	command := n.startProcess(processContext, true, n.formatNodeCommand()...)
	_ = command.Wait() // ProcessState has the result.
	n.recordComparison("foreign_disk", "exit code of "+n.Name+" on the disk of "+donor.Name, command.ProcessState.ExitCode(), 1)
	n.replaceData(nil)
}

func (s *site) partitionSite(ctx context.Context, gateway *node) {
	side, robots := []*node{gateway}, s.listRobots()
	for _, index := range rand.Perm(len(robots))[:4] {
		side = append(side, robots[index].node)
	}
	defer s.proxy.cutLinks(false, side...)()
	sleepFor(ctx, 5*time.Second)
}

// overlapFaults pauses and kills gateways regardless of the quorum, and so keeps their disks.
func (s *site) overlapFaults(ctx context.Context, _ *node) {
	var group sync.WaitGroup
	for _, gateway := range s.listGateways() {
		group.Go(func() {
			for range 2 {
				sleepFor(ctx, rand.N(5*time.Second))
				drawElement([]siteFault{(*site).pauseBriefly, (*site).killBriefly})(s, ctx, gateway)
			}
		})
	}
	group.Wait()
}

func (s *site) killGateways(ctx context.Context, _ *node) {
	defer killNodes(ctx, s.listGateways()...)()
	s.recordPeriod(record.PeriodNoGateway, "", func() { sleepFor(ctx, 2*time.Second) })
}

// cutPower kills every node. All return with their disks, and nobody runs a command.
func (s *site) cutPower(ctx context.Context, _ *node) {
	robots, unlock := s.lockRobots()
	defer unlock()
	restart := killNodes(ctx, append(robots, s.listGateways()...)...)
	sleepFor(ctx, drawFaultDuration())
	restart()
	s.recordPeriod(record.PeriodColdStart, "", func() {
		waitUntil(ctx, "a zone is clear after a power cut", func() bool { return s.readZoneClearance(ctx, permanentZone, client.LevelDelivered, "") })
	})
}

// cutPowerWithOldDisk kills every node. One gateway returns with an old or empty disk, and one robot with an empty one. That loses nothing.
func (s *site) cutPowerWithOldDisk(ctx context.Context, gateway *node) {
	isVoter := slices.Contains(s.waitForVoters(ctx), gateway)
	backUpData(gateway)
	sleepFor(ctx, time.Second)
	robots, unlock := s.lockRobots()
	restart := killNodes(ctx, slices.Concat(robots, s.listGateways())...)
	gateway.replaceData(drawElement([]*node{gateway, nil}))
	wiped := drawElement(robots)
	wiped.replaceData(nil)
	s.writeEvent(record.Event{Fault: &record.Fault{Interval: record.EndInterval(record.GetTime()), Action: record.ActionWipe, Node: wiped.Name}})
	sleepFor(ctx, drawFaultDuration())
	restart()
	sleepFor(ctx, time.Second)
	unlock()
	if isVoter {
		// A recovery excludes each voter that does not answer, and could then lose entries.
		waitUntil(ctx, "every voter answers", func() bool {
			state := decodeBody[client.Site](s.sendUntilDefinite(ctx, call{method: http.MethodGet, path: sitePath, timeout: maxAttemptTimeout}))
			return len(state.Voters) > 0 && !slices.ContainsFunc(state.Voters, func(voter client.Voter) bool { return !voter.Reachable })
		})
		s.recoverSite(ctx, nil)
		s.resumeSite(ctx)
	}
}

func (s *site) setVoters(ctx context.Context, voters ...*node) {
	arguments := []string{"sites", "set-voters", record.FailingSite}
	for _, voter := range voters {
		arguments = append(arguments, voter.Name)
	}
	s.repeatKernwick(ctx, nil, arguments...)
}

// replaceVoter wipes the replaced voter and one remaining voter as soon as the change is acknowledged.
func (s *site) replaceVoter(ctx context.Context, _ *node) {
	voters, order := s.waitForVoters(ctx), rand.Perm(3)
	replaced, remaining := voters[order[0]], voters[order[1]]
	s.setVoters(ctx, slices.DeleteFunc(s.listGateways(), func(gateway *node) bool { return gateway == replaced })...)
	defer killNodes(ctx, replaced, remaining)()
	replaced.replaceData(nil)
	remaining.replaceData(nil)
}

func (s *site) silenceFeed(ctx context.Context, _ *node) {
	duration := 2 * record.ParametersBySite[record.FailingSite].PositionTTL
	for _, silent := range [][]*feed{{drawElement(s.feeds)}, s.feeds} {
		for _, f := range silent {
			f.silentUntil.Store(int64(record.GetTime() + duration))
		}
		sleepFor(ctx, duration+time.Second)
	}
}

// recoverSite runs `sites recover` through the named gateways or all, with or without the fleet directory.
func (s *site) recoverSite(ctx context.Context, gatewayNames []string) {
	arguments := append([]string{"sites", "recover", record.FailingSite, "--accept-data-loss"}, drawElement([][]string{nil, {"--dir", s.fleetDirectory}})...)
	s.recordPeriod(record.PeriodRecovery, "", func() { s.repeatKernwick(ctx, gatewayNames, arguments...) })
}

// recoverNeighborSite recovers that site if it has had no quorum for 10 s. It shares voters with FailingSite, and has no robots to resume.
func (s *site) recoverNeighborSite(ctx context.Context) {
	isRunning := func() bool {
		state := s.readSite(ctx, record.NeighborSite)
		return state.Quorum && state.Phase != client.PhaseHalted
	}
	waitUntil(ctx, record.NeighborSite+" is recovered", func() bool {
		if pollUntil(ctx, 10*time.Second, isRunning) {
			return true
		}
		exitCode, _ := s.runKernwick(ctx, nil, "sites", "recover", record.NeighborSite, "--accept-data-loss")
		return exitCode == 0
	})
}

// resumeSite leaves the site held for 5 s, and runs `sites resume`.
func (s *site) resumeSite(ctx context.Context) {
	s.isHeld.Store(true)
	defer s.isHeld.Store(false)
	sleepFor(ctx, 5*time.Second)
	s.recordPeriod(record.PeriodResume, "", func() { s.repeatKernwick(ctx, nil, "sites", "resume", record.FailingSite, "--yes") })
}

// loseHistory runs action, which must end with the death of the gateways that have the latest entries.
func (s *site) loseHistory(ctx context.Context, action func()) {
	s.lossMutex.Lock()
	defer s.lossMutex.Unlock()
	// A robot whose only registration is lost has no stop guarantee, and the default max_staleness, until it restarts.
	for _, r := range s.listRobots() {
		waitUntil(ctx, r.Name+" has registered", func() bool {
			return decodeBody[client.Member](s.sendUntilDefinite(ctx, newRead("/v1/members/%s", r.Name))).Version != ""
		})
	}
	s.lossVersion.Add(1)
	s.recordPeriod(record.PeriodLoss, "", action)
	s.lossVersion.Add(1)
}

func (s *site) forceRecovery(ctx context.Context, _ *node) {
	s.recoverFromSurvivor(ctx)
	s.resumeSite(ctx)
}

// recoverFromSurvivor recovers from the leader or a follower, which has missed the last 3 s. The two others return later, with or without their disks.
func (s *site) recoverFromSurvivor(ctx context.Context) {
	voters, index := s.waitForVoters(ctx), rand.IntN(2)
	survivor, lost := voters[index], slices.Delete(slices.Clone(voters), index, index+1)
	var restart func()
	s.loseHistory(ctx, func() {
		waitUntil(ctx, survivor.Name+" has every earlier entry", func() bool {
			state := s.readSite(ctx, record.FailingSite)
			return state.Quorum && slices.ContainsFunc(state.Voters, func(voter client.Voter) bool {
				return voter.Name == survivor.Name && voter.Reachable && !voter.Recovering && voter.Lag == 0 && voter.MissingBytes == 0
			})
		})
		defer s.proxy.cutLinks(false, survivor)()
		sleepFor(ctx, 3*time.Second)
		restart = killNodes(ctx, lost...)
	})
	s.recoverSite(ctx, []string{survivor.Name})
	for _, n := range lost[:rand.IntN(3)] {
		n.replaceData(nil)
	}
	restart()
	s.setVoters(ctx, voters...)
}

// rollBackSite restores every gateway from a copy of its files, so that only the robots know of the lost history.
func (s *site) rollBackSite(ctx context.Context, _ *node) { s.restoreGateways(ctx, false) }

// rollBackVolumes restores volume snapshots. The voters cannot tell that from a power cut, so the robots must halt the site.
func (s *site) rollBackVolumes(ctx context.Context, _ *node) { s.restoreGateways(ctx, true) }

func (s *site) restoreGateways(ctx context.Context, isSnapshot bool) {
	gateways := s.listGateways()
	var restart func()
	s.loseHistory(ctx, func() {
		backUpData(gateways...)
		sleepFor(ctx, 4*time.Second)
		restart = killNodes(ctx, gateways...)
	})
	for _, n := range gateways {
		if isSnapshot { // A voter recognizes a copy by the birth time of its provenance files, which a snapshot keeps.
			link := exec.Command("find", ".", "-name", "*~provenance", "-exec", "ln", "--force", "{}", "../backup/{}", ";")
			link.Dir, link.Stderr = n.getPath("data"), os.Stderr
			exitOnError(link.Run())
		}
		n.replaceData(n)
	}
	restart()
	sleepFor(ctx, 8*time.Second)
	s.recoverSite(ctx, nil)
	s.resumeSite(ctx)
}

// restoreBackup loses the disks of all gateways 4 s after `sites backup`, and recovers from that file.
func (s *site) restoreBackup(ctx context.Context, _ *node) {
	path := filepath.Join(s.dataDirectory, "backup.kwx")
	exitOnError(os.RemoveAll(path))
	var restart func()
	s.loseHistory(ctx, func() {
		s.repeatKernwick(ctx, nil, "sites", "backup", record.FailingSite, "--output", path)
		sleepFor(ctx, 4*time.Second)
		restart = killNodes(ctx, s.listGateways()...)
	})
	for _, n := range s.listGateways() {
		n.replaceData(nil)
	}
	restart()
	s.recordPeriod(record.PeriodRecovery, "", func() {
		s.repeatKernwick(ctx, nil, "sites", "recover", record.FailingSite, "--accept-data-loss", "--from", path, "--dir", s.fleetDirectory)
	})
	s.resumeSite(ctx)
}
