package ledger

import (
	"testing"
	"time"
)

func TestOnlyARegistrationBeforeTheFirstStateCountsFromTheOutage(t *testing.T) {
	resumed := inheritance{StaleSince: upperTime(time.Minute)}
	for registeredAt, expected := range map[time.Duration]time.Duration{
		time.Second: time.Second, time.Minute + 2*time.Second: time.Minute, time.Minute + witnessTimeout: time.Minute + witnessTimeout,
	} {
		expectEqual(t, "last current time", upperTime(expected), resumed.getLastCurrentTime(upperTime(registeredAt)))
	}
	expectEqual(t, "without an outage", 5, new(inheritance).getLastCurrentTime(5))
}
