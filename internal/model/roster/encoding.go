package roster

import (
	"maps"
	"math"
	"net/netip"
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Append appends the roster. Equal rosters have equal encodings.
func (r *Roster) Append(buffer []byte) []byte {
	buffer = appendNames(codec.AppendUint(codec.AppendBytes(buffer, r.Site), r.Version), r.Zones)
	buffer = codec.AppendUint(buffer, len(r.Members))
	for i := range r.Members {
		buffer = r.Members[i].appendTo(buffer)
	}
	buffer = codec.AppendUint(buffer, len(r.Voters))
	for _, voter := range r.Voters {
		buffer = codec.AppendUint(codec.AppendBytes(buffer, voter.Site), voter.Index)
	}
	entries := slices.Concat(r.RevokedTokens, r.encodeSettingsEntries())
	buffer = codec.AppendUint(buffer, len(entries))
	for _, token := range entries {
		buffer = codec.AppendUint(codec.AppendBytes(buffer, token.ID), token.NotAfter)
	}
	return buffer
}

// Read parses what Roster.Append wrote. The result does not alias the input.
func Read(reader *codec.Reader) *Roster {
	r := &Roster{Site: readName(reader), Version: reader.Uint(), Zones: readNames(reader)}
	for count := reader.Bounded(MaxMemberCount); count > 0 && reader.Err() == nil; count-- {
		r.Members = append(r.Members, readMember(reader))
	}
	for range reader.Bounded(MaxVoterCount) {
		r.Voters = append(r.Voters, Voter{Site: readName(reader), Index: memberset.Index(reader.Bounded(uint64(memberset.MaxIndex)))})
	}
	r.readTokenTable(reader)
	return r
}

// MarshalBinary implements encoding.BinaryMarshaler with the format of Append.
func (r *Roster) MarshalBinary() ([]byte, error) { return r.Append(nil), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (r *Roster) UnmarshalBinary(data []byte) error {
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
