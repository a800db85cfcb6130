package permit

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestVerdictOfEachKindOfEvidenceInEachLocation(t *testing.T) {
	const now = 10
	healthy, minority, unfed := Site{HasValidPosition: true, HasLeaseMajority: true}, Site{HasValidPosition: true}, Site{HasLeaseMajority: true}
	columns := [...]struct {
		location Location
		site     Site
	}{{Outside, minority}, {Inside, minority}, {Anywhere, healthy}, {Anywhere, minority}, {Anywhere, unfed}}
	for name, test := range map[string]struct {
		change   func(*Robot)
		expected [len(columns)]Verdict
	}{
		"no evidence":  {func(*Robot) {}, [...]Verdict{Blocking, Blocking, Blocking, Blocking, Blocking}},
		"confirmed":    {func(r *Robot) { r.ConfirmedFrom = now }, [...]Verdict{Confirmed, Confirmed, Confirmed, Confirmed, Blocking}},
		"kept out":     {func(r *Robot) { r.KeptOutFrom = now }, [...]Verdict{KeptOut, Blocking, Blocking, Blocking, Blocking}},
		"out of reach": {func(r *Robot) { r.IsOutOfReach = true }, [...]Verdict{KeptOut, Blocking, Blocking, Blocking, Blocking}},
		"stopped":      {func(r *Robot) { r.StoppedFrom = now }, [...]Verdict{Stopped, Stopped, Stopped, Blocking, Blocking}},
		"parked":       {func(r *Robot) { r.ParkedFrom = now }, [...]Verdict{Parked, Parked, Parked, Parked, Parked}},
		"immobilized":  {func(r *Robot) { r.ImmobilizedFrom = now }, [...]Verdict{Immobilized, Immobilized, Immobilized, Immobilized, Immobilized}},
	} {
		for i, column := range columns {
			robot := Robot{Location: column.location, ConfirmedFrom: now + 1, KeptOutFrom: now + 1, StoppedFrom: now + 1, ParkedFrom: now + 1, ImmobilizedFrom: now + 1}
			if test.change(&robot); Judge(now, &robot, column.site) != test.expected[i] {
				t.Errorf("%s, %+v: the verdict is %d, expected %d", name, column, Judge(now, &robot, column.site), test.expected[i])
			}
		}
	}
}

func TestVerdictChangesOnlyAtTheNextChangeAndALapseNeverUnblocks(t *testing.T) {
	times := rapid.SampledFrom([]monotonic.Time{1, 2, 3, 4, monotonic.Never})
	rapid.Check(t, func(t *rapid.T) {
		robot := Robot{
			Location:      rapid.SampledFrom([]Location{Anywhere, Inside, Outside}).Draw(t, "location"),
			ConfirmedFrom: times.Draw(t, "confirmed"), KeptOutFrom: times.Draw(t, "keptOut"),
			StoppedFrom: times.Draw(t, "stopped"), ParkedFrom: times.Draw(t, "parked"),
			IsOutOfReach: rapid.Bool().Draw(t, "isOutOfReach"), ImmobilizedFrom: times.Draw(t, "immobilized"),
		}
		site, lapsed := rapid.Make[Site]().Draw(t, "site"), robot
		lapsed.Location = Anywhere
		for now := range monotonic.Time(5) {
			verdict, next := Judge(now, &robot, site), Judge(now+1, &robot, site)
			if next > verdict || next != verdict && robot.GetNextChange(now) != now+1 {
				t.Fatalf("verdict %d becomes %d after time %d, and the next change is at %d", verdict, next, now, robot.GetNextChange(now))
			}
			if verdict == Blocking && Judge(now, &lapsed, site) != Blocking {
				t.Fatalf("the lapse of the position ends the block at time %d", now)
			}
		}
	})
}
