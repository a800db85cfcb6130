package scenario

import (
	"strings"

	"github.com/kernwick/kernwick/internal/model/message"
)

// BuildSelectors returns the `to` and `require` parameters of a publish. require is empty if every target is required.
func (s *Scenario) BuildSelectors(publish *Publish) (to, require string) {
	traffic := &s.Traffic[publish.Traffic]
	to = "class in (" + strings.Join(traffic.Classes, ",") + ")"
	if publish.Site == AnySite {
		return to, ""
	}
	site := &s.Sites[publish.Site]
	to = "site=" + site.Name + "," + to
	if publish.Zone == AnyZone {
		return to, ""
	}
	inZone := to + ",zone=" + site.Zones[publish.Zone]
	if traffic.RequiresZone {
		return to, inZone
	}
	return inZone, ""
}

// GetSubject returns the subject of a publish: the zone of a safety message, and otherwise nothing.
func (s *Scenario) GetSubject(publish *Publish) string {
	if publish.Zone == AnyZone || s.Traffic[publish.Traffic].Priority != message.Safety {
		return ""
	}
	return s.Sites[publish.Site].Zones[publish.Zone]
}
