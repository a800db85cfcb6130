package relayrole

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestGatewayTakesItsNewCertificateOnceEverySiteHasTheRoot(t *testing.T) {
	rotating, retired := identity.Trust{Roots: make([]identity.Root, 2)}, identity.Trust{Roots: make([]identity.Root, 2), FirstAccepted: 1}
	for name, test := range map[string]struct {
		ownTrust      identity.Trust
		otherIssuer   *roster.Issuer
		expectedCount int
	}{
		"the other site lacks the root":                 {rotating, nil, 0},
		"the other site has it":                         {rotating, &roster.Issuer{Trust: rotating}, 1},
		"the other site was added after the retirement": {retired, nil, 1},
	} {
		own := &roster.Roster{Site: "a", Members: []roster.Member{{Role: identity.Gateway}}, Issuer: &roster.Issuer{
			Trust: test.ownTrust, Certificates: []roster.IssuedCertificate{{Validity: identity.Validity{Generation: 1}}},
		}}
		chain := buildOwnChain(&identity.Certificate{Site: "a"}, &test.ownTrust, []*roster.Roster{own, {Site: "b", Issuer: test.otherIssuer}})
		if len(chain.Certificates) != test.expectedCount {
			t.Errorf("%s: the chain has %d certificates, expected %d", name, len(chain.Certificates), test.expectedCount)
		}
	}
}
