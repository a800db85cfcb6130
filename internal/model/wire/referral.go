package wire

import (
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Messages by which the origin of a large payload makes the sites that pull it forward it to one another.
const (
	// TypeReferablePull precedes the fields of a Pull. The receiver may answer it with a Referral.
	TypeReferablePull Type = iota + 56
	TypeReferral
	TypePullProgress
)

// Referral names the source of a pull. It replaces an earlier one, and asks for PullProgress messages.
type Referral struct {
	Digest message.Digest
	// Gateway is empty if the source is the sender.
	Gateway string
}

// Append appends the message.
func (r Referral) Append(buffer []byte) []byte {
	return codec.AppendBytes(append(append(buffer, byte(TypeReferral)), r.Digest[:]...), r.Gateway)
}

// ReadReferral parses a Referral.
func ReadReferral(reader *codec.Reader) Referral {
	return Referral{Digest: message.ReadDigest(reader), Gateway: reader.Text(message.MaxNameLength)}
}

// PullProgress tells the sender of a Referral how far the pull has come.
type PullProgress struct {
	Digest      message.Digest
	StoredBytes uint32
	// WANBytes counts the new bytes of all payloads from other sites. Concurrent pulls take turns, so only their sum shows a slow source.
	WANBytes uint64
	// LostGateway is empty, or the referred gateway if that is unreachable or has rejected the pull.
	LostGateway string
}

// Append appends the message.
func (p PullProgress) Append(buffer []byte) []byte {
	buffer = append(append(buffer, byte(TypePullProgress)), p.Digest[:]...)
	return codec.AppendBytes(codec.AppendUint(codec.AppendUint(buffer, p.StoredBytes), p.WANBytes), p.LostGateway)
}

// ReadPullProgress parses a PullProgress.
func ReadPullProgress(reader *codec.Reader) PullProgress {
	return PullProgress{
		Digest: message.ReadDigest(reader), StoredBytes: uint32(reader.Bounded(message.MaxPayloadSize)),
		WANBytes: reader.Uint(), LostGateway: reader.Text(message.MaxNameLength),
	}
}
