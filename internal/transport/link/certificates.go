package link

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
)

const (
	// After a renewal, each check reopens this many links to leaves and one link to a relay. A leaf
	// so keeps one of its two relays, and a ledger's leader its quorum.
	reopenedLeafLinkCount = 32
)

// GetCertificate returns the latest certificate of this node. It is immutable.
func (e *Endpoint) GetCertificate() *identity.Certificate { return &e.local.Credentials.Certificate }

// RenewCredentials makes later handshakes use credentials, which must be of the same member and key.
// The established links are reopened gradually, so that their peers learn of a new certificate.
func (e *Endpoint) RenewCredentials(credentials *identity.Credentials) {
	e.local.Credentials = credentials
	for _, p := range e.peers {
		p.discardAttempt()
	}
}

// ListPeerCertificates returns the certificates of the established links, in no particular order. They are immutable.
func (e *Endpoint) ListPeerCertificates() []*identity.Certificate {
	var certificates []*identity.Certificate
	for _, p := range e.peers {
		if p.link != nil {
			certificates = append(certificates, p.link.Peer())
		}
	}
	return certificates
}

// predatesRenewal reports whether this node would now present another certificate to the peer.
func (l *Link) predatesRenewal(current *identity.Credentials) bool {
	if peer := l.Peer(); l.ownCredentials != current && peer.Role == identity.Leaf {
		return l.ownCredentials.SelectCertificate(peer.Generation).Signature != current.SelectCertificate(peer.Generation).Signature
	}
	return l.ownCredentials != current && l.ownCredentials.Certificate.Signature != current.Certificate.Signature
}

func (l *Link) checkPeerCertificate(trust *identity.Trust, wallTime time.Time) error {
	if peer := l.Peer(); peer.Generation < trust.FirstAccepted {
		return fmt.Errorf("certificate of %s is from the retired root %d", peer.Name, peer.Generation)
	}
	return l.Peer().CheckExpiry(wallTime)
}

// checkCertificates closes the links whose peer's certificate has expired or is retired, and some that predate a renewal.
func (e *Endpoint) checkCertificates(now monotonic.Time) {
	if now < e.certificateCheckAt {
		return
	}
	e.certificateCheckAt = now.Add(certificateCheckInterval)
	wallTime, own := e.local.WallTime(), e.local.Credentials
	var outdated []*Link
	for _, p := range e.peers {
		if l := p.link; l != nil && (l.predatesRenewal(own) || l.checkPeerCertificate(&own.Trust, wallTime) != nil) {
			outdated = append(outdated, l)
		}
	}
	slices.SortFunc(outdated, func(a, b *Link) int { return cmp.Compare(a.peer.name, b.peer.name) })
	leafQuota, relayQuota := reopenedLeafLinkCount, 1
	for _, l := range outdated {
		quota := &relayQuota
		if l.Peer().Role == identity.Leaf {
			quota = &leafQuota
		}
		if err := l.checkPeerCertificate(&own.Trust, wallTime); err != nil {
			l.closeWithError(now, fmt.Errorf("authentication failed: %w", err))
		} else if *quota > 0 {
			*quota--
			l.Close(now, "the certificate was renewed")
		}
	}
}

// logRejection warns only of a certificate that the authority signed, since anyone can send the other requests.
func (e *Endpoint) logRejection(now monotonic.Time, name string, cause error) {
	if errors.Is(cause, identity.ErrExpired) && now >= e.expiryLogAt {
		e.expiryLogAt = now.Add(expiryLogInterval)
		e.logger.Warn("rejected a handshake", "peer", name, "error", cause)
	} else {
		e.logger.Debug("rejected a handshake", "peer", name, "error", cause)
	}
}
