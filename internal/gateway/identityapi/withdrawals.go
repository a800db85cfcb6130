package identityapi

import (
	"context"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// ListConfirmingGateways returns the gateways of the fleet that have stored withdrawal within protocol.WithdrawalTimeout.
func (s *Service) ListConfirmingGateways(ctx context.Context, withdrawal roster.Withdrawal) []string {
	response, err := s.callLedger(ctx, s.getOwnSiteName(), &protocol.Request{Operation: &protocol.HealthQuery{IsSurvey: true, Withdrawal: &withdrawal}})
	if err != nil {
		return nil
	}
	return response.Health.ConfirmingGateways
}

// ListUnconfirmedGateways returns the gateways of site that are not removed, and that confirming lacks.
func ListUnconfirmedGateways(site *roster.Roster, confirming []string) (names []string) {
	for i := range site.Members {
		if member := &site.Members[i]; member.Role == identity.Gateway && !member.Removed && !slices.Contains(confirming, member.Name) {
			names = append(names, member.Name)
		}
	}
	return names
}
