package api

import "testing"

func TestASafetyPublishLendsItsPriorityToItsPredecessors(t *testing.T) {
	var chains publishChains
	for index, step := range []struct {
		key, predecessor   chainKey
		isSafety, expected bool
	}{
		{1, 0, false, false}, {3, 2, false, false}, {4, 3, true, true}, {5, 4, false, false},
		// The link from 2 to 1 is unknown until 2 arrives.
		{1, 0, false, false}, {2, 1, false, true}, {1, 0, false, true}, {3, 2, false, true}, {0, 0, false, false},
		// A cycle must end.
		{6, 7, false, false}, {7, 6, true, true}, {6, 7, false, true},
	} {
		if isUrgent := chains.addPublish(step.key, step.predecessor, step.isSafety); isUrgent != step.expected {
			t.Errorf("step %d, %+v: isUrgent is %t", index, step, isUrgent)
		}
	}
}
