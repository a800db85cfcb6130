package report

import (
	"fmt"
	"io"
	"maps"
	"strings"

	"github.com/kernwick/kernwick/lab/checker"
)

const (
	// peakSecondCount is the length of the interval over which Site.PeakSteal and Site.PeakLoad are means.
	peakSecondCount = 5
	// highStealShare is the Site.PeakSteal from which a site counts as having lost CPU time.
	highStealShare = 0.1
)

// Site has the delays and violations at one site's devices, beside the load of the machines that ran its nodes.
type Site struct {
	Latencies
	ViolationsByRule map[checker.Rule]int `json:"violations_by_rule,omitempty"`
	// MaxHealthyDelays is by the second in which the messages were scheduled.
	MaxHealthyDelays []Milliseconds `json:"max_healthy_delay_ms_by_second"`

	// Machines indexes Report.Machines. Each share is the highest among them.
	Machines  []int   `json:"machines,omitempty"`
	Load      float64 `json:"cpu_load,omitempty"`
	Steal     float64 `json:"cpu_steal,omitempty"`
	PeakLoad  float64 `json:"peak_cpu_load,omitempty"`
	PeakSteal float64 `json:"peak_cpu_steal,omitempty"`
}

// SiteGroup summarizes the sites that lost CPU time, or all others. A message to the fleet has one sample in each site.
type SiteGroup struct {
	HasHighSteal bool     `json:"high_steal"`
	Sites        []string `json:"sites"`
	Violations   int      `json:"violations"`
	Latencies
	Traffic map[string]Latencies `json:"traffic"`
}

// summarizeSites returns every site by name and, for real processes, each group that has a site.
func (run *Run) summarizeSites() (sites map[string]Site, groups []SiteGroup) {
	sites = map[string]Site{}
	for index, site := range run.Scenario.Sites {
		sites[site.Name] = run.summarizeSite(index)
	}
	for _, hasHighSteal := range []bool{false, true} {
		group := SiteGroup{HasHighSteal: hasHighSteal, Traffic: map[string]Latencies{}}
		var samples []checker.Sample
		for index := range run.Scenario.Sites {
			name := run.Scenario.Sites[index].Name
			if site := sites[name]; len(site.Machines) > 0 && site.hasHighSteal() == hasHighSteal {
				group.Sites, group.Violations = append(group.Sites, name), group.Violations+site.countViolations()
				samples = append(samples, run.Checker.ListSiteSamples(index)...)
			}
		}
		if len(group.Sites) == 0 {
			continue
		}
		group.Latencies = run.summarizeLatencies(samples)
		for index, entrySamples := range run.groupByTraffic(samples) {
			group.Traffic[run.Scenario.Traffic[index].Name] = run.summarizeLatencies(entrySamples)
		}
		groups = append(groups, group)
	}
	return sites, groups
}

func (run *Run) summarizeSite(index int) Site {
	samples := run.Checker.ListSiteSamples(index)
	site := Site{
		Latencies: run.summarizeLatencies(samples), ViolationsByRule: run.Checker.Violations.GetSiteCounts(index),
		MaxHealthyDelays: []Milliseconds{}, Machines: run.SiteMachines[index],
	}
	for _, second := range run.buildSeries(samples) {
		site.MaxHealthyDelays = append(site.MaxHealthyDelays, make([]Milliseconds, second.Second-len(site.MaxHealthyDelays))...)
		site.MaxHealthyDelays = append(site.MaxHealthyDelays, second.MaxHealthyDelay)
	}
	for _, machineIndex := range site.Machines {
		machine := &run.Machines[machineIndex]
		site.Load, site.PeakLoad = max(site.Load, machine.Load), max(site.PeakLoad, computePeakShare(machine.LoadPercent))
		site.Steal, site.PeakSteal = max(site.Steal, machine.Steal), max(site.PeakSteal, computePeakShare(machine.StealPercent))
	}
	return site
}

// computePeakShare returns the highest mean of peakSecondCount consecutive percentages, or of all if there are fewer, as a share.
func computePeakShare(percentages []int) float64 {
	count := min(peakSecondCount, len(percentages))
	var sum, maxSum int
	for index, percentage := range percentages {
		sum += percentage
		if index >= count {
			sum -= percentages[index-count]
		}
		maxSum = max(maxSum, sum)
	}
	return computeRatio(float64(maxSum), float64(100*count))
}

func (s *Site) hasHighSteal() bool { return s.PeakSteal >= highStealShare }

func (s *Site) countViolations() (total int) {
	for count := range maps.Values(s.ViolationsByRule) {
		total += count
	}
	return total
}

// printSites writes each group, and one line for each of its sites.
func (r *Report) printSites(output io.Writer) {
	for _, group := range r.SiteGroups {
		relation := "below"
		if group.HasHighSteal {
			relation = "of at least"
		}
		fmt.Fprintf(output, "%d sites with a peak steal %s %v: %s; %d violations\n",
			len(group.Sites), relation, highStealShare, group.describeDelays(), group.Violations)
		for _, name := range group.Sites {
			site := r.Sites[name]
			fmt.Fprintf(output, "  %s: CPU load %.2f (peak %.2f), steal %.2f (peak %.2f); %s; %d violations\n",
				name, site.Load, site.PeakLoad, site.Steal, site.PeakSteal, site.describeDelays(), site.countViolations())
		}
	}
}

func (l *Latencies) describeDelays() string {
	var parts []string
	if l.ClosureSamples > 0 {
		parts = append(parts, fmt.Sprintf("closure p50 %.0f ms, p99 %.0f ms", l.ClosureP50, l.ClosureP99))
	}
	if l.BroadcastP99 > 0 {
		parts = append(parts, fmt.Sprintf("broadcast p50 %.0f ms, p99 %.0f ms", l.BroadcastP50, l.BroadcastP99))
	}
	return strings.Join(append(parts, fmt.Sprintf("longest healthy delay %.0f ms", l.MaxHealthyDelay)), "; ")
}
