package fleet

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

const recordedSite, recordedGateway = "rotterdam", "machines/rotterdam-gateway-0000"

// recordedRelease is what TestCreateGoldenFleetDirectory of e2e has recorded with one release, from 0.4.0 on:
// a fleet directory in "fleet", some deployed nodes in "machines", and two tokens. Its keys protect nothing.
type recordedRelease struct {
	t         *testing.T
	directory string
	authority Authority
}

func runWithEachRelease(t *testing.T, test func(recordedRelease)) {
	directories, err := filepath.Glob("testdata/releases/*")
	if err != nil || len(directories) == 0 {
		t.Fatalf("testdata/releases has no release: %v", err)
	}
	for _, directory := range directories {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			authority, err := LoadAuthority(filepath.Join(directory, "fleet"))
			requireNoError(t, err)
			test(recordedRelease{t, directory, authority})
		})
	}
}

func (r recordedRelease) getPath(elements ...string) string {
	return filepath.Join(r.directory, filepath.Join(elements...))
}

func (r recordedRelease) readText(name string) string {
	content, err := os.ReadFile(r.getPath(name))
	requireNoError(r.t, err)
	return strings.TrimSpace(string(content))
}

func (r recordedRelease) loadNode(name string) *config.Node {
	node, err := config.Load(r.getPath(name, config.FileName))
	requireNoError(r.t, err)
	return node
}

func TestRecordedCertificatesAndRenewalsKeepTheirSigners(t *testing.T) {
	runWithEachRelease(t, func(r recordedRelease) {
		for _, test := range []struct{ node, renewalName, expected string }{
			{recordedGateway, "", "root 0, by an issuer: false, has a former one: false"},
			{recordedGateway, config.ReceivedRenewalFileName, "root 1, by an issuer: false, has a former one: true"},
			{"machines/rotterdam-robot-0000", config.ReceivedRenewalFileName, "root 1, by an issuer: true, has a former one: false"},
			{"machines/joined", "", "root 1, by an issuer: true, has a former one: false"},
			{"fleet/nodes/bound", "", "root 1, by an issuer: false, has a former one: false"},
			{"fleet/nodes/mast", config.RenewalFileName, "root 1, by an issuer: false, has a former one: true"},
		} {
			credentials, err := &r.loadNode(test.node).Credentials, error(nil)
			if test.renewalName != "" {
				credentials, err = config.ApplyRenewal(r.getPath(test.node, test.renewalName), credentials)
			}
			requireNoError(r.t, err)
			certificate := credentials.Certificate
			requireNoError(r.t, r.authority.GetTrust().VerifyCertificate(&certificate, credentials.Delegations))
			actual := fmt.Sprintf("root %d, by an issuer: %t, has a former one: %t", certificate.Generation, len(credentials.Delegations) > 0, credentials.Former != nil)
			if actual != test.expected || certificate.Name != filepath.Base(test.node) || certificate.PublicKey != config.ComputePublicKey(credentials.PrivateKey) {
				r.t.Errorf("%s with %q is %s of %s, expected %s", test.node, test.renewalName, certificate.Name, actual, test.expected)
			}
		}
		// The gateway's TLS certificate is from the former root.
		gateway, roots := r.loadNode(recordedGateway), x509.NewCertPool()
		roots.AppendCertsFromPEM([]byte(r.readText("fleet/" + TLSAuthorityFileName)))
		pair, err := tls.LoadX509KeyPair(gateway.API.TLSCertificate, gateway.API.TLSKey)
		requireNoError(r.t, err)
		_, err = pair.Leaf.Verify(x509.VerifyOptions{Roots: roots, CurrentTime: pair.Leaf.NotAfter})
		requireNoError(r.t, err)
	})
}

func TestRecordedIssuerAndTokensStayValid(t *testing.T) {
	runWithEachRelease(t, func(r recordedRelease) {
		rosters, err := config.ReadRosters(r.getPath(recordedGateway, config.KnownRostersFileName))
		requireNoError(r.t, err)
		site := roster.FindSite(recordedSite, rosters)
		opened, err := OpenIssuerKey(site.Issuer, site.Issuer.SealedKeys[0], r.loadNode(recordedGateway).Credentials.PrivateKey)
		requireNoError(r.t, err)
		// A repeated delegation must derive the same key, or it would invalidate the site's certificates.
		if derived, err := deriveIssuerKey(r.authority.Key, recordedSite); err != nil || !derived.Equal(opened) || site.Issuer.Lifetime != 2400*time.Hour {
			r.t.Errorf("the issuer has another key than the root derives (error %v), or the lifetime %v", err, site.Issuer.Lifetime)
		}
		_, err = DescribeJoiningNode(site, RobotClass)
		requireNoError(r.t, err)

		dock := site.Tokens[site.FindToken(token.ComputeDigest(r.readText("dock.token")))]
		if dock.Name != "dock" || dock.Class != RobotClass || dock.MaxUseCount != 2 || len(dock.Members) != 1 || site.Members[dock.Members[0]].Name != "joined" {
			r.t.Errorf("the join token has the record %+v", dock)
		}
		if claims, err := token.ParseUnverified(r.readText("dock.token")); err != nil || !claims.IsJoinToken() || !claims.AllowsSite(recordedSite) {
			r.t.Errorf("the join token has the claims %+v and the error %v", claims, err)
		}
		if claims, err := token.Verify(r.authority.PublicKey(), r.readText("door.token")); err != nil || claims.AllowsAction(token.Admin) || claims.AllowsSite("antwerp") {
			r.t.Errorf("the door's token has the claims %+v and the error %v", claims, err)
		}
		_, err = token.Verify(r.authority.GetTrust().Roots[0].PublicKey[:], r.readText("fleet/"+AdminTokenFileName))
		requireNoError(r.t, err)
	})
}

func TestRecordedHistoryCounterBindingsAndClassesLoadWhole(t *testing.T) {
	runWithEachRelease(t, func(r recordedRelease) {
		counter, err := OpenHistoryCounter(r.getPath("fleet"), recordedSite)
		requireNoError(r.t, err)
		if highest, hasStarted, err := counter.Read(); err != nil || highest != 1 || !hasStarted {
			r.t.Errorf("the counter has the history %d, hasStarted %t and the error %v", highest, hasStarted, err)
		}
		key := r.loadNode("fleet/nodes/bound").Credentials.Certificate.PublicKey
		expected := []roster.Binding{{PublicKey: key, MachineID: identity.ComputeMachineID(key, "SN-3003")}}
		if bindings, err := LoadBindings(r.getPath("fleet"), recordedSite); err != nil || !slices.Equal(bindings, expected) {
			r.t.Errorf("the bindings are %v with the error %v, expected %v", bindings, err, expected)
		}
		stored, err := LoadClasses(r.getPath("fleet"), recordedSite, nil)
		if err != nil || !stored.Classes["mast"].Relay {
			r.t.Errorf("the classes are %+v with the error %v, expected the relay mast", stored, err)
		}
	})
}

// 0.4.0 leaves such a file when an import is interrupted.
func TestGoldenPendingKeysAreUsedAgain(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.Mkdir(filepath.Join(directory, "staging"), 0o700))
	const key = "99901b54cb6c82749ba1db5e47101346fcf9a0a112481fbc83a04d4b8ec959cf"
	requireNoError(t, os.WriteFile(filepath.Join(directory, "staging", "pending.keys"), []byte(key+" s00/reused 1\n"), 0o600))
	staging, err := OpenStaging(directory, []*roster.Roster{{Site: "s00", Members: []roster.Member{{Name: "reused", Removed: true}}}})
	requireNoError(t, err)
	if difference := cmp.Diff(key, fmt.Sprintf("%x", staging.DeriveKey("s00", "reused"))); difference != "" {
		t.Errorf("the key differs (-expected +actual):\n%s", difference)
	}
	requireNoError(t, staging.Close())
}
