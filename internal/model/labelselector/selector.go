// Package labelselector parses selectors and applies them to rosters. It is not part of package roster, so that a leaf links no parser.
package labelselector

import (
	"errors"
	"fmt"
	"slices"

	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/selection"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// Selector is a conjunction of requirements in Kubernetes label syntax. A member
// may be in several zones: "zone=a" matches if any of them is a, and "zone!=a" if none is.
// The keys and values of user labels match in any letter case.
type Selector struct {
	requirements labels.Requirements
}

// Parse parses text. An empty selector is an error, because it would match the whole fleet.
func Parse(text string) (*Selector, error) {
	if len(text) > roster.MaxSelectorLength {
		return nil, fmt.Errorf("selector of %d bytes exceeds the limit of %d", len(text), roster.MaxSelectorLength)
	}
	requirements, err := labels.ParseToRequirements(text)
	if err != nil {
		return nil, fmt.Errorf("selector %q: %w", text, err)
	}
	if len(requirements) == 0 {
		return nil, errors.New(`selector is empty; "site" selects every member of the fleet`)
	}
	for i := range requirements {
		if requirements[i], err = foldValues(&requirements[i]); err != nil {
			return nil, fmt.Errorf("selector %q: %w", text, err)
		}
	}
	return &Selector{requirements: requirements}, nil
}

// foldValues returns requirement with the values of a user label as a roster.LabelIndex has them.
// The key keeps its spelling, because the user label "Class" is not the built-in "class".
func foldValues(requirement *labels.Requirement) (labels.Requirement, error) {
	if !isUserLabel(*requirement) {
		return *requirement, nil
	}
	values := requirement.ValuesUnsorted()
	for i, value := range values {
		values[i] = roster.FoldLabel(value)
	}
	folded, err := labels.NewRequirement(requirement.Key(), requirement.Operator(), values)
	if err != nil {
		return labels.Requirement{}, err
	}
	return *folded, nil
}

func isUserLabel(requirement labels.Requirement) bool {
	return !slices.Contains([]string{roster.NameKey, roster.SiteKey, roster.ClassKey, roster.ZoneKey}, requirement.Key())
}

// UsesZone reports whether the result depends on positions.
func (s *Selector) UsesZone() bool {
	return slices.ContainsFunc(s.requirements, func(r labels.Requirement) bool { return r.Key() == roster.ZoneKey })
}

// UsesLabels reports whether the result depends on labels, which can change after a member's enrollment.
func (s *Selector) UsesLabels() bool {
	return slices.ContainsFunc(s.requirements, isUserLabel)
}

// AllowsSite reports whether site satisfies the requirements on the key "site".
func (s *Selector) AllowsSite(site string) bool {
	for i := range s.requirements {
		if requirement := &s.requirements[i]; requirement.Key() == roster.SiteKey && !requirement.Matches(singleLabel(site)) {
			return false
		}
	}
	return true
}

// ListValues returns the values to which the selector limits key, or nil if no requirement lists them.
func (s *Selector) ListValues(key string) []string {
	for i := range s.requirements {
		requirement := &s.requirements[i]
		if operator := requirement.Operator(); requirement.Key() == key && (operator == selection.In || operator == selection.Equals || operator == selection.DoubleEquals) {
			return requirement.ValuesUnsorted()
		}
	}
	return nil
}

// The errors of CheckNames that an outdated roster can cause.
var (
	ErrUndeclaredZone = errors.New("not declared in any site that can be selected")
	ErrUnknownSite    = errors.New("not a site of this fleet")
)

// CheckNames returns an error if the selector names a site that is not in fleet, asks for a site that is not in scope,
// or names a zone that no site of scope which it allows declares. Such a name would silently change the selection.
func (s *Selector) CheckNames(fleet, scope []*roster.Roster) error {
	var allowed []*roster.Roster
	if s.UsesZone() {
		allowed = slices.DeleteFunc(slices.Clone(scope), func(r *roster.Roster) bool { return !s.AllowsSite(r.Site) })
	}
	for i := range s.requirements {
		requirement := &s.requirements[i]
		if requirement.Key() != roster.SiteKey && requirement.Key() != roster.ZoneKey {
			continue
		}
		for _, name := range requirement.ValuesUnsorted() {
			if err := checkName(requirement, name, fleet, scope, allowed); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkName(requirement *labels.Requirement, name string, fleet, scope, allowed []*roster.Roster) error {
	if requirement.Key() == roster.ZoneKey {
		if !slices.ContainsFunc(allowed, func(r *roster.Roster) bool { return slices.Contains(r.Zones, name) }) {
			return fmt.Errorf("zone %q is %w", name, ErrUndeclaredZone)
		}
		return nil
	}
	hasName := func(r *roster.Roster) bool { return r.Site == name }
	if !slices.ContainsFunc(fleet, hasName) {
		return fmt.Errorf("site %q is %w", name, ErrUnknownSite)
	}
	if !slices.ContainsFunc(scope, hasName) && requirement.Matches(singleLabel(name)) {
		return fmt.Errorf("site %q is not among the targeted sites", name)
	}
	return nil
}

// Select returns the members among candidates that match. zones maps each zone
// to the members in it. The result may be candidates itself.
func (s *Selector) Select(index *roster.LabelIndex, zones map[string]memberset.Set, candidates memberset.Set) memberset.Set {
	return s.SelectPossible(index, zones, zones, candidates)
}

// SelectPossible returns the members among candidates that may match. possibleZones maps
// each zone to the members that may be in it, and certainZones to those that are.
func (s *Selector) SelectPossible(
	index *roster.LabelIndex, possibleZones, certainZones map[string]memberset.Set, candidates memberset.Set,
) memberset.Set {
	candidates = s.SelectIgnoringZone(index, candidates)
	for i := range s.requirements {
		if requirement := &s.requirements[i]; requirement.Key() == roster.ZoneKey {
			zones := possibleZones
			if isNegative(requirement) {
				zones = certainZones
			}
			candidates = filterMembers(requirement, candidates, collectMembers(requirement, zones, (*memberset.Set).AddAll))
		}
	}
	return candidates
}

// SelectIgnoringZone returns the members among candidates that would match in a suitable position.
func (s *Selector) SelectIgnoringZone(index *roster.LabelIndex, candidates memberset.Set) memberset.Set {
	if !s.AllowsSite(index.Roster().Site) {
		return nil
	}
	for i := range s.requirements {
		switch requirement := &s.requirements[i]; requirement.Key() {
		case roster.SiteKey, roster.ZoneKey:
		case roster.NameKey:
			candidates = filterMembers(requirement, candidates, collectMembers(requirement, index.GetNames(), (*memberset.Set).Add))
		case roster.ClassKey:
			candidates = filterMembers(requirement, candidates, collectMembers(requirement, index.GetClasses(), (*memberset.Set).AddAll))
		default:
			values := index.GetValues(requirement.Key())
			candidates = filterMembers(requirement, candidates, collectMembers(requirement, values, (*memberset.Set).AddAll))
		}
	}
	return candidates
}

// collectMembers returns the members that have a value which requirement accepts or, if it is negative, excludes.
func collectMembers[T memberset.Set | memberset.Index](
	requirement *labels.Requirement, values map[string]T, add func(*memberset.Set, T),
) (collected memberset.Set) {
	if operator := requirement.Operator(); operator != selection.Exists && operator != selection.DoesNotExist &&
		operator != selection.GreaterThan && operator != selection.LessThan {
		for _, value := range requirement.ValuesUnsorted() {
			if members, found := values[value]; found {
				add(&collected, members)
			}
		}
		return collected
	}
	for value, members := range values {
		if requirement.Operator() == selection.DoesNotExist || requirement.Matches(singleLabel(value)) {
			add(&collected, members)
		}
	}
	return collected
}

func isNegative(requirement *labels.Requirement) bool {
	operator := requirement.Operator()
	return operator == selection.NotIn || operator == selection.NotEquals || operator == selection.DoesNotExist
}

func filterMembers(requirement *labels.Requirement, candidates, members memberset.Set) memberset.Set {
	if isNegative(requirement) {
		return candidates.Difference(members)
	}
	return candidates.Intersection(members)
}

// singleLabel implements labels.Labels with one value for every key.
type singleLabel string

func (singleLabel) Has(string) bool                { return true }
func (l singleLabel) Get(string) string            { return string(l) }
func (l singleLabel) Lookup(string) (string, bool) { return string(l), true }
