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
