package systemtest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/node/engine"
)

func TestGatewaysKnowTheCertificateOfARobotBehindARelay(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 6, robot: 18}"}})
	robots := f.listNodes("s00-robot")
	f.waitUntilReady(robots...)
	isKnown := func(name string) (isListed bool) {
		for _, gateway := range f.listNodes("s00-gateway") {
			f.Enter(gateway, func(_ monotonic.Time, target *engine.Engine) {
				isListed = isListed || slices.ContainsFunc(target.ListPeerCertificates(), func(peer *identity.Certificate) bool { return peer.Name == name })
			})
		}
		return isListed
	}
	if !slices.ContainsFunc(robots, isKnown) {
		t.Fatal("no gateway knows the certificate of any robot")
	}
	var symptom error
	if unknown := slices.DeleteFunc(robots, isKnown); len(unknown) > 0 {
		symptom = fmt.Errorf("no gateway can report the expiry of the certificates of the connected robots %v", unknown)
	}
	knownbug.ExpectFailure(t, "t-runbooks-2", symptom)
}
