package position

import (
	"fmt"
	"slices"
	"testing"
)

func expectPosition(t *testing.T, register Register, deadline Time, zones ...string) {
	t.Helper()
	if !register.IsKnown() || register.GetDeadline() != deadline || !slices.Equal(register.ListZones(), zones) {
		t.Fatalf("register is %+v, expected zones %v until %d", register, zones, deadline)
	}
}

func TestLaterTicketEndsTheUnion(t *testing.T) {
	first := Register{}.AddReport(Entry{Zones: []string{"b"}, Deadline: 20, Index: 5}, 4)
	expectPosition(t, first, 20, "b")
	union := first.AddReport(Entry{Zones: []string{"a"}, Deadline: 30, Index: 6}, 4)
	expectPosition(t, union, 20, "a", "b")
	expectPosition(t, union.AddReport(Entry{Zones: []string{"c"}, Deadline: 40, Index: 7}, 5), 30, "a", "c")
	expectPosition(t, union.AddReport(Entry{Zones: []string{"c"}, Deadline: 40, Index: 7}, 6), 40, "c")
	expectPosition(t, union, 20, "a", "b")
}

func TestConcurrentUnknownPositionPrevails(t *testing.T) {
	if (Register{}).IsKnown() {
		t.Error("the zero register is known")
	}
	for _, maxEntryCount := range []int{1, MaxEntryCount} {
		for _, zoneLists := range [][2][]string{{nil, {"a"}}, {{"a"}, nil}} {
			register := Register{}.addReport(Entry{Zones: zoneLists[0], Deadline: 20, Index: 5}, 4, maxEntryCount)
			register = register.addReport(Entry{Zones: zoneLists[1], Deadline: 20, Index: 6}, 4, maxEntryCount)
			if register.IsKnown() {
				t.Errorf("register %+v is known", register)
			}
			expectPosition(t, register.AddReport(Entry{Zones: []string{"b"}, Deadline: 30, Index: 7}, 6), 30, "b")
		}
	}
}

func TestEntryCountIsBounded(t *testing.T) {
	var register Register
	var zones []string
	for i := range 3 * MaxEntryCount {
		zones = append(zones, fmt.Sprintf("z%02d", i))
		register = register.AddReport(Entry{Zones: zones[i : i+1], Deadline: Time(100 - i), Index: uint64(i + 1)}, 0)
		expectPosition(t, register, Time(100-i), zones...)
	}
	if count := len(register.Earlier) + 1; count != MaxEntryCount {
		t.Errorf("register has %d entries, expected %d", count, MaxEntryCount)
	}
}

func TestChangesOfExpiry(t *testing.T) {
	zones := []string{"a"}
	reported := Register{Earlier: []Entry{{Zones: zones, Deadline: 20, Index: 1}}, Latest: Entry{Zones: zones, Deadline: 30, Index: 2}}
	expectPosition(t, reported.DisableExpiry(19), Never, "a")
	expectPosition(t, reported.DisableExpiry(20), 20, "a")
	expectPosition(t, reported.DisableExpiry(19).LapseDeadlines(), Never, "a")
	expectPosition(t, reported.DisableExpiry(19).EnableExpiry(50), 50, "a")
	expectPosition(t, reported.EnableExpiry(50), 20, "a")
	expectPosition(t, reported.LapseDeadlines().DisableExpiry(0), Lapsed, "a")
	expectPosition(t, reported, 20, "a")
	declared := Register{Latest: Entry{Zones: zones, Deadline: Lapsed, IsDeclared: true}}
	expectPosition(t, declared.DisableExpiry(100), Never, "a")
}

func TestNormalizeZonesLeavesItsInputUnchanged(t *testing.T) {
	zones := []string{"b", "a", "b"}
	if normalized := NormalizeZones(zones); !slices.Equal(normalized, []string{"a", "b"}) || zones[0] != "b" {
		t.Errorf("normalized zones are %v, and the input is %v", normalized, zones)
	}
}

func TestSequentialReportAllocatesNothing(t *testing.T) {
	register, zones := Register{}, []string{"a", "b"}
	allocationCount := testing.AllocsPerRun(100, func() {
		register = register.AddReport(Entry{Zones: NormalizeZones(zones), Index: register.Latest.Index + 1}, register.Latest.Index)
		zones = register.ListZones()
	})
	if allocationCount != 0 {
		t.Errorf("a report makes %v allocations", allocationCount)
	}
}

func TestLookaheadIsTheShortestAndEndsWithItsDeadline(t *testing.T) {
	for _, maxEntryCount := range []int{1, MaxEntryCount} {
		first := Register{}.AddReport(Entry{Zones: []string{"a"}, Deadline: 20, Index: 5, Lookahead: 3}, 4)
		next := Entry{Zones: []string{"a"}, Deadline: 30, Index: 6, Lookahead: 7}
		union := first.addReport(next, 4, maxEntryCount)
		for name, test := range map[string]struct {
			register Register
			expected int64
		}{
			"concurrent reports": {union, 3},
			"later report":       {first.addReport(next, 5, maxEntryCount), 7},
			"report without one": {first.addReport(Entry{Zones: []string{"a"}, Deadline: 30, Index: 6}, 4, maxEntryCount), 0},
			"extended deadline":  {union.DisableExpiry(10).EnableExpiry(40), 0},
		} {
			if actual := test.register.GetLookahead(); int64(actual) != test.expected {
				t.Errorf("%s, %d entries: the lookahead is %d, expected %d", name, maxEntryCount, actual, test.expected)
			}
		}
	}
}
