package checker

import (
	"fmt"
	"maps"
	"slices"
	"sync"
)

// maxDetailsPerRule bounds the violations that are described, so that one defect does not hide the others.
const maxDetailsPerRule = 10

// Rule names one check. It starts with the promise that the check belongs to.
type Rule string

// The rules.
const (
	RuleNotHandedOff       Rule = "P1 not_handed_off"
	RuleWrongBytes         Rule = "P1 wrong_bytes"
	RuleNotOnDisk          Rule = "P1 not_on_disk"
	RuleUndecodable        Rule = "P1 undecodable"
	RuleWrongTargets       Rule = "P2 wrong_targets"
	RuleIllegalTransition  Rule = "P2 illegal_transition"
	RuleWrongCounts        Rule = "P2 wrong_counts"
	RuleWrongOutcome       Rule = "P2 wrong_outcome"
	RuleWrongRefusal       Rule = "P2 wrong_refusal"
	RuleEarlyExpiry        Rule = "P2 early_expiry"
	RuleLimitExceeded      Rule = "P3 limit_exceeded"
	RuleRepeatedHandoff    Rule = "P4 repeated_or_reordered"
	RuleNotATarget         Rule = "P4 not_a_target"
	RuleSilentlySkipped    Rule = "P4 silently_skipped"
	RuleWrongGap           Rule = "P4 wrong_gap"
	RuleNeverConfirmed     Rule = "P5 never_confirmed"
	RuleHealthyDelay       Rule = "P5 healthy_delay"
	RuleRejectedSafety     Rule = "P5 rejected_safety"
	RuleLostMessage        Rule = "P6 lost_message"
	RuleLostPayload        Rule = "P6 lost_payload"
	RuleChangedMessage     Rule = "P6 changed_message"
	RuleWrongSequence      Rule = "P6 wrong_sequence"
	RuleFalseClearance     Rule = "clearance false_clear"
	RuleFalseFreshness     Rule = "device false_fresh"
	RuleOpenZoneClear      Rule = "zone open_but_clear"
	RuleUnconfirmedRobot   Rule = "zone unconfirmed_robot"
	RuleEarlyStopGuarantee Rule = "zone early_stop_guarantee"
	RuleMovingRobot        Rule = "zone moving_robot"
	RuleMissingClosure     Rule = "zone missing_closure"
	RuleNeverClear         Rule = "zone never_clear"
	RuleClearInHold        Rule = "hold clear"
	RuleLeaseInHold        Rule = "hold lease"
	RuleLeaseInPark        Rule = "park lease"
	RuleFalseVersion       Rule = "artifact false_version"
	RuleSupersededVersion  Rule = "artifact superseded_version"
	RuleNeverCurrent       Rule = "artifact never_current"
	// RuleCrash is a node that ended without a fault that kills it.
	RuleCrash Rule = "node crash"
)

// Violations counts breaches by rule, and describes the first few of each. It is safe for concurrent use.
type Violations struct {
	mutex   sync.Mutex
	counts  map[Rule]int
	details map[Rule][]string
	// siteCounts is by the site of the target that a breach names. A message that is late in several sites counts in each.
	siteCounts map[int]map[Rule]int
}

// Add records one breach of rule.
func (v *Violations) Add(rule Rule, format string, arguments ...any) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.allocateMaps()
	v.counts[rule]++
	if v.counts[rule] <= maxDetailsPerRule {
		v.details[rule] = append(v.details[rule], string(rule)+": "+fmt.Sprintf(format, arguments...))
	}
}

func (v *Violations) countAtSite(site int, rule Rule) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.allocateMaps()
	if v.siteCounts[site] == nil {
		v.siteCounts[site] = map[Rule]int{}
	}
	v.siteCounts[site][rule]++
}

// GetSiteCounts returns, by rule, the late and missed deliveries at a site, and the breaches in its application logs.
func (v *Violations) GetSiteCounts(site int) map[Rule]int {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return maps.Clone(v.siteCounts[site])
}

func (v *Violations) allocateMaps() {
	if v.counts == nil {
		v.counts, v.details, v.siteCounts = map[Rule]int{}, map[Rule][]string{}, map[int]map[Rule]int{}
	}
}

// Finding is the breaches of one rule.
type Finding struct {
	Rule    Rule
	Count   int
	Details []string
}

// ListFindings returns the breaches, ordered by rule.
func (v *Violations) ListFindings() (findings []Finding) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, rule := range slices.Sorted(maps.Keys(v.counts)) {
		findings = append(findings, Finding{rule, v.counts[rule], slices.Clone(v.details[rule])})
	}
	return findings
}

// AddFindings records breaches that were found elsewhere.
func (v *Violations) AddFindings(findings []Finding) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.allocateMaps()
	for _, finding := range findings {
		details := slices.Concat(v.details[finding.Rule], finding.Details)
		v.details[finding.Rule] = details[:min(len(details), maxDetailsPerRule)]
		v.counts[finding.Rule] += finding.Count
	}
}

// GetCounts returns the number of breaches of each rule that has any.
func (v *Violations) GetCounts() map[Rule]int {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return maps.Clone(v.counts)
}

// ListDetails returns the descriptions, ordered by rule.
func (v *Violations) ListDetails() []string {
	details := []string{}
	for _, finding := range v.ListFindings() {
		details = append(details, finding.Details...)
	}
	return details
}
