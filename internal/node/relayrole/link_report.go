package relayrole

import (
	"cmp"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/relay"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// linkReading has a link's totals at one time.
type linkReading struct {
	takenAt              monotonic.Time
	ackedBytes           uint64
	sentCount, lostCount uint32
}

func readLink(now monotonic.Time, peer *link.Link) linkReading {
	sentCount, lostCount := peer.CountPackets()
	return linkReading{takenAt: now, ackedBytes: peer.CountAckedBytes(), sentCount: sentCount, lostCount: lostCount}
}

// linkWindow keeps the last two readings of a period, so that a report needs no second measurement. Polls advance it, so it has no timer.
type linkWindow struct{ start, next linkReading }

func (w *linkWindow) advanceWindow(now monotonic.Time, peer *link.Link, period time.Duration) {
	if now.Sub(w.next.takenAt) >= period {
		w.start, w.next = w.next, readLink(now, peer)
	}
}

// describeLink returns nil unless this relay is the primary of the member, or the member itself.
func (r *relayRole) describeLink(now monotonic.Time, site string, member memberset.Index) *protocol.LinkReport {
	if self := r.devices.self; self.Site == site && self.Index == member && r.loopback.session != nil {
		return r.describeSession(now, r.loopback.session, r.host.GetEndpoint().GetCertificateExpiry())
	}
	// A device that has restarted may briefly have two sessions, of which the later counts.
	var latest *link.Link
	for _, peer := range r.links {
		if state := r.devices.devices[peer]; state != nil && state.session != nil && peer.Peer().Site == site && peer.Peer().Index == member {
			latest = peer
		}
	}
	if latest == nil {
		return nil
	}
	state := r.devices.devices[latest]
	report := r.describeSession(now, state.session, latest.Peer().NotAfter)
	report.Statistics = state.computeStatistics(now, latest)
	return report
}

func (r *relayRole) describeSession(now monotonic.Time, session *relay.Session, notAfter int64) *protocol.LinkReport {
	report := &protocol.LinkReport{CertificateNotAfter: notAfter}
	if leaseTime := session.GetLeaseTime(); leaseTime != 0 {
		report.HasLease, report.LeaseAge = true, now.Sub(leaseTime)
	}
	for upload := range session.AllUploads() {
		if len(report.Uploads) == protocol.MaxPendingLimit {
			break
		}
		size := upload.Blob.Size()
		report.Uploads = append(report.Uploads, protocol.UploadProgress{
			ID: upload.ID, DoneBytes: size - upload.CountUnsentBytes(), TotalBytes: size, IsDelta: r.payloads.IsDelta(upload),
		})
	}
	return report
}

func (d *device) computeStatistics(now monotonic.Time, peer *link.Link) *protocol.LinkStatistics {
	current, loss, rate := readLink(now, peer), d.lossWindow.start, d.rateWindow.start
	statistics := &protocol.LinkStatistics{
		IsResponsive: peer.IsResponsive(), Age: now.Sub(peer.CreatedAt()), RTT: peer.RTT(), BaseRTT: peer.BaseRTT(),
		SentPacketCount: current.sentCount - loss.sentCount, LossPeriod: now.Sub(cmp.Or(loss.takenAt, peer.CreatedAt())),
	}
	// A late acknowledgement lowers the count of lost packets.
	statistics.LostPacketCount = min(uint32(max(int32(current.lostCount-loss.lostCount), 0)), statistics.SentPacketCount)
	if elapsed := now.Sub(cmp.Or(rate.takenAt, peer.CreatedAt())); elapsed > 0 {
		statistics.BytesPerSecond = uint64(float64(current.ackedBytes-rate.ackedBytes) / elapsed.Seconds())
	}
	return statistics
}
