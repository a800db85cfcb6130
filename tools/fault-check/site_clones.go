package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// clone is a second machine with the key of original and a copy of its disk.
type clone struct {
	*application
	original *robot
	site     *site
}

// listCloneableRobots omits the joined robots, which may get no permit until the end of the run.
func (s *site) listCloneableRobots() []*robot {
	return slices.DeleteFunc(s.listRobots(), func(r *robot) bool {
		return r.Class != record.ClassRobot || slices.Contains(record.JoiningRobots, r.Name)
	})
}

// runWithClone gives action a clone of one of candidates, which does not run yet. Afterwards it confirms the original, which must become current.
func (s *site) runWithClone(ctx context.Context, candidates []*robot, action func(*clone)) {
	original := drawElement(candidates)
	original.faultMutex.Lock()
	defer original.faultMutex.Unlock()
	copied := &node{options: s.options, recorder: s.recorder, Member: original.Member, directory: filepath.Join(s.dataDirectory, "clone")}
	copied.Port = record.FirstSitePort + slotCount - 1
	removeDirectory(copied.directory)
	exitOnError(os.Mkdir(copied.directory, 0o700))
	exitOnError(exec.Command("find", original.directory, "-maxdepth", "1", "-type", "f", "-exec", "cp", "-a", "{}", copied.directory, ";").Run())
	setNodeOption(copied.directory, "listen", s.getAddress(copied.Member))
	backUpData(original.node)
	copied.replaceData(original.node)
	action(&clone{connectToNode(copied), original, s})
	s.repeatKernwick(ctx, nil, "members", "confirm", original.Name)
	original.waitForPermit(ctx)
}

func (c *clone) startClone(ctx context.Context) {
	c.startNode(ctx)
	waitUntil(ctx, "the clone is connected", func() bool {
		answer := c.readHealth(ctx)
		return answer != nil && answer.Relay != ""
	})
}

// acknowledgeStates is the application of the clone, which acknowledges every state at once.
func (c *clone) acknowledgeStates(ctx context.Context, duration time.Duration) {
	pollUntil(ctx, duration, func() bool {
		if answer := c.readZones(ctx); answer != nil {
			answer.IsClone = true
			c.writeEvent(record.Event{ZoneAnswer: answer})
			c.acknowledgeZones(ctx, answer.ID)
		}
		return false
	})
}

// runBesideOriginal runs action while both machines are connected, at least at first, and then stops the clone.
func (c *clone) runBesideOriginal(ctx context.Context, action func()) {
	c.site.recordPeriod(record.PeriodClone, c.Name, func() {
		action()
		c.killNode()
		sleepFor(ctx, 7*time.Second) // A duplicate must not end by itself.
	})
}

// cloneRobot runs a copy beside a robot, and then cuts off the original.
func (s *site) cloneRobot(ctx context.Context, _ *node) {
	s.runWithClone(ctx, s.listCloneableRobots(), func(c *clone) {
		c.startClone(ctx)
		c.runBesideOriginal(ctx, func() {
			c.acknowledgeStates(ctx, 6*time.Second)
			defer s.proxy.cutLinks(false, c.original.node)()
			c.acknowledgeStates(ctx, 5*time.Second)
		})
	})
}

// cloneIsolatedRobot runs a copy while the original is cut off, so that the copy gets the key. The original then returns.
func (s *site) cloneIsolatedRobot(ctx context.Context, _ *node) {
	s.runWithClone(ctx, s.listCloneableRobots(), func(c *clone) {
		reconnect := s.proxy.cutLinks(false, c.original.node)
		c.startClone(ctx)
		c.acknowledgeStates(ctx, 7*time.Second)
		reconnect()
		c.runBesideOriginal(ctx, func() { c.acknowledgeStates(ctx, 6*time.Second) })
	})
}

// cloneDuringRecovery lets a copy have the key when the history is lost. Its original returns in the hold, and both run into the new history.
func (s *site) cloneDuringRecovery(ctx context.Context, _ *node) {
	// A duplicate cannot report its own position, which the resume needs.
	s.runWithClone(ctx, slices.DeleteFunc(s.listCloneableRobots(), func(r *robot) bool { return r.source == r.Name }), func(c *clone) {
		reconnect := s.proxy.cutLinks(false, c.original.node)
		c.startClone(ctx)
		c.acknowledgeStates(ctx, 5*time.Second)
		s.recoverFromSurvivor(ctx)
		reconnect()
		c.runBesideOriginal(ctx, func() {
			var group sync.WaitGroup
			group.Go(func() { c.acknowledgeStates(ctx, record.ResumeWait+20*time.Second) })
			s.resumeSite(ctx)
			group.Wait()
		})
	})
}
