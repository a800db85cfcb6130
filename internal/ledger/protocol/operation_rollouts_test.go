package protocol

import (
	"testing"
	"time"
	_ "time/tzdata" // The windows must not depend on the files of this machine.
)

func TestWindowIncludesItsStartAndMayPassMidnight(t *testing.T) {
	for text, expectedByTime := range map[string]map[string]bool{
		"22:00-05:00":  {"21:59": false, "22:00": true, "00:00": true, "04:59": true, "05:00": false},
		"9:30 - 17:00": {"09:29": false, "09:30": true, "16:59": true, "17:00": false},
		"20:00-24:00":  {"19:59": false, "23:59": true, "00:00": false},
	} {
		window, err := ParseWindow(text)
		if err != nil {
			t.Fatal(err)
		}
		for timeText, expected := range expectedByTime {
			if instant, _ := time.Parse(windowTimeLayout, timeText); window.Contains(instant) != expected {
				t.Errorf("window %s contains %s: expected %t", text, timeText, expected)
			}
		}
	}
	for _, text := range []string{"", "22:00", "22-05", "05:00-05:00", "25:00-05:00"} {
		if _, err := ParseWindow(text); err == nil {
			t.Errorf("window %q is accepted", text)
		}
	}
}

func TestFailureBudgetRoundsDown(t *testing.T) {
	for text, expected := range map[string]int{"0": 0, "3": 3, "2%": 1, "0.5%": 0, "100%": 99} {
		if budget, err := ParseFailureBudget(text); err != nil || budget.ComputeLimit(99) != expected || budget.String() != text {
			t.Errorf("budget %q is %s and allows %d of 99 (%v), expected %d", text, budget, budget.ComputeLimit(99), err, expected)
		}
	}
	for _, text := range []string{"", "all", "-1", "101%", "0.02"} {
		if _, err := ParseFailureBudget(text); err == nil {
			t.Errorf("budget %q is accepted", text)
		}
	}
}

func TestWindowFollowsTheWallClockAcrossADaylightSavingChange(t *testing.T) {
	location, err := time.LoadLocation("Europe/Amsterdam")
	if err != nil {
		t.Fatal(err)
	}
	window := Window{Start: 22 * 60, End: 5 * 60}
	for noon, expected := range map[time.Time]time.Duration{
		time.Date(2026, time.March, 28, 12, 0, 0, 0, location):   6 * time.Hour,
		time.Date(2026, time.October, 24, 12, 0, 0, 0, location): 8 * time.Hour,
	} {
		var actual time.Duration
		for instant := noon; instant.Before(noon.AddDate(0, 0, 1)); instant = instant.Add(time.Minute) {
			if window.Contains(instant) {
				actual += time.Minute
			}
		}
		if actual != expected {
			t.Errorf("window %s is open for %s in the night after %s, expected %s", window, actual, noon, expected)
		}
	}
}
