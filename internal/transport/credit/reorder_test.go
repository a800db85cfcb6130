package credit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// acknowledgedPacket lets its sender exceed its window by the bytes that the packet overtook, up to the allowance of that time.
type acknowledgedPacket struct {
	sender                     *sender
	at                         monotonic.Time
	gapBytes, reorderAllowance int64
}

func TestWindowsAndReorderAllowancesOfALeafFitItsBuffer(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		bufferBytes, now := int64(MinBufferBytes)<<random.IntN(5), testStart
		budget := NewLeafBudget(now, bufferBytes, testRate)
		var senders []*sender
		var packets []acknowledgedPacket
		for step := range 2000 {
			if len(senders) > 0 && random.IntN(16) > 0 {
				senders = changeRandomSender(random, now, budget, senders)
			} else if s := openSender(budget, RelayWeight); s != nil {
				senders = append(senders, s)
			}
			for _, s := range senders {
				if !s.isClosed && random.IntN(4) == 0 {
					budget.RecordData(now, s.account, random.IntN(int(bufferBytes)), true, 30*time.Millisecond)
					gapBytes := 1 + random.Int64N(bufferBytes>>(seed%10))
					budget.RecordGap(now, s.account, 0, 1, gapBytes)
					packets = append(packets, acknowledgedPacket{s, now, gapBytes, GetReorderAllowance(s.account.Grant().Window)})
				}
			}
			now = now.Add(time.Duration(1+random.IntN(20)) * time.Millisecond)
			budget.Advance(now)
			for len(packets) > 0 && now.Sub(packets[0].at) >= datagram.MaxLifetime {
				packets = packets[1:]
			}
			usableBytes, _ := sumUsableGrants(senders, true)
			reorderAllowances, gapSums := map[*sender]int64{}, map[*sender]int64{}
			for _, packet := range packets {
				usedBytes := reorderAllowances[packet.sender]
				reorderAllowances[packet.sender] = max(usedBytes, min(gapSums[packet.sender]+packet.gapBytes, packet.reorderAllowance))
				gapSums[packet.sender] += packet.gapBytes
			}
			for _, reorderAllowance := range reorderAllowances {
				usableBytes += reorderAllowance
			}
			if limit := bufferBytes - bufferBytes/16; usableBytes > limit {
				t.Fatalf("seed %d, step %d: senders may use %d bytes, expected at most %d", seed, step, usableBytes, limit)
			}
		}
	}
}

func TestBusyPrimaryLeavesRoomForAStandby(t *testing.T) {
	for bufferBytes := int64(MinBufferBytes); bufferBytes < 1<<20; bufferBytes += bufferBytes/16 + 1 {
		budget, now := NewLeafBudget(testStart, bufferBytes, testRate), testStart.Add(ReclaimDelay)
		primary := openSender(budget, RelayWeight)
		budget.SetPreferred(primary.account, true)
		for range 3 {
			now = now.Add(busyHold / 2)
			budget.RecordData(now, primary.account, int(bufferBytes), true, 30*time.Millisecond)
			confirmGrantsUntilStable(budget, now, primary)
		}
		expected := bufferBytes / 2
		if bufferBytes < minRenewalBufferBytes {
			expected = bufferBytes * 9 / 20
		}
		if window := primary.account.Grant().Window; window < expected || openSender(budget, RelayWeight) == nil {
			t.Errorf("buffer of %d bytes: the primary has a window of %d, expected at least %d and room for a standby", bufferBytes, window, expected)
		}
	}
}
