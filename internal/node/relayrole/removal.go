package relayrole

import (
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func (r *relayRole) IsRemovedByVoter() bool {
	self := &r.host.Config().Credentials.Certificate
	return self.Role == identity.Gateway && slices.ContainsFunc(r.directory.Get(self.Site).Voters, func(voter roster.Voter) bool {
		home := r.directory.Get(voter.Site)
		if home == nil || home.GetMember(voter.Index) == nil {
			return false
		}
		failure := r.host.GetEndpoint().GetDialFailure(home.GetMember(voter.Index).Name)
		return failure != "" && strings.HasSuffix(failure, ": "+roster.FormatRemovalPrefix(self.Name)+self.Site)
	})
}
