package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/kernwick/kernwick/bench/internal/broker"
	"github.com/kernwick/kernwick/bench/internal/peer"
	"github.com/kernwick/kernwick/bench/internal/result"
	"github.com/kernwick/kernwick/bench/internal/workload"
)

// layoutAll puts all devices of a class in one process.
const layoutAll = "all"

// system is Kernwick, or a peer.
type system struct {
	name string
	// peer is zero for Kernwick.
	peer peer.System
}

var systems = []system{
	{name: result.Kernwick},
	{"nats", peer.System{Broker: broker.NATS, BatchSize: 1}},
	{"mosquitto", peer.System{Broker: broker.Mosquitto, BatchSize: 1}},
	{"nats-batched", peer.System{Broker: broker.NATS, BatchSize: peer.BatchSize}},
	{"mosquitto-batched", peer.System{Broker: broker.Mosquitto, BatchSize: peer.BatchSize}},
}

func listSystemNames() (names []string) {
	for _, s := range systems {
		names = append(names, s.name)
	}
	return names
}

// trial is one run that is to be made.
type trial struct {
	workload        *workload.Workload
	layout          string
	nodesPerProcess int
	system          system
	repeat          int
}

// planTrials alternates the systems: each repeat runs all of them in every case, and starts with the next system.
func (o *compareOptions) planTrials() ([]trial, error) {
	cases, err := o.listCases()
	if err != nil {
		return nil, err
	}
	var trials []trial
	for repeatIndex := range o.repeatCount {
		for _, next := range cases {
			selected, err := selectSystems(o.systemNames, next.workload)
			if err != nil {
				return nil, err
			}
			if o.firstSeed != nil {
				next.workload = next.workload.WithSeed(*o.firstSeed + uint64(repeatIndex))
			}
			for offset := range selected {
				next.system, next.repeat = selected[(repeatIndex+offset)%len(selected)], repeatIndex+1
				trials = append(trials, next)
			}
		}
	}
	if len(trials) == 0 {
		return nil, errors.New("--workloads, --systems, --nodes-per-process and --repeats select no run")
	}
	return trials, nil
}

// listCases returns a trial without a system for each workload and layout.
func (o *compareOptions) listCases() ([]trial, error) {
	var cases []trial
	for _, path := range o.workloads {
		if filepath.Ext(path) == "" {
			path = filepath.Join(repositoryDirectory, "scenarios", path+".yaml")
		}
		loaded, err := workload.Load(path)
		if err != nil {
			return nil, err
		}
		for _, layout := range o.layouts {
			nodesPerProcess, err := strconv.Atoi(layout)
			if layout == layoutAll {
				nodesPerProcess = len(loaded.Scenario.Nodes)
			} else if err != nil || nodesPerProcess < 1 {
				return nil, fmt.Errorf("--nodes-per-process %q: expected a positive number or %q", layout, layoutAll)
			}
			if nodesPerProcess > 1 && len(loaded.Scenario.Faults) > 0 {
				return nil, fmt.Errorf("--nodes-per-process %q: expected 1, because workload %s has faults and a pause stops a whole process", layout, loaded.Name)
			}
			cases = append(cases, trial{workload: loaded, layout: layout, nodesPerProcess: nodesPerProcess})
		}
	}
	return cases, nil
}

// selectSystems omits the batched systems from a workload with patches or loss, whose closures are too rare to fill a batch in time.
func selectSystems(names []string, w *workload.Workload) ([]system, error) {
	var selected []system
	for _, name := range names {
		index := slices.IndexFunc(systems, func(s system) bool { return s.name == name })
		if index < 0 {
			return nil, fmt.Errorf("--systems %q: expected one of %v", name, listSystemNames())
		}
		if w.IsThroughputTest() || systems[index].peer.BatchSize <= 1 {
			selected = append(selected, systems[index])
		}
	}
	return selected, nil
}
