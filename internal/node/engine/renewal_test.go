package engine

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/identity"
)

func TestOffersOfTwoRelaysKeepTheRetirementAndTheCertificate(t *testing.T) {
	retirement := &identity.Chain{Trust: identity.Trust{Roots: make([]identity.Root, 2), FirstAccepted: 1}}
	renewal := &identity.Chain{Trust: identity.Trust{Roots: make([]identity.Root, 2)}, Certificates: make([]identity.Certificate, 1)}
	for _, offers := range [][]*identity.Chain{{retirement, renewal}, {renewal, retirement}} {
		var e Engine
		e.offerRenewal(offers[0])
		e.offerRenewal(offers[1])
		if taken := e.TakeRenewal(); taken.Trust.FirstAccepted != 1 || len(taken.Certificates) != 1 {
			t.Errorf("the offer accepts roots from %d and has %d certificates, expected 1 and 1", taken.Trust.FirstAccepted, len(taken.Certificates))
		}
	}
}
