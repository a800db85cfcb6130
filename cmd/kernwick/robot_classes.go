package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// checkRobotClass keeps a robot from joining a site whose clearance ignores its class.
func (o *issuerOptions) checkRobotClass(class, siteName string, rosters []*roster.Roster) error {
	site := roster.FindSite(siteName, rosters)
	if site == nil {
		return newUnknownSiteError("--site", siteName)
	}
	if fleet.IsKnownNonRobot(class, rosters) {
		return nil
	}
	robotClasses := site.Settings.RobotClasses
	if site.Settings.IsZero() {
		limits, err := o.loadLimits(rosters)
		if err != nil {
			return err
		}
		robotClasses = limits.WithDefaults().RobotClasses
	}
	if slices.Contains(robotClasses, class) {
		return nil
	}
	return fleet.NewIgnoredClassError(class, siteName, robotClasses)
}

// warnOfUnpositionedRobots names the robots among the new members that have no zone. In a site with zones, each is parked.
func warnOfUnpositionedRobots(command *cobra.Command, rosters []*roster.Roster, members ...fleet.Member) {
	var names []string
	for _, member := range members {
		site := roster.FindSite(member.Site, rosters)
		if len(member.Zones) == 0 && site != nil && len(site.Zones) > 0 && slices.Contains(site.Settings.RobotClasses, member.Class) {
			names = append(names, member.Site+"/"+member.Name)
		}
	}
	if len(names) > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: a new robot is parked, and is not ready, until it has a position. "+
			"These %d have none: %.300s\nReport it in the position feed, or with `kernwick members move NAME --zone ZONE`.\n",
			len(names), strings.Join(names, ", "))
	}
}
