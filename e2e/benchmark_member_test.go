package e2e

import (
	"sync"
	"testing"

	"github.com/kernwick/kernwick/client"
)

func (f *benchmarkFleet) publishToOfflineRobot(messageCount int) {
	const publisherCount = 50
	var publishers sync.WaitGroup
	for index := range publisherCount {
		// Admission would refuse other priorities, since nobody confirms.
		publication := client.Publication{Sender: "s00/" + formatZone(index%5), To: "site=s00,name=" + offlineRobot, Priority: "safety"}
		publishers.Go(func() {
			for range messageCount / publisherCount {
				if _, err := f.api.Publish(f.Context(), publication); err != nil {
					f.Error(err)
					return
				}
			}
		})
	}
	publishers.Wait()
}

// BenchmarkMemberReport times `members show` in a fleet of 37,980 members, through a gateway that does not lead: for a
// connected robot, and for one that is off and lacks 50,000 messages of five senders.
func BenchmarkMemberReport(b *testing.B) {
	f := startBenchmarkFleet(b, 60, 1)
	_, follower := f.findRoles()
	f.selectGateway(follower)
	f.publishToOfflineRobot(50_000)
	for _, name := range []string{runningRobot, offlineRobot} {
		getReport := func() error {
			report, err := f.api.GetMemberReport(b.Context(), name)
			if err == nil && (len(report.Pending.UnknownSites) > 0 || (len(report.Pending.Senders) > 0) != (name == offlineRobot)) {
				b.Errorf("the report of %s has %d senders and the unknown sites %v", name, len(report.Pending.Senders), report.Pending.UnknownSites)
			}
			return err
		}
		b.Run(name, func(b *testing.B) {
			f.measureOperation(b, operation{name: name, target: "/v1/members/" + name + "/report", commandLine: "members show " + name, call: getReport})
		})
	}
	b.Run("all", func(b *testing.B) {
		for b.Loop() {
			f.runCommandLine("kernwick members show --all " + offlineRobot + " >all.txt")
		}
		b.Log("lines:", f.runCommandLine("wc -l <all.txt"))
	})
}
