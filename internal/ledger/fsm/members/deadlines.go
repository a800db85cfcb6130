package members

import (
	"math"

	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// FindNextDeadline returns the first end of a position or an immobilization after now.
func (s *MemberRegistry) FindNextDeadline(now ledgertime.Upper) (deadline ledgertime.Upper, isFound bool) {
	deadline = math.MaxInt64
	for index := range s.Members.States {
		member := &s.Members.States[index]
		if member.Immobilization.IsActive(now) {
			deadline = min(deadline, member.Immobilization.Deadline)
		}
		if s.Members.Expiring.Contains(memberset.Index(index)) {
			if end := ledgertime.Upper(member.Position.GetDeadline()); end > now {
				deadline = min(deadline, end)
			}
		}
	}
	return deadline, deadline != math.MaxInt64
}
