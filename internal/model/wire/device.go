// Package wire encodes the messages that nodes exchange over a link. This file
// has all that a device needs; docs/reference/wire-format.md specifies the bytes.
package wire

import (
	"math"
	"net/netip"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// Type is the first byte of a message. Each Append method writes it; each Read
// function expects that the caller has consumed it.
type Type byte

// Messages between a device and a relay. The values are frozen in format v1.
const (
	TypeAttach Type = iota + 1
	TypeDetach
	TypeOffer
	TypeGap
	TypeWant
	TypeReceipt
	TypeRegister
	TypeRegistered
	TypePoll
	TypeStatus
	TypeRelayList
)

// FallbackVersionBits is the low part of a RelayList's version, which counts the changes of its fallbacks.
const FallbackVersionBits = 20

// Encoding says how an Offer carries its payload.
type Encoding uint8

const (
	// Absent means that the device requests the payload with Want.
	Absent Encoding = iota
	// Plain is the canonical payload.
	Plain
	// Zstd is one zstd frame of the canonical payload. Format v2 only.
	Zstd
	// Delta is the serial of an earlier zone state, and the delta from that (see zonestate.AppendDelta).
	// It is no part of format v1, and only for a device with identity.Capabilities.HasStateDeltas.
	Delta
)

// Offer announces a message that targets the device.
type Offer struct {
	// Previous is the last earlier message of the sender that targeted the
	// device, or zero. The message is blocked until the device has resolved Previous.
	Previous message.Serial
	// More means that another offer follows at once, so a sync can wait for it.
	More     bool
	Encoding Encoding
	Header   *message.Header
	Payload  []byte
}

const offerMoreFlag = 0x40

// AppendPrefix appends everything but Payload, which ends the message.
func (o *Offer) AppendPrefix(buffer []byte) []byte {
	flags := byte(o.Encoding)
	if o.More {
		flags |= offerMoreFlag
	}
	return o.Header.Append(o.Previous.Append(append(buffer, byte(TypeOffer), flags)))
}

// ReadOffer parses an Offer. Payload aliases the input.
func ReadOffer(reader *codec.Reader) Offer { return ReadOfferInto(reader, new(message.Header)) }

// ReadOfferInto is ReadOffer with header as the storage of Offer.Header. It reuses the strings in header.
func ReadOfferInto(reader *codec.Reader, header *message.Header) Offer {
	flags := reader.Byte()
	offer := Offer{More: flags&offerMoreFlag != 0, Encoding: Encoding(flags &^ offerMoreFlag), Previous: message.ReadSerial(reader)}
	*header = message.ReadNextHeader(reader, header)
	offer.Header, offer.Payload = header, reader.Rest()
	if offer.Encoding > Delta {
		reader.Fail("unknown payload encoding")
	}
	return offer
}

// GapReason says why a device will never get a range of messages.
type GapReason uint8

const (
	// GapExpired means that retention ended.
	GapExpired GapReason = iota
	// GapFormat means that the message needs a higher wire format than the device has.
	GapFormat
	// GapContentType means that the application does not accept the content type.
	GapContentType
)

// Gap takes the place of Offer for the messages of Sender in Epoch, with a
// sequence in [First, Last], that targeted the device.
type Gap struct {
	Previous    message.Serial
	Sender      message.Sender
	Epoch       message.Epoch
	First, Last uint64
	Reason      GapReason
	// Detail explains a reason other than GapExpired. The device repeats it in its refusal.
	Detail string
}

// PurgedDetail marks a GapExpired for a resolved range. No message after Previous and
// through Last has a status any more, so the device may forget its claims in that range.
const PurgedDetail = "purged"

// UnretainedDetail marks a GapExpired that resolves nothing. No unresolved safety message through Last is retained.
const UnretainedDetail = "unretained"

// Append appends the message.
func (g *Gap) Append(buffer []byte) []byte {
	buffer = codec.AppendBytes(g.Previous.Append(append(buffer, byte(TypeGap))), g.Sender)
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, g.Epoch), g.First), g.Last)
	return codec.AppendBytes(append(buffer, byte(g.Reason)), g.Detail)
}

// ReadGap parses a Gap.
func ReadGap(reader *codec.Reader) Gap {
	gap := Gap{
		Previous: message.ReadSerial(reader),
		Sender:   message.ReadSender(reader),
		Epoch:    message.Epoch(reader.Uint()),
		First:    reader.Uint(),
		Last:     reader.Uint(),
		Reason:   GapReason(reader.Bounded(uint64(GapContentType))),
		Detail:   reader.Text(receipt.MaxDetailLength),
	}
	if gap.First > gap.Last {
		reader.Fail("gap range ends before it starts")
	}
	return gap
}

// ByteRange is the payload bytes in [Start, End).
type ByteRange struct{ Start, End uint32 }

func (r *ByteRange) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, r.Start), r.End)
}

func readByteRange(reader *codec.Reader) ByteRange {
	byteRange := ByteRange{Start: reader.Uint32(), End: reader.Uint32()}
	if byteRange.Start >= byteRange.End {
		reader.Fail("empty byte range")
	}
	return byteRange
}

// Want requests payload bytes of an offered message. The relay answers with
// chunks labelled Transfer, or with a Gap if the message has expired. A Want
// replaces the earlier one with the same Transfer; one without ranges cancels it.
type Want struct {
	Transfer uint64
	ID       message.ID
	Ranges   []ByteRange
}

// Append appends the message.
func (w *Want) Append(buffer []byte) []byte {
	buffer = w.ID.Append(codec.AppendUint(append(buffer, byte(TypeWant)), w.Transfer))
	return appendList(buffer, w.Ranges, (*ByteRange).appendTo)
}

// ReadWant parses a Want.
func ReadWant(reader *codec.Reader) Want {
	return Want{Transfer: reader.Uint(), ID: message.ReadID(reader), Ranges: readList(reader, readByteRange)}
}

// Receipt reports durable outcomes on the sending device.
type Receipt struct {
	Incarnation receipt.Incarnation
	Claims      []receipt.Claim
}

// Append appends the message.
func (r Receipt) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(append(buffer, byte(TypeReceipt)), r.Incarnation)
	return appendList(buffer, r.Claims, (*receipt.Claim).Append)
}

// ReadReceipt parses a Receipt.
func ReadReceipt(reader *codec.Reader) Receipt {
	return Receipt{Incarnation: receipt.Incarnation(reader.Uint32()), Claims: readList(reader, receipt.ReadClaim)}
}

// Register asks the site's ledger for a new incarnation. It succeeds only if
// Expected is the current one, so a delayed request of an earlier start fails.
type Register struct {
	// Nonce is random for each start. Repeating a successful request is harmless.
	Nonce    uint64
	Expected receipt.Incarnation
}

// Append appends the message.
func (r Register) Append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(append(buffer, byte(TypeRegister)), r.Nonce), r.Expected)
}

// ReadRegister parses a Register.
func ReadRegister(reader *codec.Reader) Register {
	return Register{Nonce: reader.Uint(), Expected: receipt.Incarnation(reader.Uint32())}
}

// Registered answers Register with the current incarnation, which belongs to this start if Accepted.
type Registered struct {
	Accepted    bool
	Incarnation receipt.Incarnation
}

// Append appends the message.
func (r Registered) Append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendBool(append(buffer, byte(TypeRegistered)), r.Accepted), r.Incarnation)
}

// ReadRegistered parses a Registered.
func ReadRegistered(reader *codec.Reader) Registered {
	return Registered{Accepted: reader.Bool(), Incarnation: receipt.Incarnation(reader.Uint32())}
}

// Poll asks for a Status. Both are sent as unreliable notes.
type Poll struct {
	// Token is returned unchanged. A reading of the sender's clock is a convenient value.
	Token uint64
	// StorageFailed reports a full or failing disk.
	StorageFailed bool
}

// Append appends the message.
func (p Poll) Append(buffer []byte) []byte {
	return codec.AppendBool(codec.AppendUint(append(buffer, byte(TypePoll)), p.Token), p.StorageFailed)
}

// ReadPoll parses a Poll.
func ReadPoll(reader *codec.Reader) Poll {
	return Poll{Token: reader.Uint(), StorageFailed: reader.Bool()}
}

// UnknownAge is the age of state that was never current.
const UnknownAge = math.MaxUint32 * time.Millisecond

// ComputeAge returns the time since currentAt, or UnknownAge if currentAt is 0.
func ComputeAge(now, currentAt monotonic.Time) time.Duration {
	if currentAt == 0 {
		return UnknownAge
	}
	return now.Sub(currentAt)
}

// Status answers a Poll. Ages are rounded up to milliseconds.
type Status struct {
	Token uint64
	// RelayAge is the time since the relay was current with the site's ledger.
	RelayAge time.Duration
	// PeerAge is the time since the polling node held every safety message that the ledger had committed for it.
	PeerAge time.Duration
}

// Append appends the message.
func (s Status) Append(buffer []byte) []byte { return s.appendFields(append(buffer, byte(TypeStatus))) }

func (s Status) appendFields(buffer []byte) []byte {
	return appendAge(appendAge(codec.AppendUint(buffer, s.Token), s.RelayAge), s.PeerAge)
}

// ReadStatus parses a Status.
func ReadStatus(reader *codec.Reader) Status {
	return Status{Token: reader.Uint(), RelayAge: readAge(reader), PeerAge: readAge(reader)}
}

func appendAge(buffer []byte, age time.Duration) []byte {
	return codec.AppendUint(buffer, (min(max(age, 0), UnknownAge)+time.Millisecond-1)/time.Millisecond)
}

func readAge(reader *codec.Reader) time.Duration {
	return time.Duration(reader.Uint32()) * time.Millisecond
}

// RelayAddress describes a relay that a device may connect to.
type RelayAddress struct {
	Name    string
	Address netip.AddrPort
	// Weight is the relay's share of devices. A relay with weight 0 is used only when no other answers.
	Weight uint64
}

// RelayList replaces the device's list of relays if Version is higher than the version that it has.
type RelayList struct {
	Version uint64
	Relays  []RelayAddress
}

// Append appends the message.
func (l RelayList) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(append(buffer, byte(TypeRelayList)), l.Version)
	return appendList(buffer, l.Relays, func(relay *RelayAddress, buffer []byte) []byte {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, relay.Name), relay.Address.Addr().AsSlice())
		return codec.AppendUint(codec.AppendUint(buffer, int(relay.Address.Port())), relay.Weight)
	})
}

// ReadRelayList parses a RelayList.
func ReadRelayList(reader *codec.Reader) RelayList {
	return RelayList{Version: reader.Uint(), Relays: readList(reader, func(reader *codec.Reader) RelayAddress {
		name := reader.Text(message.MaxNameLength)
		host, isValid := netip.AddrFromSlice(reader.Bytes())
		if !isValid {
			reader.Fail("IP address is not 4 or 16 bytes")
		}
		address := netip.AddrPortFrom(host, uint16(reader.Bounded(math.MaxUint16)))
		return RelayAddress{Name: name, Address: address, Weight: reader.Uint()}
	})}
}
