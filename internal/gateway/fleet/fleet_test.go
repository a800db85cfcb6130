package fleet

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

const mixedFleetText = `
classes:
  scanner: {relay: true, content_types: [text/*], socket_decoders: [text/plain], mtu: 9000}
limits: {max_payload: 1MiB, history: 1m}
sites:
  - name: s00
    zones: [z00]
    gateways:
      - address: 127.0.0.1:7401
      - {address: 192.0.2.10:7400, listen: 0.0.0.0:7400, api_hosts: [gateway.example]}
    devices:
      - {class: robot, count: 2, zone: z00}
      - {class: scanner, address: 127.0.0.1:7403}
  - name: s01
    gateways:
      - address: 127.0.0.1:7402
`

func createFleet(t *testing.T, options CreateOptions) (*Spec, *Fleet, string) {
	t.Helper()
	spec, err := loadTexts(t, mixedFleetText, "")
	if err != nil {
		t.Fatal(err)
	}
	directory := filepath.Join(t.TempDir(), "fleet")
	created, err := Create(spec, directory, options)
	if err != nil {
		t.Fatal(err)
	}
	return spec, created, directory
}

func TestNodeDirectoriesLoadAfterBeingCopied(t *testing.T) {
	_, created, directory := createFleet(t, CreateOptions{})
	for _, member := range created.Members {
		copied := t.TempDir()
		if err := os.CopyFS(copied, os.DirFS(GetNodeDirectory(directory, member.Name))); err != nil {
			t.Fatal(err)
		}
		actual, err := config.Load(copied)
		if err != nil {
			t.Fatal(err)
		}
		expected := created.Configure(&member)
		for _, path := range []*string{&expected.DataDirectory, &expected.Socket, &expected.API.TLSCertificate, &expected.API.TLSKey} {
			if *path != "" {
				*path = filepath.Join(copied, *path)
			}
		}
		// os.CopyFS does not keep the modes, so which secrets are exposed depends on the umask.
		expected.RenewalPath, expected.ExposedSecretPaths = filepath.Join(copied, config.RenewalFileName), actual.ExposedSecretPaths
		if difference := cmp.Diff(expected, actual, cmpopts.EquateComparable(actual.Listen), cmpopts.EquateEmpty()); difference != "" {
			t.Errorf("%s: %s", member.Name, difference)
		}
		if err := actual.Credentials.Certificate.Verify(created.Authority.PublicKey(), time.Now()); err != nil {
			t.Error(err)
		}
	}
}

func TestSecretsArePrivateAndNeverOverwritten(t *testing.T) {
	spec, created, directory := createFleet(t, CreateOptions{})
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		data, _ := os.ReadFile(path)
		isSecret := strings.Contains(string(data), "PRIVATE KEY") || strings.Contains(string(data), created.AdminToken)
		if info, _ := entry.Info(); isSecret && info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %s", path, info.Mode())
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Create(spec, directory, CreateOptions{}); err == nil {
		t.Error("a second Create succeeded")
	}
	authority, err := LoadAuthority(directory)
	if err != nil {
		t.Fatal(err)
	}
	if claims, err := token.Verify(authority.PublicKey(), created.AdminToken); err != nil || !claims.AllowsAction(token.Admin) {
		t.Errorf("admin token: %+v, %v", claims, err)
	}
	if err := os.Remove(filepath.Join(directory, AuthorityFileName)); err != nil {
		t.Fatal(err)
	}
	if _, err := Create(spec, directory, CreateOptions{}); err == nil {
		t.Error("Create succeeded after the authority was moved away")
	}
	if err := created.WriteNode(GetNodeDirectory(directory, created.Members[0].Name), &created.Members[2]); err == nil {
		t.Error("WriteNode overwrote a node")
	}
}

func TestGatewayOffLoopbackGetsATrustedTLSCertificate(t *testing.T) {
	_, _, directory := createFleet(t, CreateOptions{})
	node, err := config.Load(GetConfigPath(directory, "s00-gateway-0001"))
	if err != nil {
		t.Fatal(err)
	}
	pair, err := tls.LoadX509KeyPair(node.API.TLSCertificate, node.API.TLSKey)
	if err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	authority, _ := os.ReadFile(filepath.Join(directory, TLSAuthorityFileName))
	roots.AppendCertsFromPEM(authority)
	for host, isValid := range map[string]bool{"192.0.2.10": true, "gateway.example": true, "192.0.2.11": false} {
		if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host}); (err == nil) != isValid {
			t.Errorf("verify for %s: %v", host, err)
		}
	}
}

func TestEqualSeedsGiveEachMachineItsPartOfOneFleet(t *testing.T) {
	var fleets []*Fleet
	for _, site := range []string{"s00", "s01"} {
		_, created, directory := createFleet(t, CreateOptions{
			Random: rand.NewChaCha8([32]byte{1}), Include: func(member *Member) bool { return member.Site == site },
		})
		for _, member := range created.Members {
			if _, err := config.Load(GetConfigPath(directory, member.Name)); (err == nil) != (member.Site == site) {
				t.Errorf("load %s on the machine of %s: %v", member.Name, site, err)
			}
		}
		fleets = append(fleets, created)
	}
	if fleets[0].AdminToken != fleets[1].AdminToken || !cmp.Equal(fleets[0].Rosters, fleets[1].Rosters, specOptions...) {
		t.Error("the fleets differ")
	}
}

// assignVoters returns rosters of sites with the given numbers of gateways.
func assignVoters(gatewayCounts ...int) (rosters []*roster.Roster) {
	for index, count := range gatewayCounts {
		members := slices.Repeat([]roster.Member{{Role: identity.Gateway}}, count)
		rosters = append(rosters, &roster.Roster{Site: fmt.Sprint(index), Members: append(members, roster.Member{})})
	}
	for _, site := range rosters {
		site.Voters = SelectVoters(site, rosters)
	}
	return rosters
}

func TestVoterCounts(t *testing.T) {
	for _, test := range []struct{ gatewayCounts, expected []int }{
		{[]int{1}, []int{1}}, {[]int{2}, []int{1}}, {[]int{1, 1}, []int{1, 1}}, {[]int{2, 1}, []int{3, 3}},
		{[]int{3, 4, 5, 12}, []int{3, 3, 5, 5}},
	} {
		for index, site := range assignVoters(test.gatewayCounts...) {
			distinct := make(map[roster.Voter]bool)
			for _, voter := range site.Voters {
				distinct[voter] = true
			}
			if len(distinct) != test.expected[index] || len(site.Voters) != len(distinct) || site.Voters[0].Site != site.Site {
				t.Errorf("gateways %v: site %d has voters %v", test.gatewayCounts, index, site.Voters)
			}
		}
	}
}

func TestBorrowedVotersAreSpreadEvenly(t *testing.T) {
	ledgerCounts := make(map[roster.Voter]int)
	for _, site := range assignVoters(slices.Repeat([]int{1}, 30)...) {
		for _, voter := range site.Voters {
			ledgerCounts[voter]++
		}
	}
	for voter, count := range ledgerCounts {
		if count > 4 {
			t.Errorf("gateway of site %s votes in %d ledgers; the mean is 3", voter.Site, count)
		}
	}
}

func TestSiteWhoseRosterExceedsALogEntryIsRefused(t *testing.T) {
	spec, err := loadTexts(t, "sites: [{name: s00, gateways: [{address: 127.0.0.1:7401}], devices: [{class: scanner, count: 20000}]}]", "")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Generate(spec, rand.NewChaCha8([32]byte{})); err == nil || !strings.Contains(err.Error(), "the roster of site s00") {
		t.Errorf("Generate returned %v, expected an error that names the roster of site s00", err)
	}
}
