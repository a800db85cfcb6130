package protocol

import (
	"cmp"
	"math"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// maxCallerLength bounds Request.Caller, in bytes.
const maxCallerLength = 255

// PrepareRequest returns a query unchanged. It validates a mutation, and returns a copy with the defaults filled in.
func PrepareRequest(request *Request, siteName string, limits *Limits) (*Request, *Error) {
	change, isMutation := request.Operation.(mutation)
	if !isMutation {
		return request, nil
	}
	if publish := request.AsPublish(); publish != nil {
		change = publish.WithDefaults()
	} else if request.GetContent().Size > MaxInlinePayload {
		change = OmitContentData(change).(mutation)
	}
	prepared := *request
	prepared.Operation, prepared.TokenID = change, ""
	return &prepared, cmp.Or(CheckText("token", request.Caller, maxCallerLength), change.validate(siteName, limits))
}

// WithDefaults returns a copy in which equal parameters have equal values.
func (p *Publish) WithDefaults() *Publish {
	complete := *p
	complete.Retention = cmp.Or(p.Retention, DefaultRetention)
	complete.MinFormat = max(p.MinFormat, message.FormatV1)
	if len(p.Attributes) > 0 {
		complete.MinFormat = max(p.MinFormat, message.FormatV2)
	}
	if p.Size > MaxInlinePayload {
		complete.Payload = nil
	}
	if id, err := message.ParseID(p.IfLatest); err == nil {
		complete.IfLatest = id.String()
	}
	return &complete
}

func (p *Publish) validate(siteName string, limits *Limits) *Error {
	return cmp.Or(
		p.checkSender(siteName), p.checkPayload(limits), p.checkOptions(limits), p.checkIfLatestSyntax(), p.checkAttributes(),
		CheckText("Content-Type", p.ContentType, message.MaxContentTypeLength),
		CheckText("subject", p.Subject, message.MaxSubjectLength),
		CheckText("Idempotency-Key", p.IdempotencyKey, MaxIdempotencyKeyLength), p.checkAfter(),
	)
}

func (p *Publish) checkAfter() *Error {
	if p.After != "" && p.After == p.IdempotencyKey {
		return Errorf(Invalid, "after", "after %q must differ from the publish's own Idempotency-Key", p.After)
	}
	return CheckText("after", p.After, MaxIdempotencyKeyLength)
}

func (p *Publish) checkSender(siteName string) *Error {
	if _, err := message.ParseSender(string(p.Sender)); err != nil {
		return NewError(Invalid, "sender", err)
	}
	if zonestate.IsReserved(p.Sender) {
		return Errorf(Invalid, "sender", "sender %q is reserved for the state of zones", p.Sender)
	}
	if artifact.IsSender(p.Sender) {
		return Errorf(Invalid, "sender", "sender %q is reserved for an artifact", p.Sender)
	}
	if p.Sender.Site() != siteName {
		return Errorf(Invalid, "sender", "sender %q does not belong to site %s", p.Sender, siteName)
	}
	return nil
}

func (p *Publish) checkPayload(limits *Limits) *Error {
	if limit := min(limits.MaxPayloadBytes, message.MaxPayloadSize); uint64(p.Size) > limit {
		return Errorf(TooLarge, "body", "payload of %d bytes exceeds the limit of %d", p.Size, limit)
	}
	if p.Size <= MaxInlinePayload && (len(p.Payload) != int(p.Size) || message.ComputeDigest(p.Payload) != p.Digest) {
		return Errorf(Invalid, "body", "payload of %d bytes does not match size %d and sha256 %s", len(p.Payload), p.Size, p.Digest)
	}
	return nil
}

func (p *Publish) checkOptions(limits *Limits) *Error {
	switch {
	case p.Priority > message.Bulk:
		return Errorf(Invalid, "priority", "priority %d must be safety, normal or bulk", uint8(p.Priority))
	case p.MinFormat > message.FormatV2:
		return Errorf(Invalid, "min_format", "min_format %d must be 1 or 2", p.MinFormat)
	case p.Retention < 0 || p.Retention > limits.MaxRetention:
		return Errorf(Invalid, "retention", "retention %s must be positive and at most %s", p.Retention, limits.MaxRetention)
	case p.Threshold.PartsPerMillion > PartsPerMillion:
		return Errorf(Invalid, "threshold", "threshold of %d parts per million exceeds 100%%", p.Threshold.PartsPerMillion)
	default:
		return nil
	}
}

func (p *Publish) checkIfLatestSyntax() *Error {
	if p.IfLatest == "" {
		return nil
	}
	if p.Subject == "" {
		return Errorf(Invalid, "if_latest", "if_latest %q needs a subject", p.IfLatest)
	}
	if _, err := message.ParseID(p.IfLatest); err != nil && p.IfLatest != IfLatestNone {
		return Errorf(Invalid, "if_latest", "if_latest %q must be a message ID or %s", p.IfLatest, IfLatestNone)
	}
	return nil
}

func (p *Publish) checkAttributes() *Error {
	if len(p.Attributes) > message.MaxAttributeCount {
		return Errorf(Invalid, "attribute", "%d attributes exceed the limit of %d", len(p.Attributes), message.MaxAttributeCount)
	}
	for _, attribute := range p.Attributes {
		if err := cmp.Or(CheckText("attribute", attribute.Key, message.MaxAttributeLength),
			CheckText("attribute", attribute.Value, message.MaxAttributeLength)); err != nil {
			return err
		}
	}
	return nil
}

// CheckText returns Invalid, naming parameter, unless text is UTF-8 of at most maxLength bytes without control characters.
func CheckText(parameter, text string, maxLength int) *Error {
	if len(text) > maxLength {
		return Errorf(Invalid, parameter, "%s of %d bytes exceeds the limit of %d", parameter, len(text), maxLength)
	}
	if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return Errorf(Invalid, parameter, "%s %q must be UTF-8 without control characters", parameter, text)
	}
	return nil
}

// IsValidUnderHighestLimits reports whether r is a publish that a ledger of siteName with the highest Limits finds valid.
func (r *Request) IsValidUnderHighestLimits(siteName string) bool {
	highest := &Limits{MaxPayloadBytes: message.MaxPayloadSize, MaxRetention: math.MaxInt64}
	return r.AsPublish() != nil && CheckText("token", r.Caller, maxCallerLength) == nil && r.AsPublish().validate(siteName, highest) == nil
}
