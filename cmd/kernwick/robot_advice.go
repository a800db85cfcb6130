package main

import (
	"fmt"

	"github.com/kernwick/kernwick/client"
)

// listRobotAdvice returns a line for each condition of the site's robots that needs an operator.
func listRobotAdvice(site *client.Site) (lines []string) {
	addLine := func(isRelevant bool, text string) {
		if isRelevant {
			lines = append(lines, fmt.Sprintf("%s: %s. See `kernwick members list --removed -l site=%[1]s`.\n", site.Name, text))
		}
	}
	addLine(site.PositionsStale || site.LapsedPositions > 0,
		fmt.Sprintf("positions are stale (%d lapsed), so those robots count as being in every zone. Check the position feed", site.LapsedPositions))
	addLine(site.UnknownPositions > 0, fmt.Sprintf("%d robots have no position, so they count as being in every zone", site.UnknownPositions))
	addLine(site.RemovedRobots > 0, fmt.Sprintf("%d removed robots are not declared off site, which blocks every zone", site.RemovedRobots))
	addLine(site.Immobilized > 0, fmt.Sprintf("%d robots are declared immobilized, so clearance does not wait for them", site.Immobilized))
	addLine(site.Parked > 0, fmt.Sprintf("%d robots are parked, so they get no lease and clearance does not wait for them", site.Parked))
	for _, name := range site.DuplicateIdentities {
		addLine(true, fmt.Sprintf("several devices use the credentials of %s. Stop the copy and run `kernwick members confirm`, or `members bind` for a replaced computer", name))
	}
	addLine(site.UnboundRobots > 0, fmt.Sprintf("%d robots are unbound, so a copy of their key can confirm for them until you run `kernwick members bind`", site.UnboundRobots))
	return lines
}
