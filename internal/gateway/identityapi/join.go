package identityapi

import (
	"cmp"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

// describeJoiningNode fails unless site can sign a certificate for a leaf of class.
func (s *Service) describeJoiningNode(site *roster.Roster, class string) (fleet.Node, error) {
	if site.Issuer == nil || len(site.ListKeyHolders()) == 0 {
		return fleet.Node{}, convert.Problem(http.StatusConflict, "site", site.Site,
			fmt.Errorf("no gateway of site %[1]s has an issuer; run `kernwick authority delegate %[1]s --dir FLEET`", site.Site))
	}
	if err := checkIssuerRoot(site, s.getTrust()); err != nil {
		return fleet.Node{}, convert.Problem(http.StatusConflict, "site", site.Site, err)
	}
	node, err := fleet.DescribeJoiningNode(site, class)
	if err != nil {
		return node, convert.Problem(http.StatusUnprocessableEntity, "class", class, err)
	}
	return node, nil
}

func (s *Service) checkJoinTokenRequest(site *roster.Roster, request *client.JoinTokenRequest) error {
	if err := message.ValidateName("name", request.Name); err != nil {
		return convert.Problem(http.StatusUnprocessableEntity, "name", request.Name, err)
	}
	if request.Uses < 1 || uint64(request.Uses) > roster.MaxMemberCount {
		return convert.Problem(http.StatusUnprocessableEntity, "uses", strconv.Itoa(request.Uses), fmt.Errorf("uses %d must be from 1 to %d", request.Uses, roster.MaxMemberCount))
	}
	if lifetime := time.Duration(request.Lifetime); lifetime <= 0 || lifetime > maxJoinTokenLifetime {
		return convert.Problem(http.StatusUnprocessableEntity, "lifetime", lifetime.String(),
			fmt.Errorf("lifetime %s of a join token must be positive and at most %s", lifetime, maxJoinTokenLifetime))
	}
	if _, err := s.describeJoiningNode(site, request.Class); err != nil {
		return err
	}
	if !request.NotRobot && !slices.Contains(site.Settings.RobotClasses, request.Class) && !fleet.IsKnownNonRobot(request.Class, s.gateway.GetRosters()) {
		return convert.Problem(http.StatusUnprocessableEntity, "class", request.Class, fleet.NewIgnoredClassError(request.Class, site.Site, site.Settings.RobotClasses))
	}
	return nil
}

func (s *Service) createJoinToken(x Exchange) error {
	var request client.JoinTokenRequest
	site, err := s.readSiteRequest(x, &request)
	if err != nil {
		return err
	}
	// A device that joins reads the messages of every sender.
	if err := cmp.Or(x.AuthorizeAllSenders(), s.checkJoinTokenRequest(site, &request)); err != nil {
		return err
	}
	claims := token.Claims{
		ID: rand.Text(), Name: request.Name, NotAfter: time.Now().Add(time.Duration(request.Lifetime)).Unix(),
		Actions: []token.Action{token.Enroll}, Sites: []string{site.Site},
		Class: request.Class, Uses: request.Uses, Fleet: s.gateway.GetCredentials().Authority, TLSAuthorities: []byte(site.Issuer.TLSAuthorities),
	}
	text := token.IssueJoinToken(claims)
	if len(text) > token.MaxLength {
		return convert.Problem(http.StatusConflict, "site", site.Site, fmt.Errorf(
			"a token would have %d bytes, more than the limit of %d; remove certificates from %s, and delegate again", len(text), token.MaxLength, fleet.TLSAuthorityFileName))
	}
	claims.Digest = token.ComputeDigest(text)
	if err := s.commitRecord(x, site.Site, &claims); err != nil {
		return err
	}
	return x.WriteJSON(http.StatusOK, client.JoinToken{Token: describeToken(new(buildRecord(&claims)), site, false), Text: text})
}

// parsePublicKey also refuses a point of low order, whose shared secrets anyone knows.
func parsePublicKey(encoded []byte) (identity.PublicKey, error) {
	publicKey, err := ecdh.X25519().NewPublicKey(encoded)
	if err == nil {
		probe, _ := ecdh.X25519().NewPrivateKey(make([]byte, len(identity.PrivateKey{}))) // Every 32-byte value is a valid key.
		_, err = probe.ECDH(publicKey)
	}
	if err != nil {
		return identity.PublicKey{}, convert.Problem(http.StatusUnprocessableEntity, "public_key", "", fmt.Errorf("public_key of %d bytes is no valid X25519 key", len(encoded)))
	}
	return identity.PublicKey(encoded), nil
}

func (s *Service) joinSite(x Exchange) error {
	var request client.JoinRequest
	claims := x.GetClaims()
	if !claims.IsJoinToken() {
		return convert.Problem(http.StatusForbidden, "Authorization", "", errors.New("a device joins only with a token from `kernwick tokens create --action enroll`"))
	}
	site, err := s.readSiteRequest(x, &request)
	if err != nil {
		return err
	}
	publicKey, err := parsePublicKey(request.PublicKey)
	if err != nil {
		return err
	}
	node, err := s.describeJoiningNode(site, claims.Class)
	if err != nil {
		return err
	}
	response, err := x.CallLedger(site.Site, &protocol.Join{Token: claims.Digest, Name: request.Name, Class: claims.Class, PublicKey: publicKey})
	if err != nil {
		return err
	}
	if err := x.ConfirmUniqueName(response.Member); err != nil {
		return err
	}
	credentials, err := s.waitForCredentials(x, site.Site, response.Member.Index)
	if err != nil {
		return err
	}
	credentials.IsTransferred = roster.CollectRemovedNames(s.gateway.GetRosters())[request.Name]
	settings := node.BuildSettings()
	settings.Credentials, settings.Relays = *credentials, roster.ListRelays(site.Site, s.gateway.GetRosters())
	text, err := config.EncodeSettings(settings)
	if err != nil {
		return err
	}
	return x.WriteJSON(http.StatusOK, client.JoinResult{
		Config: string(text), Credentials: string(config.EncodeCredentials(credentials)), IsParked: response.Member.Parked != nil,
	})
}

// waitForCredentials waits until a gateway of site has signed the member's certificate, and gossip has brought it.
func (s *Service) waitForCredentials(x Exchange, site string, index memberset.Index) (*identity.Credentials, error) {
	var chain *identity.Chain
	if !waitUntil(x.GetRequest().Context(), certificateTimeout, func() bool {
		current := s.findRoster(site)
		if current.Issuer == nil {
			return false
		}
		chain = current.BuildChain(index)
		return len(chain.Certificates) > 0 && chain.Certificates[0].CheckExpiry(time.Now()) == nil
	}) {
		return nil, convert.Problem(http.StatusServiceUnavailable, "site", site,
			fmt.Errorf("the device is enrolled, but no gateway of site %s has signed its certificate within %s; repeat the request", site, certificateTimeout))
	}
	return &identity.Credentials{
		Certificate: chain.Certificates[0], Authority: chain.Trust.Roots[0].PublicKey[:], Trust: chain.Trust, Delegations: chain.Delegations,
	}, nil
}
