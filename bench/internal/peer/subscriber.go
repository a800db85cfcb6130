package peer

import (
	"slices"

	"github.com/kernwick/kernwick/bench/internal/device"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// envelopeBytes is an allowance for a broker's framing of one message.
const envelopeBytes = 64

// planInboxes gives node one inbox for all its broadcasts, so that they share syncs, and one for its patches.
func planInboxes(streams []*stream, node *scenario.Node, tuning settings) []device.InboxConfig {
	broadcasts := device.InboxConfig{MinAcknowledgementCount: tuning.minAcknowledgementCount, CommitInterval: tuning.commitInterval}
	patches := device.InboxConfig{MinAcknowledgementCount: tuning.minAcknowledgementCount, MaxUnsyncedBytes: patchMaxUnsyncedBytes}
	for _, s := range streams {
		if !s.hasTarget(node) {
			continue
		}
		inbox, messageBytes := &broadcasts, tuning.batchSize*s.RecordBytes+envelopeBytes
		if s.Priority == message.Bulk {
			inbox, messageBytes = &patches, s.RecordBytes
		}
		subscription := s.Stream
		subscription.MaxInflightMessages = tuning.maxStreamInflight
		if tuning.maxStreamInflight == 0 {
			subscription.MaxInflightMessages = max(1, int(node.Class.BufferBytes)/messageBytes)
		}
		inbox.Streams = append(inbox.Streams, subscription)
		if tuning.preallocatesInboxes && s.Priority != message.Bulk {
			inbox.PreallocatedBytes += s.totalBytes
		}
	}
	return slices.DeleteFunc([]device.InboxConfig{broadcasts, patches}, func(inbox device.InboxConfig) bool { return len(inbox.Streams) == 0 })
}

// planConnections returns the priorities that each connection of node carries.
func planConnections(streams []*stream, node *scenario.Node, tuning settings) (connections [][]message.Priority) {
	if tuning.closureConnectionCount == 0 {
		return [][]message.Priority{priorities}
	}
	for _, priority := range priorities {
		if !slices.ContainsFunc(streams, func(s *stream) bool { return s.Priority == priority && s.hasTarget(node) }) {
			continue
		}
		count := 1
		if priority == message.Safety {
			count = tuning.closureConnectionCount
		}
		connections = append(connections, slices.Repeat([][]message.Priority{{priority}}, count)...)
	}
	return connections
}

func (r *run) planSubscriber(node *scenario.Node) (device.Subscriber, error) {
	subscriber := device.Subscriber{NodeIndex: node.Index, Inboxes: planInboxes(r.streams, node, r.tuning)}
	for _, carried := range planConnections(r.streams, node, r.tuning) {
		address, err := r.network.FindRoute(node, r.getBrokerAddress(carried[0]), carried[0] == message.Safety)
		if err != nil {
			return device.Subscriber{}, err
		}
		subscriber.Connections = append(subscriber.Connections, device.Connection{Address: address, Priorities: carried})
	}
	return subscriber, nil
}
