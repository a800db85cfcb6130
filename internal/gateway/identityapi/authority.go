package identityapi

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/VictoriaMetrics/metrics"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func (s *Service) setIssuer(x Exchange) error {
	var update client.IssuerUpdate
	site, err := s.readSiteRequest(x, &update)
	if err := cmp.Or(x.AuthorizeFleet(), err); err != nil {
		return err
	}
	change := &protocol.SetIssuer{Encoded: update.Issuer}
	issuer, err := change.DecodeIssuer()
	if err == nil {
		err = verifyIssuer(s.getTrust(), issuer, site)
	}
	if err == nil && issuer.Trust.GetLatest() > s.getTrust().GetLatest() {
		if err := s.checkNewRoot(x, site.Site, &issuer.Trust); err != nil {
			return err
		}
		trust := s.getTrust()
		change.HasNewRoot, err = issuer.Trust.GetLatest() > trust.GetLatest(), verifyIssuer(trust, issuer, site)
	}
	if err != nil {
		return convert.Problem(http.StatusUnprocessableEntity, "issuer", "", fmt.Errorf("issuer of site %s: %w", site.Site, err))
	}
	if _, err := x.CallLedger(site.Site, change); err != nil {
		return err
	}
	waitUntil(x.GetRequest().Context(), surveyTimeout, func() bool {
		return s.findRoster(site.Site).Version > site.Version && s.gateway.GetCredentials().GetTrust().GetVersion() >= issuer.Trust.GetVersion()
	})
	return x.WriteJSON(http.StatusOK, struct{}{})
}

// checkNewRoot lets the ledger of the first site by name choose among concurrent rotations: only it may commit the latest root of offered
// before another has. A site that was first until `sites add` may have chosen already, so every site must confirm that it
// knows the first one, and answer with its current roster.
func (s *Service) checkNewRoot(x Exchange, site string, offered *identity.Trust) error {
	rosters := s.gateway.GetRosters()
	errs := make([]error, len(rosters))
	var group sync.WaitGroup
	for index, other := range rosters {
		group.Go(func() {
			var certificates *protocol.CertificateList
			if _, certificates, errs[index] = s.fetchCertificates(x, other.Site); errs[index] == nil && cmp.Or(certificates.FirstSite, site) != site {
				errs[index] = fmt.Errorf("site %s takes %s for the first site of the fleet", other.Site, certificates.FirstSite)
			}
		})
	}
	group.Wait()
	if s.getTrust().GetLatest() >= offered.GetLatest() {
		return nil
	}
	if first := slices.MinFunc(s.gateway.GetRosters(), roster.CompareSites).Site; site != first {
		return convert.Problem(http.StatusConflict, "issuer", "", fmt.Errorf(
			"root %d is new to the fleet, so site %s must commit it first; run `kernwick authority rotate`, or `delegate --all`", offered.GetLatest(), first))
	}
	for index, err := range errs {
		if err != nil {
			return convert.Problem(http.StatusServiceUnavailable, "site", rosters[index].Site, fmt.Errorf("a rotation begins only while every site answers: %w", err))
		}
	}
	return nil
}

// checkIssuerRoot fails if a restore has left site with an issuer whose certificates no relay accepts.
func checkIssuerRoot(site *roster.Roster, trust *identity.Trust) error {
	if site.Issuer != nil && site.Issuer.Trust.GetLatest() < trust.FirstAccepted {
		return fmt.Errorf("the issuer of site %[1]s is from the retired root %[2]d; run `kernwick authority delegate %[1]s --dir FLEET`", site.Site, site.Issuer.Trust.GetLatest())
	}
	return nil
}

// verifyIssuer checks that the roots of issuer are or continue known, and have signed its delegations and certificates for site.
func verifyIssuer(known *identity.Trust, issuer *roster.Issuer, site *roster.Roster) error {
	trust, err := known.SelectLater(&issuer.Trust)
	switch {
	case err != nil:
		return err
	case !slices.Equal(trust.Append(nil), issuer.Trust.Append(nil)):
		return fmt.Errorf("the fleet accepts the roots %d to %d, and this is from an earlier copy of its authority", trust.FirstAccepted, trust.GetLatest())
	case issuer.Delegations[0].Generation != trust.GetLatest():
		return fmt.Errorf("it is signed by root %d, expected %d", issuer.Delegations[0].Generation, trust.GetLatest())
	case issuer.Lifetime < fleet.MinIssuerLifetime:
		return fmt.Errorf("lifetime %s must be at least %s", issuer.Lifetime, fleet.MinIssuerLifetime)
	}
	for i := range issuer.Delegations {
		if delegation := &issuer.Delegations[i]; delegation.Site != site.Site {
			return fmt.Errorf("it is delegated to site %s", delegation.Site)
		} else if err := trust.VerifyDelegation(delegation); err != nil {
			return err
		}
	}
	for _, issued := range issuer.Certificates {
		if member := site.GetMember(issued.Index); member == nil || member.Role == identity.Leaf {
			return fmt.Errorf("it has a certificate for member %d, which is no relay or gateway", issued.Index)
		}
		certificate := site.BuildCertificate(issued.Index, issued.Validity)
		certificate.Signature = issued.Signature
		if trust.VerifyCertificate(&certificate, nil) != nil || certificate.GetValidity() != issued.Validity {
			return fmt.Errorf("root %d has not signed its certificate for %s", issued.Validity.Generation, certificate.Name)
		}
	}
	return nil
}

func (s *Service) getAuthority(x Exchange) error {
	trust := s.getTrust()
	rosters := slices.DeleteFunc(s.gateway.GetRosters(), func(site *roster.Roster) bool { return !x.GetClaims().AllowsSite(site.Site) })
	result := client.Authority{Fleet: hex.EncodeToString(trust.Roots[0].PublicKey[:]), Sites: make([]client.SiteAuthority, len(rosters))}
	for index, root := range trust.Roots {
		state := "former"
		if identity.Generation(index) == trust.GetLatest() {
			state = "current"
		} else if identity.Generation(index) < trust.FirstAccepted {
			state = "retired"
		}
		result.Roots = append(result.Roots, client.Root{Generation: index, PublicKey: hex.EncodeToString(root.PublicKey[:]), State: state})
	}
	var group sync.WaitGroup
	for index, site := range rosters {
		group.Go(func() { result.Sites[index] = s.surveySite(x, site.Site, trust) })
	}
	if retirement := (roster.Withdrawal{FirstAccepted: roster.FindFirstAccepted(s.gateway.GetRosters())}); retirement.FirstAccepted > 0 {
		confirming := s.ListConfirmingGateways(x.GetRequest().Context(), retirement)
		result.ConfirmedGatewayCount = len(confirming)
		group.Wait()
		for index, site := range rosters {
			result.Sites[index].UnconfirmedGateways = ListUnconfirmedGateways(s.findRoster(site.Site), confirming)
		}
	}
	group.Wait()
	return x.WriteJSON(http.StatusOK, result)
}

// fetchCertificates asks the ledger of a site, and also returns its roster. That is current unless there is an error.
func (s *Service) fetchCertificates(x Exchange, name string) (*roster.Roster, *protocol.CertificateList, error) {
	ctx := x.GetRequest().Context()
	response, err := x.QueryLedger(ctx, name, &protocol.CertificatesQuery{}, surveyTimeout)
	if err != nil {
		return s.findRoster(name), nil, err
	}
	if !waitUntil(ctx, surveyTimeout, func() bool { return s.findRoster(name).Version >= response.Certificates.RosterVersion }) {
		err = fmt.Errorf("version %d of its roster has not reached this gateway", response.Certificates.RosterVersion)
	}
	return s.findRoster(name), response.Certificates, err
}

func (s *Service) surveySite(x Exchange, name string, trust *identity.Trust) client.SiteAuthority {
	site, certificates, err := s.fetchCertificates(x, name)
	// An earlier roster could lack a dependent.
	if err != nil {
		described := describeSite(site, nil, trust)
		described.Problem, described.Dependents = err.Error(), nil
		return described
	}
	described := describeSite(site, certificates.Uses, trust)
	if err := checkIssuerRoot(site, trust); err != nil {
		described.Problem = err.Error()
	} else if site.Issuer == nil && trust.FirstAccepted > 0 && site.History().Number > charter.FirstNumber {
		described.Problem = fmt.Sprintf("its recovery may have lost its issuer; run `kernwick authority delegate %s --dir FLEET`", name)
	}
	return described
}

// describeSite takes uses in the order of their indexes.
func describeSite(site *roster.Roster, uses []protocol.CertificateUse, trust *identity.Trust) client.SiteAuthority {
	described := client.SiteAuthority{Site: site.Site}
	if site.Issuer != nil {
		delegation := &site.Issuer.Delegations[0]
		described.Issuer, described.Generation, described.KeyHolders = hex.EncodeToString(delegation.PublicKey[:]), int(delegation.Generation), site.ListKeyHolders()
	}
	for index := range site.Members {
		var use *protocol.CertificateUse
		if len(uses) > 0 && uses[0].Index == memberset.Index(index) {
			use, uses = &uses[0], uses[1:]
		}
		if member := &site.Members[index]; !member.Removed {
			addMember(&described, member, use, trust)
		}
	}
	return described
}

func addMember(site *client.SiteAuthority, member *roster.Member, use *protocol.CertificateUse, trust *identity.Trust) {
	site.MemberCount++
	cause := "not_seen"
	if use != nil && use.Validity.NotAfter != 0 {
		if expiresAt := time.Unix(use.Validity.NotAfter, 0).UTC(); site.FirstExpiresAt.IsZero() || expiresAt.Before(site.FirstExpiresAt) {
			site.FirstExpiresAt = expiresAt
		}
		if cause = "renewal_pending"; !use.CanRenew {
			cause = "cannot_renew"
			site.ManualRenewalCount++
		}
	}
	if trust.IsRotating() && (use == nil || use.Validity.Generation < trust.GetLatest()) {
		site.Dependents = append(site.Dependents, client.Dependent{Name: member.Name, Role: member.Role.String(), Cause: cause})
	}
}

func (s *Service) getOwnSite() *client.SiteAuthority {
	return cmp.Or(s.ownSite.Load(), &client.SiteAuthority{})
}

// GetMemberExpiry returns the earliest expiry among the certificates that relays have reported to the own site, which needs an issuer.
func (s *Service) GetMemberExpiry() (notAfter time.Time, isKnown bool) {
	notAfter = s.getOwnSite().FirstExpiresAt
	return notAfter, !notAfter.IsZero()
}

// WriteMetrics writes the gauges of the gateway and its own site.
func (s *Service) WriteMetrics(output io.Writer) {
	credentials, rosters := s.gateway.GetCredentials(), s.gateway.GetRosters()
	own := roster.FindSite(credentials.Certificate.Site, rosters)
	metrics.WriteGaugeUint64(output, "kernwick_root_generation", uint64(credentials.Certificate.Generation))
	if own == nil {
		return
	}
	if own.Issuer != nil {
		metrics.WriteGaugeUint64(output, "kernwick_issuer_key_holders", uint64(len(own.ListKeyHolders())))
		metrics.WriteGaugeFloat64(output, "kernwick_former_root_members", float64(len(s.getOwnSite().Dependents)))
	}
	if notAfter := findFirstTokenExpiry(own, rosters, time.Now()); notAfter != 0 {
		metrics.WriteGaugeFloat64(output, "kernwick_token_expiry_timestamp_seconds", float64(notAfter))
	}
}
