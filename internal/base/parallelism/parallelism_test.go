package parallelism

import "testing"

func TestProcessorCountFollowsLoadCollectionsAndReservations(t *testing.T) {
	count := 1
	c := &controller{maxCount: 4, setCount: func(next int) int { count = next; return 0 }}
	largeHeap := func(heapBytes uint64) sample {
		return sample{scanBytes: 100 << 20, liveBytes: 100 << 20, heapBytes: heapBytes, goalBytes: 300 << 20}
	}
	for _, step := range []struct {
		name                            string
		reservationCount, expectedCount int
		latest                          sample
	}{
		{"moderate load", 0, 1, sample{load: 0.75}},
		{"high load", 0, 4, sample{load: 0.85}},
		{"load above one processor", 0, 4, sample{load: 1.2}},
		{"load that only several processors cause", 0, 1, sample{load: 0.98}},
		{"small collection", 0, 1, sample{scanBytes: 10 << 20, liveBytes: 10 << 20, heapBytes: 29 << 20, goalBytes: 30 << 20}},
		{"long before a large collection", 0, 1, largeHeap(200 << 20)},
		{"shortly before a large collection", 0, 4, largeHeap(230 << 20)},
		{"two reservations", 2, 4, sample{}},
		{"one release", -1, 4, sample{}},
		{"last release", -1, 1, sample{}},
	} {
		if step.reservationCount != 0 {
			c.addReservations(step.reservationCount)
		}
		c.applySample(step.latest)
		if count != step.expectedCount {
			t.Errorf("%s: %d processors, expected %d", step.name, count, step.expectedCount)
		}
	}
	c.addReservations(1)
	if count != 4 {
		t.Errorf("%d processors after a reservation and before the next sample, expected 4", count)
	}
}
