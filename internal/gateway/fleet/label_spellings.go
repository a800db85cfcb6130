package fleet

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/model/roster"
)

// LabelSpellings keeps a fleet from having labels that differ only in letter case. Selectors ignore letter case,
// so two labels that were meant to differ would select the same members. The zero value is empty.
type LabelSpellings struct {
	// spellings has each KEY and each KEY=VALUE by its form in lower case. A running fleet may already have several.
	spellings map[string][]string
}

// CollectLabelSpellings returns the labels of the current members of rosters.
func CollectLabelSpellings(rosters []*roster.Roster) *LabelSpellings {
	known := &LabelSpellings{}
	for _, site := range rosters {
		for _, member := range site.Members {
			if !member.Removed {
				known.AddExisting(member.Labels)
			}
		}
	}
	return known
}

// AddExisting records the labels of a member without a check.
func (s *LabelSpellings) AddExisting(labels map[string]string) {
	for key, value := range labels {
		s.addSpelling(key)
		s.addSpelling(key + "=" + value)
	}
}

// AddNew records the labels of a member, unless one differs only in letter case from a recorded one.
func (s *LabelSpellings) AddNew(labels map[string]string) error {
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		for _, text := range []string{key, key + "=" + labels[key]} {
			if known := s.findSpelling(text); known != text {
				return fmt.Errorf("label %q differs only in letter case from %q, which the fleet uses too, "+
					"and no selector can tell them apart: spell both alike", text, known)
			}
			s.addSpelling(text)
		}
	}
	return nil
}

// adoptKey returns the fleet's spelling of the key in a column name, whose letter case has no meaning.
func (s *LabelSpellings) adoptKey(key string) (string, error) {
	known := s.spellings[strings.ToLower(key)]
	if len(known) > 1 && !slices.Contains(known, key) {
		return "", fmt.Errorf("column %q may mean any of the fleet's labels %q: spell it like one of them", labelColumnPrefix+key, known)
	}
	key = s.findSpelling(key)
	s.addSpelling(key)
	return key, nil
}

// findSpelling returns text, unless only other spellings of it are recorded.
func (s *LabelSpellings) findSpelling(text string) string {
	if known := s.spellings[strings.ToLower(text)]; len(known) > 0 && !slices.Contains(known, text) {
		return known[0]
	}
	return text
}

func (s *LabelSpellings) addSpelling(text string) {
	if s.spellings == nil {
		s.spellings = map[string][]string{}
	}
	if lower := strings.ToLower(text); !slices.Contains(s.spellings[lower], text) {
		s.spellings[lower] = append(s.spellings[lower], text)
	}
}
