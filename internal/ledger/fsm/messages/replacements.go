package messages

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// recordLateDelivery follows the freezing of the targets of d, which may come after a replacement that followed the acceptance of id.
func (s *RecentMessages) recordLateDelivery(id message.ID, d *delivery) {
	for index, replacement := range s.Replacements {
		if replacement.Site != d.Site.Name || id.Serial.Sequence > replacement.LastSequences[id.Sender] {
			continue
		}
		late := map[message.Sender][]uint64{}
		maps.Copy(late, replacement.LateSequences)
		sequences := late[id.Sender]
		position, _ := slices.BinarySearch(sequences, id.Serial.Sequence)
		if position < len(sequences) {
			sequences = slices.Clone(sequences) // Earlier copies share the elements, but do not reach an appended one.
		}
		late[id.Sender] = slices.Insert(sequences, position, id.Serial.Sequence)
		s.Replacements = slices.Clone(s.Replacements)
		s.Replacements[index].LateSequences = late
	}
}

// ReplaceMembers precedes the import of next. It refuses the pending messages of the members that next lacks.
func (s *Store) ReplaceMembers(target *core.Site, next *roster.Roster) {
	previous := target.GetRoster()
	replaced := s.SelectReplaced(target, next)
	defer s.DropAnsweredMembers(target, next)
	if replaced.IsEmpty() {
		return
	}
	s.RefuseRemoved(target, replaced)
	s.RefuseRemovedInBacklogs(target, replaced)
	added := protocol.Replacement{
		Site: target.Name, RosterVersion: previous.Version, AuditHead: s.AuditHead,
		Names: map[memberset.Index]string{}, Fingerprints: map[memberset.Index]uint32{}, LastSequences: map[message.Sender]uint64{},
	}
	for index := range replaced.All() {
		added.Names[index] = target.GetMemberName(index)
		added.Fingerprints[index], _ = s.FindFingerprint(target, int(index))
	}
	for name, origin := range s.Senders {
		if origin.streams[target] != nil || len(s.Backlogs.getItems(name, target)) > 0 {
			added.LastSequences[name] = origin.LastSequence
		}
	}
	s.Replacements = append(slices.Clip(s.Replacements), added)
}

// listFormerNames returns the names of the targets of d, a delivery of id, that were replaced since, or nil.
// The roster version of d cannot tell, because a lost answer may have had a higher one than any imported roster.
func (s *RecentMessages) listFormerNames(id message.ID, d *delivery) map[memberset.Index]string {
	return s.FindFormerNames(d.Site, d.Record.Targets, func(r *protocol.Replacement) bool {
		return !r.PrecedesMessage(id.Sender, id.Serial.Sequence)
	})
}

// AddFormerNames returns report with Response.FormerNames.
func (s *RecentMessages) AddFormerNames(report func(*Entry) *protocol.Response) func(*Entry) *protocol.Response {
	return func(e *Entry) *protocol.Response {
		response := report(e)
		if response != nil && len(s.Replacements) > 0 {
			response.FormerNames = map[string]map[memberset.Index]string{}
			for _, d := range e.AllDeliveries {
				response.FormerNames[d.Site.Name] = s.listFormerNames(e.GetID(), &d)
			}
		}
		return response
	}
}
