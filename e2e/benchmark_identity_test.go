package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// BenchmarkIdentity times each command for identities once, for 37,980 members of which only the gateways run. Use -benchtime 1x.
func BenchmarkIdentity(b *testing.B) {
	f := startBenchmarkFleet(b, 60, 0)
	measureCommand := func(name, commandLine string) string {
		startedAt := time.Now()
		output, printed, exitCode := f.executeCommandLine(commandLine)
		if exitCode != 0 {
			b.Fatalf("%s has the exit code %d: %.1000s", commandLine, exitCode, printed)
		}
		b.ReportMetric(float64(time.Since(startedAt).Milliseconds()), name+"-ms")
		return strings.TrimSpace(output)
	}
	measureCommand("delegate-site", "kernwick authority delegate s00 --dir fleet")
	measureCommand("delegate-all", "kernwick authority delegate --all --dir fleet")
	measureCommand("create-token", "kernwick tokens create door --action zone --site s00 --dir fleet")
	measureCommand("create-token-offline", "KERNWICK_API= kernwick tokens create door --action zone --site s00 --dir fleet")
	token := measureCommand("create-join-token", "kernwick tokens create dock --action enroll --site s00 --class robot")
	measureCommand("join", fmt.Sprintf("kernwick join %s --token %s --name r17 --dir r17", f.url, token))
	measureCommand("approve", "kernwick members approve r17")
	measureCommand("list-tokens", "kernwick tokens list")
	measureCommand("rotate", "kernwick authority rotate --dir fleet")
	f.waitUntilPrinted(`kernwick authority status --json | jq -c '[.sites[] | .problem // empty, (.dependents[]?.role)] | unique'`, `["leaf"]`)
	measureCommand("status", "kernwick authority status")
	measureCommand("retire", "kernwick authority retire --force --dir fleet")
}
