package httpserver

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSharedTickerRunsEachCallbackUntilItsRemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ticker SharedTicker
		var firstCount, secondCount atomic.Int32
		expectCounts := func(delay time.Duration, expectedFirst, expectedSecond int32) {
			t.Helper()
			time.Sleep(delay)
			synctest.Wait()
			if firstCount.Load() != expectedFirst || secondCount.Load() != expectedSecond {
				t.Fatalf("counts are %d and %d, expected %d and %d", firstCount.Load(), secondCount.Load(), expectedFirst, expectedSecond)
			}
		}
		removeFirst := ticker.AddCallback(time.Second, func() { firstCount.Add(1) })
		expectCounts(time.Second/2, 0, 0)
		removeSecond := ticker.AddCallback(time.Second, func() { secondCount.Add(1) })
		expectCounts(time.Second/2, 1, 1)
		removeFirst()
		expectCounts(time.Second, 1, 2)
		removeSecond()
		expectCounts(time.Minute, 1, 2)
		defer ticker.AddCallback(time.Second, func() { firstCount.Add(1) })()
		expectCounts(2*time.Second, 3, 2)
	})
}
