// Package workload reads a lab scenario as a job that a message broker can do too.
package workload

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// Workload is one site with a stream of small broadcasts and, optionally, a stream of patches.
type Workload struct {
	// Name is the file name without its extension.
	Name     string
	Path     string
	Scenario *scenario.Scenario
	// Broadcasts is the traffic entry whose latency is compared. Patches is the bulk entry, or nil.
	Broadcasts, Patches *scenario.Traffic
}

// Load reads the scenario at path. It rejects one with a feature that only Kernwick's lab would apply.
func Load(path string) (*Workload, error) {
	loaded, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	w := &Workload{Name: strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), Path: path, Scenario: loaded}
	if err := errors.Join(w.validateFleet(), w.assignTraffic()); err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return w, nil
}

func (w *Workload) validateFleet() error {
	s := w.Scenario
	if len(s.Sites) != 1 || len(s.Faults) != 0 || s.Sites[0].RadioBytesPerSecond != 0 {
		return fmt.Errorf("found %d sites and %d faults, expected one site without radio_rate and no faults", len(s.Sites), len(s.Faults))
	}
	for _, class := range s.Classes {
		if class.Loss != 0 || class.Jitter != 0 {
			return fmt.Errorf("class %s has loss %v and jitter %v, expected 0 for each", class.Name, class.Loss, class.Jitter)
		}
	}
	return nil
}

func (w *Workload) assignTraffic() error {
	for index := range w.Scenario.Traffic {
		traffic := &w.Scenario.Traffic[index]
		if traffic.Scope == scenario.ScopeZone || traffic.RequiresZone || traffic.MinSize != traffic.MaxSize {
			return fmt.Errorf("traffic %s must have one size and require the whole site", traffic.Name)
		}
		for _, name := range traffic.Classes {
			if class := w.Scenario.FindClass(name); class.IsRelay || class.MaxFormat < traffic.MinFormat {
				return fmt.Errorf("traffic %s targets class %s, which is a relay or lacks min_format %d", traffic.Name, name, traffic.MinFormat)
			}
		}
		entry := &w.Broadcasts
		if traffic.Priority == message.Bulk {
			entry = &w.Patches
		}
		if *entry != nil {
			return fmt.Errorf("traffic has both %s and %s, expected at most one bulk entry and one other", (*entry).Name, traffic.Name)
		}
		*entry = traffic
	}
	if w.Broadcasts == nil {
		return errors.New("traffic has no entry of priority safety or normal")
	}
	return nil
}

// EmulatesDisks reports whether every class has an fsync time. In memory-backed storage, each node then has a disk of its own.
func (w *Workload) EmulatesDisks() bool {
	return !slices.ContainsFunc(w.Scenario.Classes, func(class *scenario.Class) bool { return class.Fsync == 0 })
}

// Group is the devices of one process. They have the same class.
type Group struct {
	Class *scenario.Class
	// NodeIndexes index Scenario.Nodes.
	NodeIndexes []int
}

// GroupDevices packs up to nodesPerProcess leaves of one class into each group, as the lab does.
func (w *Workload) GroupDevices(nodesPerProcess int) []Group {
	var groups []Group
	for _, class := range w.Scenario.Classes {
		var indexes []int
		for _, node := range w.Scenario.Nodes {
			if node.Class == class && !class.IsRelay {
				indexes = append(indexes, node.Index)
			}
		}
		for chunk := range slices.Chunk(indexes, nodesPerProcess) {
			groups = append(groups, Group{class, chunk})
		}
	}
	return groups
}

// CountTargets returns the number of devices that each message of traffic must reach.
func (w *Workload) CountTargets(traffic *scenario.Traffic) int {
	count := 0
	for _, node := range w.Scenario.Nodes {
		if slices.Contains(traffic.Classes, node.Class.Name) {
			count++
		}
	}
	return count
}
