package ledger

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// These tests use the fixture of the release. `packaging/converter/build --test` runs them.

// convertRoster returns the own roster in the export of f.
func convertRoster(t *testing.T, f *fixture) export.Roster {
	conversion := &Conversion{state: f.state, Limits: f.limits, Logger: slog.New(slog.DiscardHandler)}
	if err := conversion.finishMigrations(); err != nil {
		t.Fatal(err)
	}
	var file bytes.Buffer
	exported := &exporter{state: f.state, writer: export.NewWriter(&file)}
	exported.writeState(&consensus.Replay{})
	if err := exported.writer.Finish(); err != nil {
		t.Fatal(err)
	}
	summary, err := export.Summarize(&file)
	if err != nil {
		t.Fatal(err)
	}
	return summary.Roster
}

// The first two releases adopt a lost roster even if it lacks a member.
func TestDroppedMemberKeepsItsIndex(t *testing.T) {
	f := newFixture(t)
	lost := f.own.getRoster().CloneNextVersion()
	lost.Members = lost.Members[:robot3]
	f.stampAndApply(&command{Roster: lost})
	if members := convertRoster(t, f).Members; len(members) != int(robot3)+1 || !members[robot3].IsRemoved {
		t.Fatalf("the members are %+v, expected a removed one at index %d", members, robot3)
	}
}

func TestMachineBindingIsExported(t *testing.T) {
	f := newFixture(t)
	convertRoster(t, f)
	registration := &Register{Member: robot1, Nonce: 2, Expected: f.members.states[robot1].Incarnation}
	registration.Capabilities.MachineID = 77
	f.advanceTime(time.Minute)
	f.mustSubmit(&Request{Operation: registration})
	if members := convertRoster(t, f).Members; members[robot1].MachineID != 77 || members[robot0].MachineID != 0 {
		t.Fatalf("the members are %+v, expected only index %d bound", members, robot1)
	}
}

func TestStopGuaranteeAboveTheNewLimitIsWithdrawn(t *testing.T) {
	f := newFixture(t)
	convertRoster(t, f)
	f.mustSubmit(&Request{Operation: &SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot"}, Classes: map[string]roster.ClassSettings{
		"robot":   {ZoneState: true, StopGuarantee: &roster.StopGuarantee{MaxStaleness: time.Minute, BrakingTime: time.Second}},
		"scanner": {ZoneState: true, StopGuarantee: &roster.StopGuarantee{MaxStaleness: 59 * time.Second, BrakingTime: time.Second}},
	}}}})
	converted := convertRoster(t, f)
	classes := converted.Settings.Classes
	if classes["robot"] != (export.Class{ZoneState: true}) || classes["scanner"].StopGuarantee == nil || converted.FormerStopTime != 61*time.Second {
		t.Fatalf("the classes are %+v, and the former stop time is %s", classes, converted.FormerStopTime)
	}
}
