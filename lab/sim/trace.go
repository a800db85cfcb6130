package sim

import (
	"fmt"
	"log/slog"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// ParseLogLevel accepts the levels of slog, and "message" and "packet", which trace the links.
func ParseLogLevel(name string) (level slog.Level, err error) {
	switch name {
	case "message":
		return link.LevelMessage, nil
	case "packet":
		return link.LevelPacket, nil
	}
	err = level.UnmarshalText([]byte(name))
	return level, err
}

var messageTypeNames = map[wire.Type]string{
	wire.TypeAttach: "Attach", wire.TypeDetach: "Detach", wire.TypeOffer: "Offer", wire.TypeGap: "Gap", wire.TypeWant: "Want",
	wire.TypeReceipt: "Receipt", wire.TypeRegister: "Register", wire.TypeRegistered: "Registered", wire.TypeRelayList: "RelayList",
	wire.TypeSubscribe: "Subscribe", wire.TypeUnsubscribe: "Unsubscribe", wire.TypeReset: "Reset", wire.TypeRecords: "Records",
	wire.TypeDigest: "Digest", wire.TypeFacts: "Facts", wire.TypeResend: "Resend", wire.TypeFeedPoll: "FeedPoll",
	wire.TypeFeedStatus: "FeedStatus", wire.TypePull: "Pull", wire.TypeSafetySummary: "SafetySummary", wire.TypeRoute: "Route",
	wire.TypeResetPart: "ResetPart", wire.TypeFeedRoster: "FeedRoster", wire.TypeClaimCopy: "ClaimCopy",
	wire.TypeStoreSummary: "StoreSummary", wire.TypeSummaryStored: "SummaryStored", wire.TypeSummaryRequest: "SummaryRequest",
	wire.TypeFingerprints: "Fingerprints", wire.TypePullRejection: "PullRejection",
	wire.TypeLeadership: "Leadership", wire.TypeRaft: "Raft", wire.TypeCall: "Call", wire.TypeReply: "Reply", wire.TypeCancel: "Cancel",
	wire.TypeStage: "Stage", wire.TypeStaged: "Staged", wire.TypePresence: "Presence", wire.TypeFeedLoad: "FeedLoad",
	wire.TypePause: "Pause", wire.TypeResume: "Resume",
	wire.TypePoll: "Poll", wire.TypeStatus: "Status",
}

// describeMessage returns the type of a link's message, and the fields that connect it to a published message.
func describeMessage(data link.TracedMessage) string {
	reader := codec.NewReader(data)
	messageType := wire.Type(reader.Byte())
	name, isKnown := messageTypeNames[messageType]
	if !isKnown {
		return fmt.Sprintf("type %d", messageType)
	}
	return name + describeFields(messageType, &reader)
}

func describeFields(messageType wire.Type, reader *codec.Reader) (text string) {
	switch messageType {
	case wire.TypeOffer:
		header := wire.ReadOffer(reader).Header
		return fmt.Sprintf(" %s %.8s %d bytes", header.ID, header.Digest, header.Size)
	case wire.TypeWant:
		request := wire.ReadWant(reader)
		return fmt.Sprintf(" %s %s", request.ID, describeRanges(request.Ranges))
	case wire.TypeReceipt:
		for _, claim := range wire.ReadReceipt(reader).Claims {
			text += fmt.Sprintf(" %s:%d", claim.Sender, claim.Last)
		}
	case wire.TypeFacts:
		for _, fact := range wire.ReadFacts(reader).Facts {
			text += fmt.Sprintf(" %s:%d", fact.Sender, fact.Last)
		}
	case wire.TypeSubscribe:
		return fmt.Sprintf(" %+v", wire.ReadSubscribe(reader))
	case wire.TypeRecords:
		for _, pushed := range wire.ReadRecords(reader).Records {
			if header := pushed.Record.Header; header != nil {
				text += fmt.Sprintf(" %s %.8s", header.GetID(), header.Digest)
			}
		}
	case wire.TypePull:
		request := wire.ReadPull(reader)
		return fmt.Sprintf(" %.8s %s", request.Digest, describeRanges(request.Ranges))
	case wire.TypeStage, wire.TypeStaged:
		return fmt.Sprintf(" %.8s", wire.ReadStage(reader).Digest)
	case wire.TypeStatus:
		return fmt.Sprint(" relay age ", wire.ReadStatus(reader).RelayAge)
	case wire.TypeFeedStatus:
		return fmt.Sprint(" relay age ", wire.ReadFeedStatus(reader).Status.RelayAge)
	case wire.TypeLeadership:
		return fmt.Sprintf(" %+v", wire.ReadLeadership(reader))
	default:
	}
	return text
}

func describeRanges(ranges []wire.ByteRange) string {
	var byteCount uint32
	for _, byteRange := range ranges {
		byteCount += byteRange.End - byteRange.Start
	}
	return fmt.Sprintf("%d bytes", byteCount)
}
