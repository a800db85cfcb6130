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
	sha256, contentType string
	data                []byte
	// arrivedBy is a time after the arrival, or 0 if none is known yet.
	arrivedBy monotonic.Time
}

// addPayload copies data, and reports whether it is listed.
func (p *zonePayloads) addPayload(header *message.Header, data []byte) bool {
	if len(data) != int(header.Size) {
		return false // The disk has damaged it.
	}
	added := storedPayload{sha256: header.Digest.String(), contentType: header.ContentType, data: append([]byte{}, data...)}
	p.totalBytes += len(data) + cachedHeaderBytes
	p.deletePayloads(func(old *storedPayload) bool {
		return old.sha256 == added.sha256 || p.totalBytes > maxZonePayloadBytes && !p.listed[old.sha256]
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
	p.deletePayloads(func(old *storedPayload) bool { return old.arrivedBy < currentAt && !p.listed[old.sha256] })
}

func (p *zonePayloads) deletePayloads(shouldDelete func(*storedPayload) bool) {
	p.stored = slices.DeleteFunc(p.stored, func(old storedPayload) bool {
		isDeleted := shouldDelete(&old)
		if isDeleted {
			p.totalBytes -= len(old.data) + cachedHeaderBytes
		}
		return isDeleted
	})
}

// listPayloads returns the payloads of state, which may be nil, and keeps them from now on.
func (p *zonePayloads) listPayloads(state *zonestate.State) (listed []ZonePayload) {
	if state == nil {
		return nil
	}
	byDigest := make(map[string]*storedPayload, len(p.stored))
	for index := range p.stored {
		byDigest[p.stored[index].sha256] = &p.stored[index]
	}
	p.listed = make(map[string]bool, len(state.Payloads))
	for _, reference := range state.Payloads {
		p.listed[reference.SHA256] = true
		element := ZonePayload{Payload: reference}
		if stored := byDigest[reference.SHA256]; stored != nil {
			element.ContentType, element.Data = stored.contentType, stored.data
		}
		listed = append(listed, element)
	}
	return listed
}
