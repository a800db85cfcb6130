package daemon

import (
	"errors"
	"io/fs"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/node/config"
)

const (
	// RenewalPeriod is how long before its expiry a certificate causes warnings.
	RenewalPeriod = 30 * 24 * time.Hour

	renewalCheckInterval   = time.Minute
	renewalWarningInterval = time.Hour
	// maxLoggedPeerCount bounds the names in one warning.
	maxLoggedPeerCount = 20
)

// CertificateStatus describes the certificates in use, with times in Unix seconds.
type CertificateStatus struct {
	NotAfter int64
	// EarliestPeerNotAfter is 0 if the node has no link.
	EarliestPeerNotAfter int64
	// ExpiringPeers names the linked peers whose certificates expire within RenewalPeriod.
	ExpiringPeers []string
}

// GetCertificateStatus reports the expiry of the node's certificate and of its peers'.
func (d *Daemon) GetCertificateStatus() CertificateStatus {
	d.mutex.Lock()
	status, peers := CertificateStatus{NotAfter: d.certificate.NotAfter}, d.engine.ListPeerCertificates()
	d.mutex.Unlock()
	threshold := d.wallTime().Add(RenewalPeriod).Unix()
	for _, peer := range peers {
		if status.EarliestPeerNotAfter == 0 || peer.NotAfter < status.EarliestPeerNotAfter {
			status.EarliestPeerNotAfter = peer.NotAfter
		}
		if peer.NotAfter < threshold {
			status.ExpiringPeers = append(status.ExpiringPeers, peer.Name)
		}
	}
	return status
}

// ReloadCertificate adopts the certificate in the node's renewal file, if there is one that expires later than the
// current one. After an error the current certificate stays in use. The node also calls it once a minute.
func (d *Daemon) ReloadCertificate() error {
	renewed, err := config.ReadRenewal(d.config.RenewalPath, &d.config.Credentials)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.err == nil && renewed.NotAfter > d.certificate.NotAfter {
		d.certificate = renewed
		d.engine.RenewCertificate(renewed)
		d.logger.Info("adopted a renewed certificate", "expires_at", identity.FormatExpiry(renewed.NotAfter))
	}
	return nil
}

// checkCertificates looks for a renewal and, at most once in renewalWarningInterval, logs what needs an operator.
func (d *Daemon) checkCertificates() {
	err := d.ReloadCertificate()
	if time.Since(d.certificateWarnedAt) < renewalWarningInterval {
		return
	}
	status := d.GetCertificateStatus()
	if err != nil {
		d.logger.Warn("cannot use the renewed certificate", "error", err)
		d.certificateWarnedAt = time.Now()
	}
	if status.NotAfter < d.wallTime().Add(RenewalPeriod).Unix() {
		d.logger.Warn("this node's certificate expires within 30 days or has expired; run `kernwick members renew`",
			"expires_at", identity.FormatExpiry(status.NotAfter))
		d.certificateWarnedAt = time.Now()
	}
	if names := status.ExpiringPeers; len(names) > 0 {
		d.logger.Warn("certificates of connected peers expire within 30 days; run `kernwick members renew`", "peer_count", len(names),
			"earliest_expiry", identity.FormatExpiry(status.EarliestPeerNotAfter), "peers", names[:min(len(names), maxLoggedPeerCount)])
		d.certificateWarnedAt = time.Now()
	}
}

// startCertificateCheck runs checkCertificates as a job if that is due. A Go timer
// would instead make the runtime program a kernel timer for each wait of the process.
func (d *Daemon) startCertificateCheck(now monotonic.Time) {
	if now < d.certificateCheckAt {
		return
	}
	d.certificateCheckAt = monotonic.Never
	d.startJob(job.Job{
		Run:    d.checkCertificates,
		Finish: func(now monotonic.Time) { d.certificateCheckAt = now.Add(renewalCheckInterval) },
	})
}
