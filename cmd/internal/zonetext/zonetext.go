// Package zonetext describes zones in the output of commands.
package zonetext

import "github.com/kernwick/kernwick/client"

// DescribeState says whether zone is closed, and whether it is clear.
func DescribeState(zone *client.ZoneState) string {
	switch {
	case !zone.Closed:
		return "open"
	case zone.Clear:
		return "closed, clear"
	case zone.Cause != "":
		return "closed, NOT clear (" + zone.Cause + ")"
	default:
		return "closed, NOT clear"
	}
}
