package members

import (
	"maps"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// classSpellings has the spellings of each class, by its form in lower case. Settings and selectors compare classes exactly:
// a member of the class "Robot" would block no zone, and neither would those of "agv" if the settings had "AGV".
type classSpellings map[string][]string

func (c classSpellings) addClass(class string) {
	if lower := strings.ToLower(class); !slices.Contains(c[lower], class) {
		c[lower] = append(c[lower], class)
	}
}

// addNewClass refuses a class that is known only in another letter case. The error names owner, which has the class.
func (c classSpellings) addNewClass(class, owner string) *protocol.Error {
	if known := c[strings.ToLower(class)]; len(known) > 0 && !slices.Contains(known, class) {
		return protocol.Errorf(protocol.Invalid, "class", "class %q of %s differs only in letter case from the class %q: spell both alike", class, owner, slices.Min(known))
	}
	c.addClass(class)
	return nil
}

// collectClassSpellings returns the spellings of declared, and of the classes of the fleet's live members.
func (s *MemberRegistry) collectClassSpellings(declared []string) classSpellings {
	spellings := classSpellings{}
	for _, class := range declared {
		spellings.addClass(class)
	}
	for _, home := range s.Sites {
		for class, members := range home.Index.GetClasses() {
			if members.Intersects(home.Index.Live()) {
				spellings.addClass(class)
			}
		}
	}
	return spellings
}

// checkClassSpellings refuses a class that the site's robot classes, the live members of the fleet and the earlier members of added
// have only in another letter case.
func (s *MemberRegistry) checkClassSpellings(added []*protocol.Enroll) *protocol.Error {
	spellings := s.collectClassSpellings(s.GetSettings().RobotClasses)
	for _, request := range added {
		if err := spellings.addNewClass(request.Class, request.Name); err != nil {
			return err
		}
	}
	return nil
}

func listDeclaredClasses(settings *roster.Settings) []string {
	return slices.Concat(settings.RobotClasses, slices.Sorted(maps.Keys(settings.Classes)))
}

// CheckDeclaredClasses refuses a class that next adds to the site's settings, and that the rest of next and the live members
// of the fleet have only in another letter case.
func (s *MemberRegistry) CheckDeclaredClasses(next *roster.Settings) *protocol.Error {
	declared := listDeclaredClasses(next)
	kept := slices.DeleteFunc(listDeclaredClasses(s.GetSettings()), func(class string) bool { return !slices.Contains(declared, class) })
	spellings := s.collectClassSpellings(kept)
	for _, class := range declared {
		if err := spellings.addNewClass(class, "the settings"); err != nil {
			return err
		}
	}
	return nil
}
