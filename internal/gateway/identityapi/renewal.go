package identityapi

import (
	"context"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// renewer signs for the leaves of the gateway's own site. Every holder of the issuer's key runs one, and the ledger merges their results.
type renewer struct {
	*Service
	checkedVersion uint64
	checkAt        time.Time
	// dueSince is zero unless the last check has found a renewal due.
	dueSince time.Time
	prunedAt time.Time
	warnedAt time.Time
}

// RunRenewals signs the certificates that are due in the gateway's site, until ctx ends.
func (s *Service) RunRenewals(ctx context.Context) {
	state, ticker := renewer{Service: s, prunedAt: time.Now()}, time.NewTicker(rosterPollInterval)
	defer ticker.Stop()
	defer close(s.stopped)
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		own := s.findRoster(s.getOwnSiteName())
		if own == nil || own.Issuer == nil || own.Version == state.checkedVersion && time.Now().Before(state.checkAt) {
			continue
		}
		state.checkedVersion, state.checkAt = own.Version, time.Now().Add(certificateCheckInterval)
		if err := state.renewDueLeaves(ctx, own); err != nil && ctx.Err() == nil && time.Since(state.warnedAt) > pruneInterval {
			state.warnedAt = time.Now()
			s.logger.Warn("cannot renew the certificates of the site's devices", "error", err)
		}
	}
}

func (r *renewer) renewDueLeaves(ctx context.Context, own *roster.Roster) error {
	response, err := r.callLedger(ctx, own.Site, &protocol.Request{Operation: &protocol.CertificatesQuery{}})
	if err != nil {
		return err
	}
	uses, credentials, now := response.Certificates.Uses, r.gateway.GetCredentials(), time.Now()
	trust := r.getTrust()
	r.ownSite.Store(new(describeSite(own, uses, trust)))
	if err := checkIssuerRoot(own, trust); err != nil {
		return err
	}
	rank := slices.IndexFunc(own.Issuer.SealedKeys, func(sealed roster.SealedKey) bool { return sealed.Index == credentials.Certificate.Index })
	due, hasArrivals := selectDueLeaves(own, uses, now)
	if len(due) == 0 {
		r.dueSince = time.Time{}
	} else if r.dueSince.IsZero() {
		r.dueSince = now
	}
	if rank < 0 || len(due) == 0 && (!hasArrivals || now.Sub(r.prunedAt) < pruneInterval) {
		return nil
	}
	if takeoverAt := r.dueSince.Add(time.Duration(min(rank, 2)) * takeoverDelay); now.Before(takeoverAt) {
		r.checkAt = takeoverAt
		return nil
	}
	key, err := fleet.OpenIssuerKey(own.Issuer, own.Issuer.SealedKeys[rank], credentials.PrivateKey)
	if err != nil {
		return err
	}
	var change protocol.InstallCertificates
	validity := identity.Validity{Generation: own.Issuer.Trust.GetLatest(), NotAfter: now.Add(own.Issuer.Lifetime).Unix()}
	for _, index := range due[:min(len(due), protocol.MaxCertificateBatchCount)] {
		certificate := own.BuildCertificate(index, validity)
		certificate.Sign(key)
		change.Certificates = append(change.Certificates, roster.DescribeCertificate(&certificate))
	}
	r.prunedAt = now
	_, err = r.callLedger(ctx, own.Site, &protocol.Request{Operation: &change})
	return err
}

// selectDueLeaves returns the leaves whose certificate, and any renewal in the roster, is from a former root or has less than half of the
// issuer's lifetime left. hasArrivals means that the roster has a renewal which its leaf has presented.
func selectDueLeaves(site *roster.Roster, uses []protocol.CertificateUse, now time.Time) (due []memberset.Index, hasArrivals bool) {
	threshold := identity.Validity{Generation: site.Issuer.Trust.GetLatest(), NotAfter: now.Add(site.Issuer.Lifetime / 2).Unix()}
	for _, use := range uses {
		if member := site.GetMember(use.Index); member == nil || member.Removed || member.Role != identity.Leaf || !use.CanRenew {
			continue
		}
		latest := use.Validity
		for _, issued := range site.Issuer.ListCertificates(use.Index) {
			if issued.Validity.IsLaterThan(latest) {
				latest = issued.Validity
			} else {
				hasArrivals = true
			}
		}
		if threshold.IsLaterThan(latest) {
			due = append(due, use.Index)
		}
	}
	return due, hasArrivals
}
