package main

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/fleet"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/roster"
)

// checkNewClass keeps the first robot of a class from joining while clearance ignores that class.
func (o *issuerOptions) checkNewClass(class string, rosters []*roster.Roster) error {
	hasMember := func(site *roster.Roster) bool {
		return slices.ContainsFunc(site.Members, func(member roster.Member) bool { return member.Class == class })
	}
	if fleet.IsBuiltinClass(class) || slices.ContainsFunc(rosters, hasMember) {
		return nil
	}
	limits, err := o.loadLimits(rosters)
	if err == nil {
		err = checkRobotClasses([]string{class}, limits)
	}
	if err != nil {
		return fmt.Errorf("%w; or pass --not-robot if clearance need not wait for --class %s", err, class)
	}
	return nil
}

// checkRobotClasses requires that the clearance of gateways with limits waits for each of classes.
func checkRobotClasses(classes []string, limits ledger.Limits) error {
	actual := limits.WithDefaults().RobotClasses
	for _, class := range classes {
		if !slices.Contains(actual, class) {
			return fmt.Errorf("clearance would not wait for class %q, because the gateways have limits.robot_classes %v: "+
				"add it in every gateway's node.yaml, also in --dir, and restart them one at a time", class, actual)
		}
	}
	return nil
}
