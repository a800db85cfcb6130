package identity

import (
	"math"
	"strings"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// MaxContentTypeCount bounds Capabilities.ContentTypes.
const MaxContentTypeCount = 16

// maxSoftwareVersionLength bounds Capabilities.SoftwareVersion on the wire.
const maxSoftwareVersionLength = 63

// Capabilities is what a node advertises in each handshake.
type Capabilities struct {
	// MaxFormat is the highest wire format of the node. Every node speaks v1.
	MaxFormat message.Format
	// BufferBytes bounds the bytes sent to the node and not yet consumed, over all links.
	BufferBytes uint64
	// BytesPerSecond bounds the node's receive rate, over all links.
	BytesPerSecond uint64
	// DatagramBytes is the largest UDP payload that the node accepts.
	DatagramBytes uint32
	// ContentTypes lists the media types that the application accepts, each
	// "type/subtype" or "type/*". An empty list accepts every type.
	ContentTypes []string
	// SoftwareVersion is empty for a node of the first release, and is not part of Append.
	SoftwareVersion string `cbor:",omitempty"`
	// MachineID is a hash of the hardware's serial number, or zero. It is not part of Append.
	MachineID uint64 `cbor:",omitempty"`
	// HasStallReports means that a device can send wire.Stalls, or that a relay takes them. It concerns only the link, and is not part of Append.
	HasStallReports bool `cbor:"-"`
	// HasPositions means that a device can send wire.Position, or that a relay takes it. It is like HasStallReports.
	HasPositions bool `cbor:"-"`
	// HasRenewals means that a device stores a wire.TypeRenewal, or that a relay sends it. It is like HasStallReports.
	HasRenewals bool `cbor:"-"`
	// HasResults means that a device can send wire.TypeResult, or that a relay takes it. It is like HasStallReports.
	HasResults bool `cbor:"-"`
	// HasOfferBatches means that a leaf reads, or that a relay sends, wire.TypeOfferBatch. It concerns only the link, and is not part of Append.
	HasOfferBatches bool `cbor:"-"`
	// HasParity means that a leaf reads, or that a relay sends, PARITY frames. It concerns only the link, and is not part of Append.
	HasParity bool `cbor:"-"`
	// HasStateDeltas means that a device reads, or that a relay sends, offers with the encoding wire.Delta. It is not part of Append.
	HasStateDeltas bool `cbor:",omitempty"`
	// HasStatusLimit means that no connector of a device permits motion beyond zonestate.DefaultMaxStaleness without a zone state. It is not part of Append.
	HasStatusLimit bool `cbor:",omitempty"`
	// HasPayloadDeltas means that a device sends, or that a relay takes, wire.DeltaWant. It concerns only the link, and is not part of Append.
	HasPayloadDeltas bool `cbor:"-"`
	// HasFlightLimits means that a device can send grants with a flight limit, or that a relay obeys them. It concerns only the link, and is not part of Append.
	HasFlightLimits bool `cbor:"-"`
	// FencesRefusals means that a relay withholds the lease of a robot that has refused a closure's payload, which one of 0.4.0
	// does not, and that it reads wire.FeedStatus.UnfencedLag. It concerns only a link between relays, and is not part of Append.
	FencesRefusals bool `cbor:"-"`
}

// AcceptsContentType reports whether the application accepts contentType.
// Parameters such as charset, and letter case, are ignored.
func (c *Capabilities) AcceptsContentType(contentType string) bool {
	for _, pattern := range c.ContentTypes {
		if MatchContentType(pattern, contentType) {
			return true
		}
	}
	return len(c.ContentTypes) == 0
}

// MatchContentType reports whether contentType matches pattern, which is "type/subtype" or "type/*".
func MatchContentType(pattern, contentType string) bool {
	mediaType, _, _ := strings.Cut(contentType, ";")
	if mainType, isWildcard := strings.CutSuffix(pattern, "/*"); isWildcard {
		mediaType, _, _ = strings.Cut(mediaType, "/")
		pattern = mainType
	}
	return strings.EqualFold(pattern, strings.TrimSpace(mediaType))
}

// Append appends the capabilities.
func (c *Capabilities) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, c.MaxFormat)
	buffer = codec.AppendUint(codec.AppendUint(buffer, c.BufferBytes), c.BytesPerSecond)
	buffer = codec.AppendUint(codec.AppendUint(buffer, c.DatagramBytes), len(c.ContentTypes))
	for _, contentType := range c.ContentTypes {
		buffer = codec.AppendBytes(buffer, contentType)
	}
	return buffer
}

// ReadCapabilities parses what Capabilities.Append wrote.
func ReadCapabilities(reader *codec.Reader) Capabilities {
	capabilities := Capabilities{
		MaxFormat:      message.Format(reader.Bounded(math.MaxUint8)),
		BufferBytes:    reader.Bounded(1 << 40),
		BytesPerSecond: reader.Bounded(1 << 40),
		DatagramBytes:  uint32(reader.Bounded(math.MaxUint16)),
	}
	for range reader.Bounded(MaxContentTypeCount) {
		capabilities.ContentTypes = append(capabilities.ContentTypes, reader.Text(message.MaxContentTypeLength))
	}
	return capabilities
}

// AppendSoftwareVersion appends the first optional field of a handshake request, which the first release ignores.
func (c *Capabilities) AppendSoftwareVersion(buffer []byte) []byte {
	if c.SoftwareVersion == "" && c.MachineID == 0 {
		return buffer
	}
	return codec.AppendBytes(buffer, c.truncateSoftwareVersion())
}

func (c *Capabilities) truncateSoftwareVersion() string {
	return c.SoftwareVersion[:min(len(c.SoftwareVersion), maxSoftwareVersionLength)]
}

// AppendOptionalFields appends the software version and the machine ID even if both are zero, so that a further field can follow.
func (c *Capabilities) AppendOptionalFields(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendBytes(buffer, c.truncateSoftwareVersion()), c.MachineID)
}

// ReadSoftwareVersion parses what AppendSoftwareVersion wrote. It replaces each character that a metric's label would have to escape.
func (c *Capabilities) ReadSoftwareVersion(reader *codec.Reader) {
	if reader.Len() == 0 {
		return
	}
	c.SoftwareVersion = strings.Map(func(character rune) rune {
		if character < ' ' || character > '~' || character == '"' || character == '\\' {
			return '?'
		}
		return character
	}, reader.Text(maxSoftwareVersionLength))
}

// AppendMachineID appends the optional field that follows the software version.
func (c *Capabilities) AppendMachineID(buffer []byte) []byte {
	if c.MachineID == 0 && c.SoftwareVersion == "" {
		return buffer
	}
	return codec.AppendUint(buffer, c.MachineID)
}

// ReadMachineID parses what AppendMachineID wrote.
func (c *Capabilities) ReadMachineID(reader *codec.Reader) {
	if reader.Len() > 0 {
		c.MachineID = reader.Uint()
	}
}
