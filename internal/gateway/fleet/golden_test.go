package fleet

import (
	"crypto/tls"
	"crypto/x509"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/node/config"
)

// goldenDirectory is what `kernwick init` and `kernwick members renew robot` of the first release wrote. It never changes, and its keys protect nothing.
const goldenDirectory = "testdata/fleet-v1"

// goldenTime is within the validity of every certificate in goldenDirectory.
var goldenTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

var requireNoError = testcheck.RequireNoError

func loadGoldenNode(t *testing.T, name string) *config.Node {
	t.Helper()
	node, err := config.Load(GetConfigPath(goldenDirectory, name))
	requireNoError(t, err)
	return node
}

func TestGoldenNodeDirectoriesLoadWhole(t *testing.T) {
	authority, err := LoadAuthority(goldenDirectory)
	requireNoError(t, err)
	gatewayAddress, relayAddress := netip.MustParseAddrPort("192.0.2.10:7400"), netip.MustParseAddrPort("192.0.2.11:7400")
	wildcardAddress := netip.MustParseAddrPort("0.0.0.0:7400")
	site := &roster.Roster{Site: "s00", Version: 1, Zones: []string{"z00"}, Voters: []roster.Voter{{Site: "s00"}}, Members: []roster.Member{
		{Name: "gateway", Class: "gateway", Role: identity.Gateway, Address: gatewayAddress, BytesPerSecond: 125_000_000},
		{Name: "robot", Class: "robot", Labels: map[string]string{"vendor": "acme"}, InitialZones: []string{"z00"}},
		{Name: "relay", Class: "scanner", Role: identity.Relay, Address: relayAddress, BytesPerSecond: 6_250_000},
	}}
	for index := range site.Members {
		site.Members[index].PublicKey = loadGoldenNode(t, site.Members[index].Name).Credentials.Certificate.PublicKey
	}
	expectedNodes := []config.Node{{
		Listen: wildcardAddress, API: config.API{Listen: wildcardAddress}, Rosters: []*roster.Roster{site},
		Capabilities: identity.Capabilities{MaxFormat: 2, BufferBytes: 16 << 20, BytesPerSecond: 125_000_000, DatagramBytes: 1452},
		Limits: protocol.Limits{
			MaxPayloadBytes: 1 << 20, MaxRetainedBytes: 2 << 30, MaxMessageCount: 3000, MaxMessageMemoryBytes: 64 << 20, SafetyReservePercent: 20,
			MaxSenderCount: 50, MaxRetention: 48 * time.Hour, History: time.Minute, MaxWatchCount: 700, RobotClasses: []string{"robot", "scanner"},
			AuditRetention: 240 * time.Hour, MaxAuditBytes: 1 << 30,
		},
	}, {
		Capabilities: identity.Capabilities{MaxFormat: 1, BufferBytes: 64 << 10, BytesPerSecond: 1_250_000, DatagramBytes: 1452},
		Relays:       []wire.RelayAddress{{Name: "gateway", Address: gatewayAddress, Weight: 125_000_000}, {Name: "relay", Address: relayAddress, Weight: 6_250_000}},
	}, {
		Listen: relayAddress, SocketDecoders: []string{"text/plain"}, Rosters: []*roster.Roster{site},
		Capabilities: identity.Capabilities{MaxFormat: 2, BufferBytes: 1 << 20, BytesPerSecond: 6_250_000, DatagramBytes: 8952, ContentTypes: []string{"text/*"}},
	}}
	for index, member := range site.Members {
		actual := loadGoldenNode(t, member.Name)
		difference := cmp.Diff(&expectedNodes[index], actual, cmpopts.EquateComparable(gatewayAddress), cmpopts.EquateEmpty(), cmpopts.IgnoreFields(
			config.Node{}, "Credentials", "DataDirectory", "Socket", "RenewalPath", "ExposedSecretPaths", "API.TLSCertificate", "API.TLSKey"))
		if difference != "" {
			t.Errorf("%s (-expected +actual):\n%s", member.Name, difference)
		}
		certificate := &actual.Credentials.Certificate
		requireNoError(t, certificate.Verify(authority.PublicKey(), goldenTime))
		if certificate.Name != member.Name || certificate.Site != site.Site || int(certificate.Index) != index || certificate.Role != member.Role {
			t.Errorf("the certificate of %s is %+v", member.Name, certificate)
		}
	}
}

func TestGoldenRenewalTokenAndTLSCertificateStayValid(t *testing.T) {
	robot := loadGoldenNode(t, "robot")
	renewed, err := config.ApplyRenewal(robot.RenewalPath, &robot.Credentials)
	if err != nil || renewed.Certificate.NotAfter <= robot.Credentials.Certificate.NotAfter {
		t.Errorf("the renewed certificate is %+v with error %v, expected a later expiry", renewed.Certificate, err)
	}

	authority, err := LoadAuthority(goldenDirectory)
	requireNoError(t, err)
	text, err := os.ReadFile(filepath.Join(goldenDirectory, AdminTokenFileName))
	requireNoError(t, err)
	claims, err := token.Verify(authority.PublicKey(), strings.TrimSpace(string(text)))
	if err != nil || claims.Name != "admin" || !claims.AllowsAction(token.Admin) {
		t.Errorf("the admin token has claims %+v and error %v", claims, err)
	}

	// The CA is derived from the authority again, as for a gateway that joins later.
	gateway, roots := loadGoldenNode(t, "gateway"), x509.NewCertPool()
	derived, err := authority.EncodeTLSAuthority()
	requireNoError(t, err)
	roots.AppendCertsFromPEM(derived)
	pair, err := tls.LoadX509KeyPair(gateway.API.TLSCertificate, gateway.API.TLSKey)
	requireNoError(t, err)
	_, err = pair.Leaf.Verify(x509.VerifyOptions{DNSName: "gateway.example", Roots: roots, CurrentTime: goldenTime})
	requireNoError(t, err)
}
