package members

import (
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// checkClassSpellings refuses a class that the site's robot classes, the live members of the fleet and the earlier members of added
// have only in another letter case. A member of the class "Robot" would block no zone, and class=robot would omit it.
func (s *MemberRegistry) checkClassSpellings(added []*protocol.Enroll) *protocol.Error {
	spellings := map[string][]string{}
	addSpelling := func(class string) {
		if lower := strings.ToLower(class); !slices.Contains(spellings[lower], class) {
			spellings[lower] = append(spellings[lower], class)
		}
	}
	for _, class := range s.GetSettings().RobotClasses {
		addSpelling(class)
	}
	for _, home := range s.Sites {
		for class, members := range home.Index.GetClasses() {
			if members.Intersects(home.Index.Live()) {
				addSpelling(class)
			}
		}
	}
	for _, request := range added {
		if known := spellings[strings.ToLower(request.Class)]; len(known) > 0 && !slices.Contains(known, request.Class) {
			return protocol.Errorf(protocol.Invalid, "class", "class %q of %s differs only in letter case from the class %q: spell both alike", request.Class, request.Name, slices.Min(known))
		}
		addSpelling(request.Class)
	}
	return nil
}
