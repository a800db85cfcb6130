package roster

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// formatMarker begins an encoded roster. The format of the released files begins with the length of the site's name, which is never 0.
const formatMarker = 0

// endKey follows the last optional field.
const endKey = 0

// optionalField is a part of a roster that is encoded, after its key and length, only if it is set.
type optionalField struct {
	key      uint64
	isSet    func(*Roster) bool
	appendTo func(*Roster, []byte) []byte
	read     func(*Roster, *codec.Reader)
}

// optionalFields is sorted by key. Stored rosters depend on the keys, so none may be reused.
var optionalFields = []optionalField{
	{
		key:      1,
		isSet:    func(r *Roster) bool { return !r.Settings.IsZero() },
		appendTo: func(r *Roster, buffer []byte) []byte { return r.Settings.appendTo(buffer) },
		read:     func(r *Roster, reader *codec.Reader) { r.Settings = readSettings(reader) },
	},
	{
		key:      2,
		isSet:    func(r *Roster) bool { return r.FormerStopTime > 0 },
		appendTo: func(r *Roster, buffer []byte) []byte { return codec.AppendUint(buffer, r.FormerStopTime) },
		read:     func(r *Roster, reader *codec.Reader) { r.FormerStopTime = min(readDuration(reader), 2*MaxStopDuration) },
	},
	{
		key:      3,
		isSet:    func(r *Roster) bool { return !r.Duplicates.IsEmpty() },
		appendTo: func(r *Roster, buffer []byte) []byte { return r.Duplicates.Append(buffer) },
		read:     func(r *Roster, reader *codec.Reader) { r.Duplicates = memberset.Read(reader) },
	},
	{
		key:      5,
		isSet:    func(r *Roster) bool { return r.HistoryID != 0 },
		appendTo: func(r *Roster, buffer []byte) []byte { return codec.AppendUint(buffer, uint64(r.HistoryID)) },
		read:     func(r *Roster, reader *codec.Reader) { r.HistoryID = history.ID(reader.Uint()) },
	},
	{
		key: 6,
		isSet: func(r *Roster) bool {
			return slices.ContainsFunc(r.Members, func(m Member) bool { return m.MachineID != 0 })
		},
		appendTo: (*Roster).appendMachineIDs,
		read:     (*Roster).readMachineIDs,
	},
	{
		key:      20,
		isSet:    func(r *Roster) bool { return r.Settings.TimeZone != "" },
		appendTo: func(r *Roster, buffer []byte) []byte { return codec.AppendBytes(buffer, r.Settings.TimeZone) },
		read:     func(r *Roster, reader *codec.Reader) { r.Settings.TimeZone = reader.Text(MaxTimeZoneLength) },
	},
	{
		key:      21,
		isSet:    func(r *Roster) bool { return r.Issuer != nil },
		appendTo: func(r *Roster, buffer []byte) []byte { return r.Issuer.Append(buffer) },
		read:     func(r *Roster, reader *codec.Reader) { r.Issuer = ReadIssuer(reader) },
	},
	{
		key:      22,
		isSet:    func(r *Roster) bool { return len(r.Tokens) > 0 },
		appendTo: func(r *Roster, buffer []byte) []byte { return AppendTokens(buffer, r.Tokens) },
		read:     func(r *Roster, reader *codec.Reader) { r.Tokens = ReadTokens(reader) },
	},
	{
		key: 23,
		isSet: func(r *Roster) bool {
			return slices.ContainsFunc(r.Members, func(m Member) bool { return m.AwaitsApproval })
		},
		appendTo: (*Roster).appendApprovalFlags,
		read:     (*Roster).readApprovalFlags,
	},
}

// Append appends the roster. Equal rosters have equal encodings.
func (r *Roster) Append(buffer []byte) []byte {
	buffer = append(buffer, formatMarker)
	buffer = appendNames(codec.AppendUint(codec.AppendBytes(buffer, r.Site), r.Version), r.Zones)
	buffer = codec.AppendUint(buffer, len(r.Members))
	for i := range r.Members {
		buffer = r.Members[i].appendTo(buffer)
	}
	buffer = codec.AppendUint(buffer, len(r.Voters))
	for _, voter := range r.Voters {
		buffer = codec.AppendUint(codec.AppendBytes(buffer, voter.Site), voter.Index)
	}
	buffer = codec.AppendUint(buffer, len(r.RevokedTokens))
	for _, token := range r.RevokedTokens {
		buffer = codec.AppendUint(codec.AppendBytes(buffer, token.ID), token.NotAfter)
	}
	for _, field := range optionalFields {
		if field.isSet(r) {
			buffer = codec.AppendBytes(codec.AppendUint(buffer, field.key), field.appendTo(r, nil))
		}
	}
	return codec.AppendUint(buffer, endKey)
}

// Read parses what Roster.Append wrote, or a roster in the format of the released files. The result does not alias the input.
func Read(reader *codec.Reader) *Roster {
	if lookahead := *reader; lookahead.Byte() != formatMarker {
		return readReleasedFormat(reader)
	}
	reader.Byte()
	r := readRequiredFields(reader)
	for key := reader.Uint(); key != endKey && reader.Err() == nil; key = reader.Uint() {
		r.readOptionalField(key, reader)
	}
	return r
}

func (r *Roster) readOptionalField(key uint64, reader *codec.Reader) {
	index := slices.IndexFunc(optionalFields, func(field optionalField) bool { return field.key == key })
	if index < 0 {
		reader.Fail(fmt.Sprintf("the roster of site %s has field %d, which needs a later release", r.Site, key))
		return
	}
	value := codec.NewReader(reader.Bytes())
	optionalFields[index].read(r, &value)
	if err := value.Finish(); err != nil {
		reader.Fail(fmt.Sprintf("field %d of the roster of site %s: %v", key, r.Site, err))
	}
}

func (r *Roster) appendMachineIDs(buffer []byte) []byte {
	for i := range r.Members {
		buffer = codec.AppendUint(buffer, r.Members[i].MachineID)
	}
	return buffer
}

func (r *Roster) readMachineIDs(reader *codec.Reader) {
	for i := range r.Members {
		r.Members[i].MachineID = reader.Uint()
	}
}

func (r *Roster) appendApprovalFlags(buffer []byte) []byte {
	for i := range r.Members {
		buffer = codec.AppendBool(buffer, r.Members[i].AwaitsApproval)
	}
	return buffer
}

func (r *Roster) readApprovalFlags(reader *codec.Reader) {
	for i := range r.Members {
		r.Members[i].AwaitsApproval = reader.Bool()
	}
}

func readRequiredFields(reader *codec.Reader) *Roster {
	r := &Roster{Site: readName(reader), Version: reader.Uint(), Zones: readNames(reader)}
	for count := reader.Bounded(MaxMemberCount); count > 0 && reader.Err() == nil; count-- {
		r.Members = append(r.Members, readMember(reader))
	}
	for range reader.Bounded(MaxVoterCount) {
		r.Voters = append(r.Voters, Voter{Site: readName(reader), Index: memberset.Index(reader.Bounded(uint64(memberset.MaxIndex)))})
	}
	for count := reader.Bounded(MaxRevokedTokenCount); count > 0 && reader.Err() == nil; count-- {
		token := RevokedToken{ID: reader.Text(MaxTokenIDLength), NotAfter: int64(reader.Bounded(math.MaxInt64))}
		r.RevokedTokens = append(r.RevokedTokens, token)
	}
	return r
}

// MarshalCBOR returns the format of Append as a CBOR byte string. MarshalBinary and UnmarshalBinary would do the
// same as this pair, but the linker keeps methods of those names in a robot's program, which never encodes or decodes a roster.
func (r *Roster) MarshalCBOR() ([]byte, error) {
	const byteStringWith32BitLength = 0x5a
	data := r.Append(nil)
	return append(binary.BigEndian.AppendUint32([]byte{byteStringWith32BitLength}, uint32(len(data))), data...), nil
}

// UnmarshalCBOR parses item, a well-formed CBOR item, as a byte string of definite length in the format of Read.
func (r *Roster) UnmarshalCBOR(item []byte) error {
	const emptyByteString, byteStringWith8BitLength, byteStringWith64BitLength = 0x40, 0x58, 0x5b
	reader := codec.NewReader(item)
	if head := reader.Byte(); head < emptyByteString || head > byteStringWith64BitLength {
		return fmt.Errorf("a roster must be a CBOR byte string of definite length, but its first byte is %#x", head)
	} else if head >= byteStringWith8BitLength {
		for range 1 << (head - byteStringWith8BitLength) {
			reader.Byte()
		}
	}
	return r.Decode(reader.Rest())
}

// Decode sets r to the roster that data holds in a format of Read.
func (r *Roster) Decode(data []byte) error {
	reader := codec.NewReader(data)
	*r = *Read(&reader)
	return reader.Finish()
}

func (m *Member) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, m.Name), m.Class)
	buffer = append(append(codec.AppendBool(buffer, m.Removed), byte(m.Role)), m.PublicKey[:]...)
	buffer = codec.AppendUint(buffer, len(m.Labels))
	for _, key := range slices.Sorted(maps.Keys(m.Labels)) {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, key), m.Labels[key])
	}
	buffer = codec.AppendUint(codec.AppendBytes(buffer, m.Address.Addr().AsSlice()), int(m.Address.Port()))
	return appendNames(codec.AppendUint(buffer, m.BytesPerSecond), m.InitialZones)
}

func readMember(reader *codec.Reader) Member {
	member := Member{
		Name:    readName(reader),
		Class:   readName(reader),
		Removed: reader.Bool(),
		Role:    identity.Role(reader.Bounded(uint64(identity.Gateway))),
	}
	copy(member.PublicKey[:], reader.Fixed(len(member.PublicKey)))
	if count := reader.Bounded(MaxLabelCount); count > 0 {
		member.Labels = make(map[string]string, count)
		for range count {
			key := reader.Text(maxLabelKeyLength)
			member.Labels[key] = readName(reader)
		}
	}
	hostBytes := reader.Bytes()
	host, isValid := netip.AddrFromSlice(hostBytes)
	if !isValid && len(hostBytes) > 0 {
		reader.Fail("IP address is not 0, 4 or 16 bytes")
	}
	member.Address = netip.AddrPortFrom(host, uint16(reader.Bounded(math.MaxUint16)))
	member.BytesPerSecond = reader.Uint()
	member.InitialZones = readNames(reader)
	return member
}

func readName(reader *codec.Reader) string { return reader.Text(message.MaxNameLength) }

func appendNames(buffer []byte, names []string) []byte {
	buffer = codec.AppendUint(buffer, len(names))
	for _, name := range names {
		buffer = codec.AppendBytes(buffer, name)
	}
	return buffer
}

func readNames(reader *codec.Reader) []string {
	var names []string
	for count := reader.Bounded(MaxZoneCount); count > 0 && reader.Err() == nil; count-- {
		names = append(names, readName(reader))
	}
	return names
}
