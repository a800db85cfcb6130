package relayrole

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// maxRenewalOfferCount is for one interval. Each renewed leaf reopens both of its links, and a relay answers 250 handshakes a second.
	maxRenewalOfferCount = 4
)

// renewals passes the roots and certificates in the rosters to this node and to the devices of its site, and tells the site's
// ledger which certificates are in use. It does nothing in a fleet without issuers.
type renewals struct {
	timer monotonic.PeriodicTimer
	// trust has the latest roots of any site. They hold at once, whether or not the node can store its credentials with them.
	trust *identity.Trust
	// ownChain is the encoding of the last offer to this node.
	ownChain []byte
	// own and device.renewal hold what the ledger of reportedHistory was told.
	own             renewalState
	reportedHistory history.Identity
	// reportAt is Never while a report is in flight.
	reportAt monotonic.Time
}

// renewalState is what this relay has done for one link, or for its own certificate.
type renewalState struct {
	offeredTrustVersion int
	// offered and reported are zero until the first offer of a certificate, and the first report.
	offered, reported identity.Validity
}

// offerOwnRenewal follows the start and each change of the rosters.
func (r *relayRole) offerOwnRenewal() {
	credentials, rosters := r.host.Config().Credentials, r.directory.Rosters()
	r.renewals.trust = roster.SelectLatestTrust(cmp.Or(r.renewals.trust, credentials.GetTrust()), rosters)
	if !slices.ContainsFunc(rosters, func(site *roster.Roster) bool { return site.Issuer != nil }) {
		return
	}
	chain := buildOwnChain(&credentials.Certificate, r.renewals.trust, rosters)
	if encoded := chain.Append(nil); !bytes.Equal(encoded, r.renewals.ownChain) {
		r.renewals.ownChain = encoded
		r.host.OfferRenewal(chain)
	}
}

// checkRoot refuses a verified certificate whose root is retired.
func (s *renewals) checkRoot(certificate *identity.Certificate) error {
	if certificate.Generation < s.trust.FirstAccepted {
		return fmt.Errorf("certificate of %s is from the retired root %d", certificate.Name, certificate.Generation)
	}
	return nil
}

// buildOwnChain has trust, so a gateway accepts a rotated site before its own rotates.
// It withholds a certificate of the new root while a site lacks that root, since that site could reject it.
func buildOwnChain(self *identity.Certificate, trust *identity.Trust, rosters []*roster.Roster) *identity.Chain {
	chain, commonGeneration := &identity.Chain{}, identity.MaxGeneration
	if own := roster.FindSite(self.Site, rosters); own.Issuer != nil {
		chain = own.BuildChain(self.Index)
	}
	chain.Trust = *trust
	for _, site := range rosters {
		if site.Issuer == nil {
			commonGeneration = 0
		} else {
			commonGeneration = min(commonGeneration, site.Issuer.Trust.GetLatest())
		}
	}
	chain.Certificates = slices.DeleteFunc(chain.Certificates, func(certificate identity.Certificate) bool {
		return certificate.Generation > max(commonGeneration, chain.Trust.FirstAccepted) || certificate.Generation < chain.Trust.FirstAccepted
	})
	return chain
}

// advanceRenewals needs no deadline, because the tick wakes the role.
func (r *relayRole) advanceRenewals(now monotonic.Time) {
	own := r.directory.Get(r.host.Config().Credentials.Certificate.Site)
	if own.Issuer == nil || !r.renewals.timer.IsDue(now, renewalInterval) {
		return
	}
	offerCount := 0
	for _, peer := range r.links {
		if state := r.devices.devices[peer]; state != nil && peer.Peer().Site == own.Site && state.renewal.offerRenewal(peer, own) {
			if offerCount++; offerCount == maxRenewalOfferCount {
				break
			}
		}
	}
	if now >= r.renewals.reportAt {
		r.reportCertificates(now, own)
	}
}

// offerRenewal sends the leaf the roots and the certificate that it may lack, and reports whether it has sent a certificate.
func (s *renewalState) offerRenewal(leaf *link.Link, site *roster.Roster) bool {
	presented, issued := leaf.Peer(), site.Issuer.ListCertificates(leaf.Peer().Index)
	hasRenewal := len(issued) > 0 && issued[0].Validity.IsLaterThan(presented.GetValidity()) && issued[0].Validity != s.offered
	trustVersion := site.Issuer.Trust.GetVersion()
	if !leaf.Capabilities().HasRenewals || !hasRenewal && trustVersion <= s.offeredTrustVersion {
		return false
	}
	if s.offeredTrustVersion = trustVersion; hasRenewal {
		s.offered = issued[0].Validity
	}
	leaf.Send(link.Normal, wire.AppendRenewal(nil, site.BuildChain(presented.Index)))
	return hasRenewal
}

func (r *relayRole) reportCertificates(now monotonic.Time, own *roster.Roster) {
	isNewHistory := r.renewals.reportedHistory != own.History()
	r.renewals.reportedHistory = own.History()
	var report protocol.ReportCertificates
	var states []*renewalState
	addUse := func(state *renewalState, certificate *identity.Certificate, canRenew bool) {
		if isNewHistory {
			state.reported = identity.Validity{}
		}
		if state.reported != certificate.GetValidity() && len(states) < protocol.MaxCertificateBatchCount {
			states = append(states, state)
			report.Uses = append(report.Uses, protocol.CertificateUse{Index: certificate.Index, Validity: certificate.GetValidity(), CanRenew: canRenew})
		}
	}
	addUse(&r.renewals.own, r.host.GetEndpoint().GetCertificate(), true)
	for _, peer := range r.links {
		if state := r.devices.devices[peer]; state != nil && peer.Peer().Site == own.Site {
			addUse(&state.renewal, peer.Peer(), peer.Capabilities().HasRenewals)
		}
	}
	if len(states) == 0 {
		return
	}
	r.renewals.reportAt = monotonic.Never
	r.router.Call(now, own.Site, &protocol.Request{Operation: &report}, func(response *protocol.Response) {
		r.renewals.reportAt = now.Add(certificateReportSpacing)
		for index := 0; index < len(states) && response.Err == nil; index++ {
			states[index].reported = report.Uses[index].Validity
		}
	})
}
