package clock

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestPollsThatWaitOnTheirDeviceShowNoLeadAndHideNoPause(t *testing.T) {
	const pollInterval, wait = 500 * time.Millisecond, 400 * time.Millisecond
	for _, waits := range [][]time.Duration{{0}, {wait, 0, 0}, {wait, wait, 0, 0}, {wait, 0, wait, 0}} {
		for _, pause := range []time.Duration{0, 300 * time.Millisecond} {
			var device preciseClock
			var deviceTime time.Duration
			recordPoll := func(delay time.Duration) {
				deviceTime += pollInterval
				sentAt := deviceTime + delay
				device.recordSample(monotonic.Time(sentAt), 0, protocol.ClockSample{Token: uint64(deviceTime.Microseconds()), ReadAfter: ledgertime.Upper(sentAt)})
			}
			for _, delay := range append(make([]time.Duration, anchorCount), waits...) {
				recordPoll(delay)
			}
			recordPoll(-pause)
			if hasLead := device.leadAt != 0; hasLead != (pause > 0) {
				t.Errorf("after polls that waited %v and a pause of %v, hasLead is %t", waits, pause, hasLead)
			}
		}
	}
}

func TestThreePollsThatWaitOnTheirDeviceShowNoLead(t *testing.T) {
	const pollInterval, wait = 500 * time.Millisecond, 400 * time.Millisecond
	var device preciseClock
	for index, delay := range append(make([]time.Duration, anchorCount), wait, wait, wait, 0) {
		deviceTime := time.Duration(index+1) * pollInterval
		sentAt := deviceTime + delay
		device.recordSample(monotonic.Time(sentAt), 0, protocol.ClockSample{Token: uint64(deviceTime.Microseconds()), ReadAfter: ledgertime.Upper(sentAt)})
	}
	var symptom error
	if device.leadAt != 0 {
		symptom = errors.New("the device shows a lead although no clock has stopped")
	}
	knownbug.ExpectFailure(t, "J69", symptom)
}

func TestSuspendErrorOfOneDeviceIsNoLongLead(t *testing.T) {
	const pollInterval = 580 * time.Millisecond
	for _, test := range []struct {
		silence, lead time.Duration
		isLong        bool
	}{
		{pollInterval, 900 * time.Millisecond, true},
		{1200 * time.Millisecond, time.Second, false},
		{4 * time.Second, time.Second, false},
		{4 * time.Second, 1500 * time.Millisecond, true},
	} {
		var device deviceClock
		var now time.Duration
		recordPoll := func(silence, lead time.Duration) {
			now += silence
			device.precise.recordSample(monotonic.Time(now), 0, protocol.ClockSample{Token: uint64((now + lead).Microseconds()), ReadAfter: ledgertime.Upper(now)})
		}
		for range anchorCount {
			recordPoll(pollInterval, 0)
		}
		recordPoll(test.silence, test.lead)
		if isLong := new(Clock).hasLongLead(monotonic.Time(now), &device); isLong != test.isLong {
			t.Errorf("after a silence of %v and a lead of %v, hasLongLead is %t", test.silence, test.lead, isLong)
		}
	}
}
