package transfer

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

func TestSmallDeltaDoesNotWaitForTheEncodingOfLargeBulkOnes(t *testing.T) {
	f := newFixture(t)
	// No encoding ends, like that of a large artifact for many seconds.
	var startedJobs []job.Job
	f.payloads.config.Submit = func(started job.Job) { startedJobs = append(startedJobs, started) }
	f.payloads.config.Gateways, f.payloads.config.FindUpstream = &Gateways{}, func(wire.FeedKey) *link.Link { return nil }
	requestDelta := func(seed uint64, size int, class link.Class) (isServed bool) {
		base, baseData := f.retainBlob(seed, size)
		target, targetData := f.retainBlob(seed+1, size)
		f.payloads.Write(nil, base, 0, baseData)
		f.payloads.Write(nil, target, 0, targetData)
		f.RunFor(time.Second)
		previousCount := len(startedJobs)
		f.payloads.RequestDelta(f.Now, wire.DeltaKey{Base: base.Digest(), Target: target.Digest()}, wire.FeedKey{}, class, func(wire.DeltaReference) { isServed = true })
		return isServed || len(startedJobs) > previousCount
	}
	if requestDelta(1, 8<<20, link.Bulk); len(startedJobs) != 1 {
		t.Fatalf("the first request started %d encodings, expected 1", len(startedJobs))
	}
	var symptom error
	if !requestDelta(3, 100_000, link.Promoted) {
		symptom = errors.New("a promoted delta of 100 KB is neither encoded nor declined while a bulk one of 8 MiB is encoded")
	}
	knownbug.ExpectFailure(t, "delivery-09", symptom)
}
