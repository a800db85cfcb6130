package monitoring

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/VictoriaMetrics/metrics"
	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/buildinfo"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// ledgerMetricsLifetime bounds the work that scrapes, which need no token, can cause on the ledger's leader.
const ledgerMetricsLifetime = 2 * time.Second

// Node is the running node.
type Node interface {
	Call(ctx context.Context, site string, request *protocol.Request, handle func(*protocol.Response) (keepGoing bool)) error
	GetHealth() engine.Health
	GetRosters() []*roster.Roster
	GetCounters() engine.Counters
	GetCertificateStatus() daemon.CertificateStatus
}

// Collector samples one gateway. All exported fields are required, and it is safe for concurrent use.
type Collector struct {
	Gateway Node
	// Site is the gateway's own site.
	Site, DataDirectory string
	Limits              protocol.Limits
	// LedgerTimeout is the wait after which the ledger is reported as without a quorum.
	LedgerTimeout                 time.Duration
	ListDuplicateNames            func([]*roster.Roster) []string
	GetTLSExpiry, GetMemberExpiry func() (notAfter time.Time, isKnown bool)
	WriteIdentityMetrics          func(io.Writer)

	ledger ledgerSample
}

// ledgerSample is the latest answer of the own site's ledger.
type ledgerSample struct {
	mutex   sync.Mutex
	takenAt time.Time
	// health and zones are nil if the ledger did not answer.
	health *protocol.Health
	zones  *protocol.ZoneList
}

func writeGauge[T int | int64 | uint64 | float64](output io.Writer, name string, value T) {
	metrics.WriteGaugeFloat64(output, name, float64(value))
}

func writeFlag(output io.Writer, name string, isSet bool) {
	value := 0
	if isSet {
		value = 1
	}
	writeGauge(output, name, value)
}

// WriteMetrics writes the samples of the node and of its site's ledger, without HELP lines.
func (c *Collector) WriteMetrics(output io.Writer) {
	health, rosters := c.Gateway.GetHealth(), c.Gateway.GetRosters()
	writeGauge(output, fmt.Sprintf("kernwick_info{site=%q}", c.Site), 1)
	writeGauge(output, fmt.Sprintf("kernwick_build_info{version=%q}", buildinfo.GetVersion()), 1)
	writeFlag(output, "kernwick_ready", health.Ready)
	writeGauge(output, "kernwick_staleness_seconds", health.Staleness.Seconds())
	writeGauge(output, "kernwick_sites", len(rosters))
	writeGauge(output, "kernwick_duplicate_names", len(c.ListDuplicateNames(rosters)))
	var disk unix.Statfs_t
	if unix.Statfs(c.DataDirectory, &disk) == nil {
		writeGauge(output, "kernwick_disk_available_bytes", float64(disk.Bavail)*float64(disk.Bsize))
		writeGauge(output, "kernwick_disk_size_bytes", float64(disk.Blocks)*float64(disk.Bsize))
	}
	c.writeTrafficMetrics(output)
	c.writeCertificateMetrics(output)
	c.WriteIdentityMetrics(output)
	c.writeLedgerMetrics(output)
}

func (c *Collector) writeTrafficMetrics(output io.Writer) {
	counters := c.Gateway.GetCounters()
	metrics.WriteCounterUint64(output, "kernwick_payload_bytes_total", counters.PayloadBytes)
	metrics.WriteCounterUint64(output, "kernwick_distinct_payload_bytes_total", counters.DistinctPayloadBytes)
	metrics.WriteCounterUint64(output, "kernwick_wan_payload_bytes_total", counters.WANPayloadBytes)
	metrics.WriteCounterUint64(output, "kernwick_distinct_wan_payload_bytes_total", counters.DistinctWANPayloadBytes)
	metrics.WriteCounterUint64(output, "kernwick_sent_wan_payload_bytes_total", counters.SentWANPayloadBytes)
	metrics.WriteCounterUint64(output, "kernwick_encoded_deltas_total", counters.EncodedDeltaCount)
	metrics.WriteCounterUint64(output, "kernwick_rebuilt_payloads_total", counters.RebuildCount)
	metrics.WriteCounterUint64(output, "kernwick_failed_rebuilds_total", counters.FailedRebuildCount)
	metrics.WriteCounterUint64(output, "kernwick_receipt_frames_total", counters.ReceiptFrames)
	links := &counters.Link
	writeGauge(output, "kernwick_links", links.OpenedLinks-links.ClosedLinks)
	metrics.WriteCounterUint64(output, "kernwick_closed_links_total", links.ClosedLinks)
	metrics.WriteCounterUint64(output, "kernwick_sent_bytes_total", links.SentBytes)
	metrics.WriteCounterUint64(output, "kernwick_received_bytes_total", links.ReceivedBytes)
	metrics.WriteCounterUint64(output, "kernwick_sent_datagrams_total", links.SentDatagrams)
	metrics.WriteCounterUint64(output, "kernwick_lost_datagrams_total", links.LostPackets)
	for reason := range link.DropReasonCount {
		metrics.WriteCounterUint64(output, fmt.Sprintf("kernwick_dropped_datagrams_total{reason=%q}", reason), links.Drops[reason])
	}
}

func (c *Collector) writeCertificateMetrics(output io.Writer) {
	const name = "kernwick_certificate_expiry_timestamp_seconds"
	status := c.Gateway.GetCertificateStatus()
	writeGauge(output, name+`{certificate="node"}`, status.NotAfter)
	if status.EarliestPeerNotAfter != 0 {
		writeGauge(output, name+`{certificate="earliest_peer"}`, status.EarliestPeerNotAfter)
	}
	if notAfter, isKnown := c.GetTLSExpiry(); isKnown {
		writeGauge(output, name+`{certificate="tls"}`, notAfter.Unix())
	}
	if notAfter, isKnown := c.GetMemberExpiry(); isKnown {
		writeGauge(output, name+`{certificate="earliest_member"}`, notAfter.Unix())
	}
	writeGauge(output, "kernwick_expiring_peer_certificates", len(status.ExpiringPeers))
}

// sampleLedger does not use the request's context, so that a scrape that leaves early cannot record a lost quorum.
func (c *Collector) sampleLedger() (*protocol.Health, *protocol.ZoneList) {
	sample := &c.ledger
	sample.mutex.Lock()
	defer sample.mutex.Unlock()
	if time.Since(sample.takenAt) >= ledgerMetricsLifetime {
		var calls sync.WaitGroup
		calls.Go(func() { sample.health = c.queryOwnLedger(&protocol.HealthQuery{IncludeMessages: true}).Health })
		calls.Go(func() { sample.zones = c.queryOwnLedger(&protocol.ZonesQuery{}).Zones })
		calls.Wait()
		sample.takenAt = time.Now()
	}
	return sample.health, sample.zones
}

// queryOwnLedger returns an empty response if the ledger does not answer.
func (c *Collector) queryOwnLedger(query protocol.Operation) (response protocol.Response) {
	ctx, cancel := context.WithTimeout(context.Background(), c.LedgerTimeout)
	defer cancel()
	_ = c.Gateway.Call(ctx, c.Site, &protocol.Request{Operation: query}, func(first *protocol.Response) bool {
		response = *first
		return false
	})
	return response
}

func writeZoneMetrics(output io.Writer, zones []protocol.Clearance) {
	for _, zone := range zones {
		label := fmt.Sprintf("{zone=%q}", zone.Zone)
		writeFlag(output, "kernwick_zone_closed"+label, len(zone.Holders) > 0)
		writeFlag(output, "kernwick_zone_clear"+label, zone.Clear)
		writeGauge(output, "kernwick_zone_blocking_members"+label, len(zone.Blocking))
		writeGauge(output, "kernwick_zone_stopped_members"+label, len(zone.Stopped))
	}
}

// writeVersionMetrics counts the rarest versions as "other", because devices choose the values of the label.
func writeVersionMetrics(output io.Writer, counts map[string]int) {
	const maxVersionCount = 32
	versions := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	countsByLabel := map[string]int{}
	for rank, version := range versions {
		label := cmp.Or(version, client.FirstReleaseVersion)
		if rank >= maxVersionCount {
			label = "other"
		}
		countsByLabel[label] += counts[version]
	}
	for _, label := range slices.Sorted(maps.Keys(countsByLabel)) {
		writeGauge(output, fmt.Sprintf("kernwick_members_by_version{version=%q}", label), countsByLabel[label])
	}
}

func (c *Collector) writeLedgerMetrics(output io.Writer) {
	health, zones := c.sampleLedger()
	if zones != nil {
		writeZoneMetrics(output, zones.Zones)
	}
	writeFlag(output, "kernwick_ledger_quorum", health != nil)
	if health == nil {
		return
	}
	activeCount, maxLag := 0, uint64(0)
	for _, voter := range health.Voters {
		if voter.Reachable && !voter.Recovering && !voter.StorageFailed {
			activeCount++
		}
		maxLag = max(maxLag, voter.Lag)
	}
	writePhaseMetrics(output, health.Phase.Phase)
	writeGauge(output, "kernwick_ledger_term", health.Term)
	writeGauge(output, "kernwick_ledger_voters", len(health.Voters))
	writeGauge(output, "kernwick_ledger_active_voters", activeCount)
	writeGauge(output, "kernwick_ledger_max_lag_entries", maxLag)
	writeGauge(output, "kernwick_members", health.MemberCount)
	if health.UnknownConnectionCount == 0 { // A new leader's count would be too low.
		writeGauge(output, "kernwick_connected_members", health.ConnectedCount)
	}
	writeVersionMetrics(output, health.SoftwareVersions)
	writeGauge(output, "kernwick_address_mismatches", len(health.ObservedAddresses))
	writeGauge(output, "kernwick_unknown_positions", health.UnknownPositionCount)
	writeGauge(output, "kernwick_removed_on_site", health.RemovedRobotCount)
	writeGauge(output, "kernwick_lapsed_positions", health.LapsedPositionCount)
	writeGauge(output, "kernwick_immobilized_members", health.ImmobilizedCount)
	writeGauge(output, "kernwick_parked_members", health.ParkedCount)
	writeGauge(output, "kernwick_suspended_leases", health.SuspendedCount)
	writeGauge(output, "kernwick_unbound_keys", health.UnboundRobotCount)
	writeGauge(output, "kernwick_duplicate_identities", len(health.Duplicates))
	writeFlag(output, "kernwick_positions_stale", health.PositionsStale)
	writeGauge(output, `kernwick_capacity_used_ratio{limit="max_retained"}`, float64(health.RetainedBytes)/float64(c.Limits.MaxRetainedBytes))
	writeGauge(output, `kernwick_capacity_used_ratio{limit="max_message_count"}`, float64(health.MessageCount)/float64(c.Limits.MaxMessageCount))
	writeGauge(output, `kernwick_capacity_used_ratio{limit="max_message_memory"}`, float64(health.MessageMemoryBytes)/float64(c.Limits.MaxMessageMemoryBytes))
	writeGauge(output, `kernwick_capacity_used_ratio{limit="max_sender_count"}`, float64(health.SenderCount)/float64(c.Limits.MaxSenderCount))
	writeGauge(output, `kernwick_capacity_used_ratio{limit="max_artifact_size"}`, float64(health.ArtifactBytes)/float64(c.Limits.MaxArtifactBytes))
	for _, name := range slices.Sorted(maps.Keys(health.Artifacts)) {
		for state, count := range health.Artifacts[name] {
			writeGauge(output, fmt.Sprintf("kernwick_artifact_members{artifact=%q,state=%q}", name, protocol.ArtifactState(state)), count)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(health.Rollouts)) {
		for state, stateName := range protocol.RolloutStateNames {
			writeFlag(output, fmt.Sprintf("kernwick_rollout_state{artifact=%q,state=%q}", name, stateName), int(health.Rollouts[name]) == state)
		}
	}
	writeGauge(output, "kernwick_audit_bytes", health.AuditUsage.Bytes)
	writeFlag(output, "kernwick_audit_failing", health.AuditUsage.IsFailing)
	writeFlag(output, "kernwick_audit_truncated", health.AuditUsage.IsTruncated)
	for _, messages := range health.Messages {
		label := fmt.Sprintf("{priority=%q}", messages.Priority)
		writeGauge(output, "kernwick_pending_messages"+label, messages.PendingCount)
		writeGauge(output, "kernwick_oldest_pending_message_age_seconds"+label, messages.OldestPendingAge.Seconds())
		writeGauge(output, "kernwick_last_failure_timestamp_seconds"+label, messages.LastFailedAt)
		if messages.CompletedCount > 0 {
			writeGauge(output, "kernwick_completion_median_seconds"+label, messages.MedianLatency.Seconds())
			writeGauge(output, "kernwick_completion_p99_seconds"+label, messages.P99Latency.Seconds())
		}
	}
}

func writePhaseMetrics(output io.Writer, current protocol.Phase) {
	for _, phase := range []protocol.Phase{protocol.PhaseServing, protocol.PhaseHeld, protocol.PhaseHalted} {
		writeFlag(output, fmt.Sprintf("kernwick_ledger_phase{phase=%q}", phase), phase == current)
	}
}
