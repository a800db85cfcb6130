// Package storetest runs components that use a store.Log, in virtual time.
package storetest

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// Driver plays the daemon: it owns the clock and runs jobs on the caller's goroutine.
type Driver struct {
	Now monotonic.Time
	// Advance is the Advance method of the component.
	Advance func(monotonic.Time) monotonic.Time
	// Jobs were submitted and have not run.
	Jobs []job.Job
}

// NewDriver returns a driver whose clock reads one second.
func NewDriver() *Driver { return &Driver{Now: monotonic.Time(time.Second)} }

// Submit implements job.Submit.
func (d *Driver) Submit(submittedJob job.Job) { d.Jobs = append(d.Jobs, submittedJob) }

// RunJob runs and finishes the job with that index.
func (d *Driver) RunJob(index int) {
	next := d.Jobs[index]
	d.Jobs = slices.Delete(d.Jobs, index, index+1)
	next.Run()
	next.Finish(d.Now)
}

// RunFor moves the clock by duration. Jobs take no time.
func (d *Driver) RunFor(duration time.Duration) {
	for end := d.Now.Add(duration); ; {
		deadline := d.Advance(d.Now)
		switch {
		case len(d.Jobs) > 0:
			d.RunJob(0)
		case deadline <= end:
			d.Now = max(d.Now, deadline)
		default:
			d.Now = end
			return
		}
	}
}

// NewRandom returns a deterministic generator.
func NewRandom(seed uint64) *rand.ChaCha8 {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	return rand.NewChaCha8(key)
}

// GenerateBytes returns size bytes that depend only on seed.
func GenerateBytes(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = NewRandom(seed).Read(data) // It never fails.
	return data
}

// Require fails the test if err is not nil.
func Require(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
