package inbox

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/delta"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// kindBase is a sender, a series and a digest: the payload that is kept for the delta of the next version. Earlier releases ignore it.
const kindBase = 24

// The oldest bases are deleted beyond these limits. Each start verifies the others.
const (
	maxBaseCount = 16
	maxBaseBytes = delta.MaxPayloadBytes
)

// baseTable keeps the last stored payload of each series, also after the application has committed it.
// A base is only a cache: its loss costs a whole transfer, and no claim depends on it.
type baseTable struct {
	log      *store.Log
	payloads *payload.Table
	// isEnabled is false on a node that gets no deltas.
	isEnabled bool
	// list has the oldest first.
	list []keptBase
}

type seriesKey struct {
	sender message.Sender
	name   string
}

func getSeriesKey(header *message.Header) seriesKey {
	return seriesKey{header.ID.Sender, delta.GetSeries(header.Priority, header.Subject, header.Size)}
}

// keptBase holds a reference to blob.
type keptBase struct {
	series seriesKey
	blob   *payload.Blob
	record *store.Record
}

// findBase returns the complete previous version of a message, or nil.
func (t *baseTable) findBase(header *message.Header) *payload.Blob {
	series := getSeriesKey(header)
	for _, kept := range t.list {
		if kept.series == series && kept.blob.IsComplete() {
			return kept.blob
		}
	}
	return nil
}

// keepPayload makes the payload of a stored message the base of its series, if it has one.
func (t *baseTable) keepPayload(header *message.Header, blob *payload.Blob) {
	if series := getSeriesKey(header); t.isEnabled && blob != nil && series.name != "" {
		body := append(codec.AppendBytes(codec.AppendBytes(nil, series.sender), series.name), header.Digest[:]...)
		t.addBase(keptBase{series: series, blob: blob, record: t.log.Append(kindBase, body)})
	}
}

func (t *baseTable) recoverBase(record *store.Record, body []byte) (isUsed bool, err error) {
	reader := codec.NewReader(body)
	series := seriesKey{message.ReadSender(&reader), reader.Text(message.MaxSubjectLength)}
	blob := t.payloads.Find(message.ReadDigest(&reader))
	if err := reader.Finish(); err != nil || !t.isEnabled || blob == nil || !blob.IsComplete() {
		return false, err
	}
	t.addBase(keptBase{series: series, blob: blob, record: record})
	return true, nil
}

func (t *baseTable) addBase(added keptBase) {
	t.payloads.Retain(added.blob.Digest(), added.blob.Size())
	t.deleteBases(func(kept keptBase) bool { return kept.series == added.series })
	t.list = append(t.list, added)
	count, byteCount := len(t.list), uint64(0)
	for _, kept := range t.list {
		byteCount += uint64(kept.blob.Size())
	}
	t.deleteBases(func(kept keptBase) bool {
		isExcess := count > maxBaseCount || byteCount > maxBaseBytes
		if isExcess {
			count, byteCount = count-1, byteCount-uint64(kept.blob.Size())
		}
		return isExcess
	})
}

func (t *baseTable) deleteBases(isSelected func(keptBase) bool) {
	t.list = slices.DeleteFunc(t.list, func(kept keptBase) bool {
		if !isSelected(kept) {
			return false
		}
		t.log.Release(kept.record)
		t.payloads.Delete(kept.blob.Digest())
		return true
	})
}

// discardBases frees the disk space of the bases that no message refers to, without a write.
func (t *baseTable) discardBases(now monotonic.Time) {
	for _, kept := range t.list {
		t.log.Discard(kept.record)
		t.payloads.Release(now, kept.blob.Digest())
	}
	t.payloads.DeleteUnreferenced()
	t.list = nil
}
