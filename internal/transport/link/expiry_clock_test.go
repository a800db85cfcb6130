package link

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

func TestExpiredCertificateIsRefusedByANodeWhoseClockIsBehind(t *testing.T) {
	findSymptom := func(clockLag time.Duration) error {
		n := newNetwork(t, 1)
		gateway, robot := n.addNode("a-gateway", gatewayProfile), n.addNode("a-robot", robotProfile)
		gateway.endpoint.local.WallTime = func() time.Time { return testWallTime.Add(-clockLag) }
		robot.credentials.Certificate.NotAfter = testWallTime.Add(-time.Minute).Unix()
		robot.credentials.Certificate.Sign(testAuthority)
		robot.dial(gateway)
		if n.runFor(time.Second); gateway.upCount > 0 {
			return errors.New("the gateway has admitted a certificate that expired a minute ago")
		}
		return nil
	}
	if err := findSymptom(0); err != nil {
		t.Fatalf("with a right clock: %v", err)
	}
	knownbug.ExpectFailure(t, "J29", findSymptom(time.Hour))
}
