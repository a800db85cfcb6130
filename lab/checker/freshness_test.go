package checker

import "testing"

func TestFreshnessNeedsEveryConfirmedSafetyMessageOfAnotherSite(t *testing.T) {
	// The application has the first message. The second was accepted at 4.005 s, and confirmed before 4.9 s.
	for claim, expected := range map[Freshness][]Rule{
		{At: 4900 * millisecond, CurrentAt: 4006 * millisecond}: nil,
		{At: 4900 * millisecond, CurrentAt: 4900 * millisecond}: {RuleFalseFreshness},
	} {
		f := newFixture(t)
		c := CheckRecords(f.scenario, f.plan, &f.Records)
		f.plan.Senders[0].Site = 1
		device := c.CheckDevice(robotA)
		device.CheckHandoff(f.newHandoff(0))
		device.CheckFreshness(claim)
		requireRules(t, c, expected...)
	}
}
