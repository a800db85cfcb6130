package sim

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/cluster"
	"github.com/kernwick/kernwick/lab/load"
	"github.com/kernwick/kernwick/lab/scenario"
)

// Actions that only random runs use.
const (
	// actionCutOneWay drops what the first of two nodes sends to the second.
	actionCutOneWay scenario.Action = "cut_one_way"
	// actionCutPair drops everything between two nodes.
	actionCutPair scenario.Action = "cut_pair"
	// actionFailSync makes each sync fail, and lose the data that it should have written.
	actionFailSync scenario.Action = "fail_sync"
)

// Apply implements load.Fleet.
func (s *simulation) Apply(fault *scenario.Fault, nodes []int, done func(error)) {
	s.changeFault("fault starts", fault, nodes, 1, func(n *node) {
		n.faults = append(n.faults, fault)
		n.reconcileFaults()
		n.alterDisk(fault.Action)
	})
	s.scheduleAfter(0, func() { done(nil) })
}

// Undo implements load.Fleet.
func (s *simulation) Undo(fault *scenario.Fault, nodes []int, done func(error)) {
	s.changeFault("fault ends", fault, nodes, -1, func(n *node) {
		position := slices.Index(n.faults, fault)
		n.faults = slices.Delete(n.faults, position, position+1)
		n.reconcileFaults()
	})
	s.scheduleAfter(0, func() { done(nil) })
}

// SaveDisk implements load.Fleet.
func (s *simulation) SaveDisk(index int, done func(error)) {
	s.nodes[index].savedDisk = s.nodes[index].disk.Clone()
	s.scheduleAfter(0, func() { done(nil) })
}

// AuditDisk implements load.Fleet. It reads only synced data, whatever the fault left.
func (s *simulation) AuditDisk(index int, done func(checker.Audit, error)) {
	s.scheduleAfter(0, func() {
		s.active = s.nodes[index]
		done(load.ConvertAudit(cluster.AuditFiles(s.active.disk.Crash(nil))))
	})
}

func (s *simulation) changeFault(event string, fault *scenario.Fault, nodes []int, countChange int, change func(*node)) {
	for _, index := range nodes {
		s.logger.Info(event, "action", fault.Action, "target", s.nodes[index].Name)
	}
	switch fault.Action {
	case scenario.ActionPartitionSite:
		for _, index := range nodes {
			site := s.nodes[index].SiteIndex
			s.network.partitionCounts[site] += countChange
			s.network.Sites[site].IsPartitioned.Store(s.network.partitionCounts[site] > 0)
		}
	case scenario.ActionClone:
		for _, index := range nodes {
			s.changeCloneCount(s.nodes[index], countChange)
		}
	case actionCutPair:
		s.network.cutCounts[[2]int{nodes[1], nodes[0]}] += countChange
		fallthrough
	case actionCutOneWay:
		s.network.cutCounts[[2]int{nodes[0], nodes[1]}] += countChange
	default:
		for _, index := range nodes {
			change(s.nodes[index])
		}
	}
}

func (n *node) hasFault(action scenario.Action) bool {
	return n.hasMatchingFault(func(active scenario.Action) bool { return active == action })
}

func (n *node) hasMatchingFault(matches func(scenario.Action) bool) bool {
	return slices.ContainsFunc(n.faults, func(fault *scenario.Fault) bool { return matches(fault.Action) })
}

// reconcileFaults makes the node's link, disk and process agree with its active faults.
func (n *node) reconcileFaults() {
	n.link.Faults.Set(n.faults)
	if n.hasMatchingFault(scenario.Action.KillsNode) {
		if n.process != nil {
			n.kill()
		}
		return
	}
	n.setDiskErrors()
	if n.process == nil {
		n.start()
	}
	p, hasPause := n.process, n.hasMatchingFault(scenario.Action.PausesNode)
	p.setClockStopped(n.hasFault(scenario.ActionStopClock))
	switch isStopped := p.isPaused || p.isStoppingBeforeSend; {
	case p.clockStoppedAt != 0 && !p.isPaused:
		p.isPaused = true
		p.scheduleSilence()
	case hasPause && !isStopped:
		p.isStoppingBeforeSend = n.sim.network.noise.PausesBeforeSend && n.sim.random.IntN(2) == 0
		p.isPaused = !p.isStoppingBeforeSend
		p.scheduleSilence()
	case !hasPause && isStopped:
		p.endSilence()
		p.resume()
	}
}

func (n *node) setDiskErrors() {
	n.disk.SetWriteError(n.selectError(scenario.ActionDiskFull, syscall.ENOSPC))
	n.disk.SetSyncError(n.selectError(actionFailSync, syscall.EIO))
}

// selectError returns err if a fault with action is active.
func (n *node) selectError(action scenario.Action, err error) error {
	if n.hasFault(action) {
		return err
	}
	return nil
}

// alterDisk does to the disk of a dead node what action calls for.
func (n *node) alterDisk(action scenario.Action) {
	if action.ReplacesDisk() && n.sim.isChecked {
		n.recordReplacedDisk()
		n.sim.alertOperators(n)
	}
	switch action {
	case scenario.ActionPowerLoss:
		n.disk = n.disk.Crash(n.sim.source)
	case scenario.ActionWipe:
		n.disk = store.NewMemFS()
	case scenario.ActionRollback:
		n.disk = n.savedDisk.Clone()
	case scenario.ActionForeignDisk:
		n.disk, n.hadForeignDisk = n.drawOtherNode().disk.Clone(), true
	}
}

func (n *node) recordReplacedDisk() {
	audit, err := load.ConvertAudit(cluster.AuditFiles(n.disk.Crash(nil)))
	if err != nil {
		panic(fmt.Errorf("audit the disk of %s: %w", n.Name, err))
	}
	audit.Node, audit.Interval = n.Index, checker.Interval{Start: n.sim.Now(), End: n.sim.Now()}
	n.sim.replacedDisks = append(n.sim.replacedDisks, audit)
}

// drawOtherNode returns a node with another identity, and of the same class if there is one.
func (n *node) drawOtherNode() *node {
	others := slices.DeleteFunc(slices.Clone(n.sim.nodes), func(other *node) bool {
		// A node that has yet to refuse a foreign disk may hold that of n or of its clone.
		return other.member == n.member || other.hadForeignDisk && other.process == nil
	})
	if peers := slices.DeleteFunc(slices.Clone(others), func(other *node) bool { return other.Class != n.Class }); len(peers) > 0 {
		others = peers
	}
	return others[n.sim.random.IntN(len(others))]
}
