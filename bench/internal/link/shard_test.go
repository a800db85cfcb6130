package link

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/scenario"
)

func loadSite(t *testing.T) (spec *scenario.Scenario, robots []scenario.Node) {
	t.Helper()
	spec, err := scenario.Load("../../../scenarios/site.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return spec, slices.DeleteFunc(slices.Clone(spec.Nodes), func(node scenario.Node) bool { return !node.IsRobot() })
}

// buildPacket returns a packet of which the links charge 1,250 bytes: 1 ms at a robot's rate.
func buildPacket(nodeIndex int, isToBroker bool) []byte {
	data := make([]byte, 1250+emulator.HeaderBytes)
	data[0], data[9] = 0x45, unix.IPPROTO_TCP
	copy(data[12:], localAddress.AsSlice())
	copy(data[16:], getNodeAddress(getRoutePrefix(0, false), nodeIndex).AsSlice())
	var sourcePort, destinationPort uint16 = brokerPortBase, 40_000
	if isToBroker {
		sourcePort, destinationPort = destinationPort, sourcePort
	}
	binary.BigEndian.PutUint16(data[20:], sourcePort)
	binary.BigEndian.PutUint16(data[22:], destinationPort)
	return data
}

func TestShardAppliesTheLinkModel(t *testing.T) {
	spec, robots := loadSite(t)
	const millisecond = time.Millisecond
	for _, test := range []struct {
		name                        string
		robotCount, packetsPerRobot int
		interval                    time.Duration
		isToBroker, isThrottled     bool
		minCount, maxCount          int
		// The longest delay is in this range.
		minDelay, maxDelay time.Duration
	}{
		{"downlink loss and jitter", 1, 5000, 2 * millisecond, false, false, 4920, 4980, 16 * millisecond, 17 * millisecond},
		{"uplink loss and jitter", 1, 5000, 2 * millisecond, true, false, 4920, 4980, 16 * millisecond, 17 * millisecond},
		{"a burst overflows the downlink's buffer", 1, 200, 0, false, false, 48, 60, 63 * millisecond, 76 * millisecond},
		{"a burst queues on the uplink", 1, 200, 0, true, false, 190, 200, 205 * millisecond, 216 * millisecond},
		{"robots share the radio", 375, 10, 0, false, false, 3680, 3740, 130 * millisecond, 145 * millisecond},
		{"throttle", 1, 10, 0, false, true, 9, 10, 360 * millisecond, 410 * millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			model, brokerNode := buildModel(spec)
			if test.isThrottled {
				(&packetNetwork{model: model}).SetFaults(robots[0].Index, []*scenario.Fault{{Action: scenario.ActionThrottle, BytesPerSecond: 32_000}})
			}
			s := newShard(-1, model, brokerNode, rand.New(rand.NewPCG(1, 1)))
			now := emulator.ReadClock()
			var delays []time.Duration
			advanceClock := func(duration time.Duration) {
				for range duration / tickDuration {
					now = now.Add(tickDuration)
					_ = s.releasePackets(now, func(data []byte, _ monotonic.Time) error { // The callback returns no error.
						delays = append(delays, now.Sub(monotonic.Time(binary.BigEndian.Uint64(data[40:]))))
						return nil
					})
				}
			}
			for range test.packetsPerRobot {
				for _, robot := range robots[:test.robotCount] {
					data := buildPacket(robot.Index, test.isToBroker)
					binary.BigEndian.PutUint64(data[40:], uint64(now))
					s.launchPacket(now, data)
				}
				advanceClock(test.interval)
			}
			advanceClock(time.Second)
			if count, longest := len(delays), slices.Max(delays); count < test.minCount || count > test.maxCount || longest < test.minDelay || longest > test.maxDelay {
				t.Errorf("%d packets arrived within %v, expected %+v", count, longest, test)
			}
			if shortest := slices.Min(delays); shortest < 11200*time.Microsecond {
				t.Errorf("a packet took %v, expected at least the serialization time and the latencies", shortest)
			}
		})
	}
}
