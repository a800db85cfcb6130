package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// maxZonePayloadBytes holds the payloads of one state and of the next.
const maxZonePayloadBytes = 2 * zonestate.MaxSitePayloadBytes

// ZonePayload is the payload of a standing closure.
type ZonePayload struct {
	zonestate.Payload
	ContentType string
	// Data is nil until the payload has arrived and its decoder has accepted it.
	Data []byte
}

// zonePayloads holds the payloads of the payload sender. One may arrive before or after the state that lists it.
type zonePayloads struct {
	// stored is in order of arrival.
	stored     []storedPayload
	totalBytes int
	// listed has the digests of the payloads of the last state. A gap does not change it, because the site does not repeat them.
	listed map[string]bool
	// prunedThrough is the currentAt of the last pruning.
	prunedThrough monotonic.Time
}

type storedPayload struct {
	sha256, contentType, zone string
	// isReplaced means that the last state lists its digest only for other stored payloads.
	isReplaced bool
	data       []byte
	// arrivedBy is a time after the arrival, or 0 if none is known yet.
	arrivedBy monotonic.Time
}

// addPayload copies data, and reports whether it is listed.
func (p *zonePayloads) addPayload(header *message.Header, data []byte) bool {
	if len(data) != int(header.Size) {
		return false // The disk has damaged it.
	}
	added := storedPayload{sha256: header.Digest.String(), contentType: header.ContentType, zone: header.Subject, data: append([]byte{}, data...)}
	p.totalBytes += len(data) + cachedHeaderBytes
	p.deletePayloads(func(old *storedPayload) bool {
		isRepeated := old.sha256 == added.sha256 && old.zone == added.zone && old.contentType == added.contentType
		return isRepeated || p.totalBytes > maxZonePayloadBytes && !p.isNeeded(old)
	})
	p.stored = append(p.stored, added)
	return p.listed[added.sha256]
}

// pruneUnlisted deletes the unlisted payloads that arrived before currentAt. The state already includes their closures.
func (p *zonePayloads) pruneUnlisted(now, currentAt monotonic.Time) {
	if currentAt == p.prunedThrough {
		return
	}
	p.prunedThrough = currentAt
	for index := range p.stored {
		if p.stored[index].arrivedBy == 0 {
			p.stored[index].arrivedBy = now
		}
	}
	p.deletePayloads(func(old *storedPayload) bool { return old.arrivedBy < currentAt && !p.isNeeded(old) })
}

func (p *zonePayloads) isNeeded(stored *storedPayload) bool {
	return p.listed[stored.sha256] && !stored.isReplaced
}

func (p *zonePayloads) deletePayloads(shouldDelete func(*storedPayload) bool) {
	all := p.stored
	p.stored = all[:0] // Less machine code than slices.DeleteFunc.
	for index := range all {
		if old := &all[index]; shouldDelete(old) {
			p.totalBytes -= len(old.data) + cachedHeaderBytes
		} else {
			p.stored = append(p.stored, *old)
		}
	}
	clear(all[len(p.stored):])
}

// listPayloads returns the payloads of state, which may be nil, and keeps them from now on.
func (p *zonePayloads) listPayloads(state *zonestate.State) (listed []ZonePayload) {
	if state == nil {
		return nil
	}
	byDigest := make(map[string][]*storedPayload, len(p.stored))
	for index := range p.stored {
		stored := &p.stored[index]
		stored.isReplaced, byDigest[stored.sha256] = true, append(byDigest[stored.sha256], stored)
	}
	p.listed = make(map[string]bool, len(state.Payloads))
	for _, reference := range state.Payloads {
		p.listed[reference.SHA256] = true
		element := ZonePayload{Payload: reference}
		if stored := selectPayload(byDigest[reference.SHA256], reference); stored != nil {
			element.ContentType, element.Data, stored.isReplaced = stored.contentType, stored.data, false
		}
		listed = append(listed, element)
	}
	return listed
}

// selectPayload returns the last of candidates that belongs to reference, or nil. All have its digest.
func selectPayload(candidates []*storedPayload, reference zonestate.Payload) *storedPayload {
	for _, stored := range slices.Backward(candidates) {
		if stored.zone == reference.Zone && (reference.NamedType == "" || reference.NamedType == stored.contentType) {
			return stored
		}
	}
	return nil
}
