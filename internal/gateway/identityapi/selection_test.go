package identityapi

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestRenewalIsDueAtHalfOfTheLifetimeAndAfterARotation(t *testing.T) {
	site := &roster.Roster{Members: make([]roster.Member, 7), Issuer: &roster.Issuer{
		Trust: identity.Trust{Roots: make([]identity.Root, 2)}, Lifetime: 100 * time.Second,
		Certificates: []roster.IssuedCertificate{{Index: 4, Validity: identity.Validity{Generation: 1, NotAfter: 1090}}},
	}}
	site.Members[5].Role, site.Members[6].Removed = identity.Gateway, true
	due, hasArrivals := selectDueLeaves(site, []protocol.CertificateUse{
		{Index: 0, CanRenew: true, Validity: identity.Validity{Generation: 1, NotAfter: 1050}},
		{Index: 1, CanRenew: true, Validity: identity.Validity{Generation: 1, NotAfter: 1049}},
		{Index: 2, CanRenew: true, Validity: identity.Validity{NotAfter: 9000}},
		{Index: 3}, {Index: 4, CanRenew: true}, {Index: 5, CanRenew: true}, {Index: 6, CanRenew: true}, {Index: 7, CanRenew: true},
	}, time.Unix(1000, 0))
	if !slices.Equal(due, []memberset.Index{1, 2}) || hasArrivals {
		t.Errorf("due are %v and hasArrivals is %v, expected [1 2] and false", due, hasArrivals)
	}
}

func TestTokenExpirySkipsWhatNeedsNoOperator(t *testing.T) {
	const day = 24 * 3600
	own := &roster.Roster{RevokedTokens: []roster.RevokedToken{{ID: "revoked"}}, Tokens: []roster.Token{
		{Name: "expired", NotAfter: 99 * day},
		{Name: "revoked", ID: "revoked", NotAfter: 101 * day},
		{Name: "join", Class: "robot", NotAfter: 102 * day},
		{Name: "short", RecordedAt: 99 * day, NotAfter: 103 * day},
		{Name: "replaced", NotAfter: 104 * day},
		{Name: "door", Sites: []string{"a"}, NotAfter: 105 * day},
		{Name: "later", NotAfter: 106 * day},
	}}
	other := &roster.Roster{Tokens: []roster.Token{{Name: "replaced"}, {Name: "door", Sites: []string{"b"}, NotAfter: 400 * day}}}
	if actual := findFirstTokenExpiry(own, []*roster.Roster{own, other}, time.Unix(100*day, 0)); actual != 105*day {
		t.Errorf("the first expiry is on day %d, expected 105", actual/day)
	}
}
