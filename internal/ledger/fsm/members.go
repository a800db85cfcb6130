package fsm

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func (s *State) setLabels(request *protocol.SetLabels) *protocol.Error {
	index, err := s.FindMember("name", request.Name)
	if err != nil {
		return err
	}
	current := s.Own.GetRoster().Members[index]
	if current.Removed {
		return protocol.Errorf(protocol.NotFound, "name", "member %q is removed", request.Name)
	}
	labels := map[string]string{}
	maps.Copy(labels, current.Labels)
	deleteLabels(labels, slices.Concat(slices.Collect(maps.Keys(request.Set)), request.Delete))
	maps.Copy(labels, request.Set)
	if invalid := roster.ValidateLabels(labels); invalid != nil || maps.Equal(labels, current.Labels) {
		return protocol.NewError(protocol.Invalid, "labels", invalid)
	}
	next := s.Own.GetRoster().CloneNextVersion()
	next.Members[index].Labels = labels
	return s.growRoster(next)
}

// deleteLabels deletes keys from labels in any letter case.
func deleteLabels(labels map[string]string, keys []string) {
	folded := roster.FoldLabelKeys(slices.Values(keys))
	maps.DeleteFunc(labels, func(key string, _ string) bool {
		_, isListed := slices.BinarySearch(folded, roster.FoldLabel(key))
		return isListed
	})
}

func (s *State) removeMember(request *protocol.Remove) *protocol.Error {
	index, err := s.FindMember("name", request.Name)
	if err == nil && request.IsNameUnknown {
		return protocol.Errorf(protocol.Conflict, "name", "member %q was enrolled during its removal; repeat the call to remove it", request.Name)
	}
	if err == nil && !s.Own.GetRoster().Members[index].Removed {
		err = s.removeFromRoster(index, request)
	} else if err == nil && request.RequiresMember {
		return protocol.Errorf(protocol.Conflict, "name", "%s is removed from site %s; to enroll it again with the same key, write it as %[2]s/%[1]s", request.Name, s.SiteName)
	}
	if err == nil && request.IsOffSite {
		s.DeclareOffSite(index)
	}
	return err
}

func (s *State) removeFromRoster(index memberset.Index, request *protocol.Remove) *protocol.Error {
	name := request.Name
	if request.IsWithdrawal && s.Members.States[index].Lock.Latest != 0 {
		return protocol.Errorf(protocol.Conflict, "name", "member %q has already started, so its enrollment cannot be withdrawn", name)
	}
	asVoter := roster.Voter{Site: s.SiteName, Index: index}
	if err := s.CheckQuorumsWithout(asVoter, name); err != nil {
		return err
	}
	next := s.Own.GetRoster().CloneNextVersion()
	if request.IsWithdrawal {
		next.Members[index] = roster.Member{}
		s.RecordWithdrawnName(index, name)
	}
	next.Members[index].Removed = true
	if slices.Contains(next.Voters, asVoter) {
		s.ForgetRemovedVoter(name)
	}
	next.Voters = slices.DeleteFunc(next.Voters, func(voter roster.Voter) bool { return voter == asVoter })
	s.installRoster(next)
	return nil
}
