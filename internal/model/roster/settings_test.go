package roster

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

func newGoldenSettings() Settings {
	return Settings{
		RobotClasses: []string{"agv", "robot"}, History: time.Minute, PositionsNeverLapse: true,
		Classes: map[string]ClassSettings{
			"agv":   {ZoneState: true},
			"robot": {ZoneState: true, StopGuarantee: &StopGuarantee{MaxStaleness: 2 * time.Second, BrakingTime: time.Second}},
		},
	}
}

func TestLargestSettingsSurviveARoundTrip(t *testing.T) {
	expected := &Roster{Site: "s", RevokedTokens: []RevokedToken{{ID: "t"}}, Settings: newGoldenSettings()}
	for number := len(expected.Settings.RobotClasses); number < MaxClassCount; number++ {
		expected.Settings.RobotClasses = append(expected.Settings.RobotClasses, fmt.Sprint("class-", number))
	}
	var actual Roster
	if err := actual.Decode(expected.Append(nil)); err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(expected, &actual); difference != "" {
		t.Errorf("roster differs (-expected +actual):\n%s", difference)
	}
}

func TestInvalidSettingsNameTheParameter(t *testing.T) {
	for expected, change := range map[string]func(*Settings){
		"robot_classes":       func(s *Settings) { s.RobotClasses = nil },
		`class "A B"`:         func(s *Settings) { s.RobotClasses = []string{"A B"} },
		"history -1s":         func(s *Settings) { s.History = -time.Second },
		"requires zone_state": func(s *Settings) { s.Classes["agv"] = ClassSettings{StopGuarantee: &StopGuarantee{}} },
		"max_staleness 0s":    func(s *Settings) { s.Classes["robot"].StopGuarantee.MaxStaleness = 0 },
		"braking_time 2h":     func(s *Settings) { s.Classes["robot"].StopGuarantee.BrakingTime = 2 * time.Hour },
	} {
		settings := newGoldenSettings()
		change(&settings)
		if err := settings.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestClassImpliesReportsPositionOnlyIfItDeclaresIt(t *testing.T) {
	if reporting := (ClassSettings{ReportsPosition: true}); (ClassSettings{}).Implies(reporting) || !reporting.Implies(ClassSettings{}) {
		t.Error("a class without reports_position must not imply one with it, and the reverse must hold")
	}
}
