package zonetext

import (
	"fmt"
	"strings"

	"github.com/kernwick/kernwick/client"
)

// DescribeParking says who has parked a robot, and why.
func DescribeParking(parked *client.Parking) string {
	if parked.Caller == "" {
		return "parked: " + parked.Reason
	}
	return fmt.Sprintf("parked by %s: %s", parked.Caller, parked.Reason)
}

// maxListedBlockerCount bounds the robots that one row of the list names.
const maxListedBlockerCount = 3

// SummarizeBlockers names the first blockers with their causes, and counts the others.
func SummarizeBlockers(blockers []client.Blocker) string {
	var texts []string
	for _, blocker := range blockers[:min(len(blockers), maxListedBlockerCount)] {
		texts = append(texts, fmt.Sprintf("%s (%s)", blocker.Name, blocker.Cause))
	}
	if omittedCount := len(blockers) - len(texts); omittedCount > 0 {
		texts = append(texts, fmt.Sprintf("%d more", omittedCount))
	}
	return strings.Join(texts, ", ")
}
