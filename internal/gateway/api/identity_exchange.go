package api

import (
	"log/slog"

	"github.com/kernwick/kernwick/internal/gateway/identityapi"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/node/config"
)

// newIdentityService follows the renewals of a gateway that has any, as a daemon does.
func newIdentityService(gateway Gateway, node *config.Node, logger *slog.Logger) *identityapi.Service {
	renewing, hasRenewals := gateway.(identityapi.Gateway)
	if !hasRenewals {
		renewing = configuredGateway{gateway, node}
	}
	return identityapi.NewService(renewing, logger)
}

// configuredGateway keeps the credentials of its configuration.
type configuredGateway struct {
	Gateway
	node *config.Node
}

func (g configuredGateway) GetCredentials() *identity.Credentials { return &g.node.Credentials }

func listIdentityRoutes() (routes []route) {
	for _, r := range identityapi.ListRoutes() {
		handle := func(x *exchange) error { return r.Handle(x.identities, identityExchange{artifactExchange{x}}) }
		routes = append(routes, route{r.Method, r.Path, r.Actions, nil, handle})
	}
	return routes
}

// identityExchange implements identityapi.Exchange.
type identityExchange struct{ artifactExchange }

func (x identityExchange) AuthorizeFleet() error { return x.authorizeFleet() }

func (x identityExchange) AuthorizeAllSenders() error { return x.authorizeAllSenders() }

func (x identityExchange) ConfirmUniqueName(member *protocol.Member) error {
	queryName := func(string) protocol.MembersQuery { return protocol.MembersQuery{Selector: "name=" + member.Name} }
	return x.confirmUniqueNames(member.Site, []protocol.Member{*member}, queryName)
}

func (x *exchange) approveMember() error {
	return x.changeMember(&protocol.Request{Operation: &protocol.Unpark{Name: x.getMemberName(), IsApproval: true}})
}
