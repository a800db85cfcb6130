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

// Workload is one site with small broadcasts and, optionally, patches.
type Workload struct {
	// Name is the file name without its extension.
	Name     string
	Path     string
	Scenario *scenario.Scenario
}

// Load reads the scenario at path. It rejects one with a feature that only Kernwick's lab would apply.
func Load(path string) (*Workload, error) {
	loaded, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	w := &Workload{Name: strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), Path: path, Scenario: loaded}
	if err := errors.Join(w.validateFleet(), w.validateFaults(), w.validateTraffic()); err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return w, nil
}

// WithSeed returns a copy whose scenario has seed.
func (w *Workload) WithSeed(seed uint64) *Workload {
	spec := *w.Scenario
	spec.Seed = seed
	return &Workload{Name: w.Name, Path: w.Path, Scenario: &spec}
}

// HasPriority reports whether a traffic entry has priority.
func (w *Workload) HasPriority(priority message.Priority) bool {
	return slices.ContainsFunc(w.Scenario.Traffic, func(traffic scenario.Traffic) bool { return traffic.Priority == priority })
}

// IsLossy reports whether the workload has loss, jitter, a shared radio or faults. The peers then need packet-level links.
func (w *Workload) IsLossy() bool {
	return len(w.Scenario.Faults) > 0 || w.Scenario.Sites[0].RadioBytesPerSecond != 0 ||
		slices.ContainsFunc(w.Scenario.Classes, func(class *scenario.Class) bool { return class.Loss != 0 || class.Jitter != 0 })
}

// IsThroughputTest reports whether the workload has only broadcasts, on lossless links.
func (w *Workload) IsThroughputTest() bool { return !w.IsLossy() && !w.HasPriority(message.Bulk) }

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

// GroupDevices packs up to nodesPerProcess nodes of one class into each group, as the lab does. A relay is a device only if traffic targets it.
func (w *Workload) GroupDevices(nodesPerProcess int) []Group {
	var groups []Group
	for _, class := range w.Scenario.Classes {
		isTarget := slices.ContainsFunc(w.Scenario.Traffic, func(traffic scenario.Traffic) bool { return slices.Contains(traffic.Classes, class.Name) })
		var indexes []int
		for _, node := range w.Scenario.Nodes {
			if node.Class == class && (isTarget || !class.IsRelay) {
				indexes = append(indexes, node.Index)
			}
		}
		for chunk := range slices.Chunk(indexes, nodesPerProcess) {
			groups = append(groups, Group{class, chunk})
		}
	}
	return groups
}
