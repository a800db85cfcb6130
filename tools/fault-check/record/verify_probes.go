package record

import (
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/kernwick/kernwick/client"
)

// roundingError covers the whole milliseconds of staleness_ms and valid_for_ms.
const roundingError = 2 * time.Millisecond

// safetyMessage is a message that a device's site had at arrivalTime.
type safetyMessage struct {
	*Publish
	arrivalTime Timestamp
}

// listSafetyMessages returns the retained ones of device. Those of another site have targets in one site only, so any receipt shows that they have reached it.
func (v *Verifier) listSafetyMessages(device string) (messages []safetyMessage) {
	for _, p := range v.publishes {
		if p.ID == "" || p.Priority != "safety" || p.Retention < LongRetention || !slices.Contains(p.Targets, device) || v.mayBeLost(p.Interval) {
			continue
		}
		arrivalTime := p.End
		if GetSite(p.Sender) != GetSite(device) {
			arrivalTime = MaxTimestamp
			for _, o := range v.observationsByID[p.ID] {
				for _, peer := range o.Peers {
					if peer.State == client.StateDelivered {
						arrivalTime = min(arrivalTime, o.End)
					}
				}
			}
		}
		messages = append(messages, safetyMessage{p, arrivalTime})
	}
	return messages
}

// checkReadiness compares what each device claims with what it holds. Its application records an entry before it commits it.
// So each message for which a health answer vouches, and that the application lacks, must count as uncommitted.
func (v *Verifier) checkReadiness() {
	for device, answers := range v.healthByDevice {
		messages := v.listSafetyMessages(device)
		var registeredStart Timestamp
		for _, h := range answers {
			staleCount, unreadyCount := 0, 0
			for _, m := range messages {
				isBeforeCurrent, isBeforeStart := m.arrivalTime+v.clockSkew+roundingError < h.getCurrentTime(), m.arrivalTime+v.clockSkew < h.StartedAt
				if entry, _ := v.findHandoff(m.Publish, device, h.Generation); entry != nil && entry.Time <= h.End {
					continue
				}
				staleCount, unreadyCount = staleCount+countIf(isBeforeCurrent), unreadyCount+countIf(isBeforeStart)
			}
			v.expectRule("staleness", staleCount <= h.UncommittedCount, "the application lacks %d messages: %+v", staleCount, h)
			for _, outage := range v.periodsByKind[PeriodNoGateway] {
				if outage.contains(h.Interval) {
					v.expectRule("stale_without_ledger", h.getCurrentTime() <= outage.Start+v.clockSkew+roundingError, "no gateway runs since %d: %+v", outage.Start, h)
				}
			}
			if v.coverage[map[bool]string{true: "health ready", false: "health not ready"}[h.IsReady]]++; h.IsReady {
				v.expectRule("ready_complete", unreadyCount <= h.UncommittedCount, "the application lacks %d messages: %+v", unreadyCount, h)
				if registeredStart != h.StartedAt {
					registeredStart = h.StartedAt
					v.checkRegistration(h)
				}
			}
		}
	}
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// checkRegistration expects that the ledger has a new incarnation once a start is ready.
func (v *Verifier) checkRegistration(h *Health) {
	reads := v.incarnations[h.Device]
	before := sort.Search(len(reads), func(index int) bool { return reads[index].End+v.clockSkew >= h.StartedAt }) - 1
	after := sort.Search(len(reads), func(index int) bool { return reads[index].Start > h.End+v.clockSkew })
	if before >= 0 && after < len(reads) {
		v.expectRule("ready_registered", reads[after].Number > reads[before].Number, "%+v, and then %+v", h, reads[after])
	}
}

// checkGatedRead expects no receipt, clearance or readiness while the gated robot cannot have confirmed since its start.
func (v *Verifier) checkGatedRead(read *GatedRead) {
	if answer := read.Clearance; answer != nil && read.BlocksZone {
		v.coverage["clearance of the gated robot, "+read.Cause]++
		v.expectRule("gated_clearance", !answer.Clear && (answer.Cause != "" || containsBlocker(answer.Blocking, GatedRobot)), "%s: %+v", read.Cause, answer)
	}
	if read.Targets != nil {
		v.expectRule("gated_receipt", read.Targets.Delivered == countIf(read.HasReceipt), "%s: %+v", read.Cause, read.Targets)
	}
	if read.Health != nil && read.IsUnready {
		v.expectRule("gated_ready", !read.Health.IsReady, "%s: %+v", read.Cause, read.Health)
	}
}

// checkSenderLimit expects the limits of docs/reference/configuration.md. The other clients have
// created an unknown but small number of senders, so only the reserve for safety is exact.
func (v *Verifier) checkSenderLimit() {
	if len(v.newSenders) == 0 {
		return
	}
	const reserveCount, maxOtherCount = MaxSenderCount / 10, 100
	acceptedCounts, refusalTimes := map[string]int{}, map[string]Timestamp{"normal": MaxTimestamp, "safety": MaxTimestamp}
	for _, s := range v.newSenders {
		if s.StatusCode != http.StatusAccepted {
			v.expectRule("sender_limit", s.StatusCode == http.StatusInsufficientStorage, "%+v", s)
			refusalTimes[s.Priority] = min(refusalTimes[s.Priority], s.End)
		}
	}
	for _, s := range v.newSenders {
		if s.StatusCode == http.StatusAccepted {
			acceptedCounts[s.Priority]++
			v.expectRule("sender_limit", s.Start < refusalTimes[s.Priority], "a sender is accepted after a refusal: %+v", s)
		}
	}
	total := acceptedCounts["normal"] + acceptedCounts["safety"]
	v.expectRule("sender_limit", acceptedCounts["safety"] == reserveCount && total > MaxSenderCount-maxOtherCount && total <= MaxSenderCount, "accepted senders: %v", acceptedCounts)
}
