package daemon

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (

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
	status, peers := CertificateStatus{NotAfter: d.GetCredentials().Certificate.NotAfter}, d.engine.ListPeerCertificates()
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

// GetCredentials returns the configured credentials, or their latest renewal. They are immutable.
func (d *Daemon) GetCredentials() *identity.Credentials { return d.credentials.Load() }

// ReloadCertificate adopts the certificate in the node's renewal file, if there is one that is later than the
// current one. After an error the current certificate stays in use. The node also calls it once a minute.
func (d *Daemon) ReloadCertificate() error { return d.adoptRenewalFile(d.config.RenewalPath) }

func (d *Daemon) getReceivedRenewalPath() string {
	return filepath.Join(filepath.Dir(d.config.RenewalPath), config.ReceivedRenewalFileName)
}

func (d *Daemon) adoptRenewalFile(path string) error {
	d.renewalMutex.Lock()
	defer d.renewalMutex.Unlock()
	renewed, err := config.ApplyRenewal(path, d.GetCredentials())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	d.adoptCredentials(renewed)
	return err
}

// adoptOfferedChain stores a renewal before the node presents it, because the ledger takes that as proof that the node no longer
// needs a former root. A retirement holds even if the write fails. offered is nil when the call only repeats that write.
func (d *Daemon) adoptOfferedChain(offered *identity.Chain) (err error) {
	d.renewalMutex.Lock()
	defer d.renewalMutex.Unlock()
	current := d.GetCredentials()
	renewed := current
	if d.unstoredChain != nil {
		renewed, _ = renewed.Renew(d.unstoredChain) // It was valid, so only a part that is retired by now can fail.
	}
	if offered != nil {
		renewed, err = renewed.Renew(offered)
	}
	if renewed == current && d.unstoredChain == nil {
		return err
	}
	if err := store.ReplaceOSFile(d.getReceivedRenewalPath(), config.EncodeRenewal(renewed), 0o644); err != nil {
		if d.unstoredChain = renewed.GetChain(); renewed.Trust.FirstAccepted > current.Trust.FirstAccepted {
			restricted, _ := current.Renew(&identity.Chain{Trust: renewed.Trust}) // These roots are verified.
			d.adoptCredentials(restricted)
		}
		return err
	}
	d.unstoredChain = nil
	d.adoptCredentials(renewed)
	return err
}

// adoptCredentials requires renewalMutex.
func (d *Daemon) adoptCredentials(renewed *identity.Credentials) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.err == nil && renewed != d.credentials.Swap(renewed) {
		d.engine.RenewCredentials(renewed)
		d.logger.Info("adopted a renewed certificate", "expires_at", identity.FormatExpiry(renewed.Certificate.NotAfter),
			"root", renewed.Certificate.Generation, "first_accepted_root", renewed.Trust.FirstAccepted)
	}
}

// checkCertificates looks for a renewal, also in offered unless that is nil. At most once in renewalWarningInterval, it logs what needs an operator.
func (d *Daemon) checkCertificates(offered *identity.Chain) {
	var err error
	// A node without a configuration file has no directory for renewals.
	if d.config.RenewalPath != "" {
		err = cmp.Or(d.adoptRenewalFile(d.getReceivedRenewalPath()), d.ReloadCertificate())
		err = cmp.Or(d.adoptOfferedChain(offered), err)
	}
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
	if d.certificateCheckAt == monotonic.Never {
		return
	}
	offered := d.engine.TakeRenewal()
	if offered == nil && now < d.certificateCheckAt {
		return
	}
	d.certificateCheckAt = monotonic.Never
	d.startJob(job.Job{
		Run:    func() { d.checkCertificates(offered) },
		Finish: func(now monotonic.Time) { d.certificateCheckAt = now.Add(renewalCheckInterval) },
	})
}
