package eventapi

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// FindFormerName returns the name that index had at the time of event, or "" if that is its current one.
func FindFormerName(replacements []protocol.Replacement, event *audit.Event, index memberset.Index) string {
	for _, replacement := range replacements {
		// The steps of a removal record its refusals after AuditHead.
		isOfFormerTarget := event.Kind == audit.KindReceipt && !replacement.PrecedesMessage(event.Message.Sender, event.Message.Sequence)
		if name := replacement.Names[index]; name != "" && replacement.Site == event.Site && (isOfFormerTarget || !event.Position.After(replacement.AuditHead)) {
			return name
		}
	}
	return ""
}

// AddFormerMembers adds the indexes that the member of filter had in lost rosters.
func AddFormerMembers(filter *audit.Filter, replacements []protocol.Replacement) {
	for _, replacement := range replacements {
		for index, name := range replacement.Names {
			if filter.Members != nil && name == filter.MemberName {
				indexes := filter.Members[replacement.Site].Clone()
				indexes.Add(index)
				filter.Members[replacement.Site] = indexes
			}
		}
	}
}

// OmitOtherMembers removes from events the indexes that then had another member than name, unless name is empty.
// It keeps an index whose member of that time is unknown.
func OmitOtherMembers(events []audit.Event, name string, replacements []protocol.Replacement, rosters []*roster.Roster) []audit.Event {
	if name == "" || len(replacements) == 0 {
		return events
	}
	for i := range events {
		event := &events[i]
		for index := range event.Members.Clone().All() {
			if event.Site == "" {
				continue
			}
			actual := cmp.Or(FindFormerName(replacements, event, index), roster.GetMemberName(event.Site, roster.FindSite(event.Site, rosters), index))
			if actual != name && actual != roster.GetMemberName(event.Site, nil, index) {
				event.Members.Remove(index)
			}
		}
	}
	return slices.DeleteFunc(events, func(event audit.Event) bool { return event.Site != "" && event.Members.IsEmpty() })
}
