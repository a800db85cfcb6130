package labelselector

import (
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func selectIndexes(selector *Selector) []memberset.Index {
	index := roster.NewLabelIndex(&roster.Roster{Site: "s0", Members: []roster.Member{
		{Name: "s0-gateway", Class: "gateway"},
		{Name: "s0-relay", Class: "scanner"},
		{Name: "r0", Class: "robot", Removed: true},
		{Name: "r0", Class: "robot", Labels: map[string]string{"ring": "1", "model": "m", "vendor": "acme"}},
		{Name: "r1", Class: "robot", Labels: map[string]string{"ring": "2", "Vendor": "ACME", "Class": "scanner"}},
		{Name: "old", Class: "gateway", Removed: true},
	}})
	zones := map[string]memberset.Set{"a": memberset.Of(2, 3, 4), "b": memberset.Of(1, 4)}
	return slices.Collect(selector.Select(index, zones, index.Live()).All())
}

func TestSelect(t *testing.T) {
	for text, expected := range map[string][]memberset.Index{
		"site": {0, 1, 3, 4}, "site=s1": nil, "site notin (s1),class=robot": {3, 4}, "!site": nil,
		"name=r0": {3}, "name!=r0": {0, 1, 4}, "name in (r1, old)": {4},
		"zone=a": {3, 4}, "zone=a,zone=b": {4}, "zone!=a": {0, 1}, "zone": {1, 3, 4}, "!zone": {0},
		"ring>1": {4}, "ring<2": {3}, "ring": {3, 4}, "!model,class==robot": {4}, "color=red": nil, "color!=red": {0, 1, 3, 4},
		"vendor=acme": {3, 4}, "VENDOR in (Acme)": {3, 4}, "Vendor": {3, 4}, "vendor!=ACME": {0, 1}, "!vendor": {0, 1},
		"class=scanner": {1}, "Class=scanner": {4}, "class=Robot": nil,
	} {
		selector, err := Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		if actual := selectIndexes(selector); !slices.Equal(actual, expected) {
			t.Errorf("selector %q matches %v, expected %v", text, actual, expected)
		}
	}
	for _, text := range []string{"", " ", "zone in (a", "a=b c", strings.Repeat("a,", roster.MaxSelectorLength)} {
		if _, err := Parse(text); err == nil {
			t.Errorf("selector %.20q was accepted", text)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("site=s0,zone in (a,b),!ring")
	f.Fuzz(func(_ *testing.T, text string) {
		if selector, err := Parse(text); err == nil {
			selectIndexes(selector)
		}
	})
}
