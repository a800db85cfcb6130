package handshake

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/flynn/noise"
)

// The first byte of a datagram. The values are frozen in format v1.
const (
	TypeRequest = 0x01
	TypeReply   = 0x02
	TypePacket  = 0x03
	// TypeForwardedReply precedes the name of an initiator, and a reply for it.
	TypeForwardedReply = 0x04
)

const (
	// HeaderBytes is the length of a packet's type, connection ID and number.
	HeaderBytes = 9
	// TagBytes is the length of a packet's authentication tag.
	TagBytes = 16
)

// ComputePacketLimit returns how many packets of up to datagramBytes one key may seal. The
// confidentiality limit of AES-GCM is 2^28 packets of 2 KiB, and 2^23 of 64 KiB (RFC 9001 appendix B.1.1).
func ComputePacketLimit(datagramBytes int) uint64 { return 1 << 39 / uint64(max(datagramBytes, 2<<10)) }

// ConnectionID tells the receiver of a datagram which of its links or dials it belongs to.
type ConnectionID uint32

// GetConnectionID returns the ID that follows the type of a datagram of at least HeaderBytes.
func GetConnectionID(datagram []byte) ConnectionID {
	return ConnectionID(binary.BigEndian.Uint32(datagram[1:]))
}

func appendPrefix(buffer []byte, datagramType byte, id ConnectionID) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, datagramType), uint32(id))
}

// Session encrypts and decrypts the packets of one link in place.
type Session struct {
	remoteID       ConnectionID
	sealer, opener cipher.AEAD
	// nonce is a field because a local array would escape to the heap.
	nonce [12]byte
}

func newSession(remoteID ConnectionID, sending, receiving *noise.CipherState) *Session {
	return &Session{remoteID: remoteID, sealer: newAEAD(sending.UnsafeKey()), opener: newAEAD(receiving.UnsafeKey())}
}

func newAEAD(key [32]byte) cipher.AEAD {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // The key length is valid.
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // The block size is valid.
	}
	return aead
}

// RemoteID returns the connection ID in the packets that the session seals.
func (s *Session) RemoteID() ConnectionID { return s.remoteID }

// Seal turns packet, which is HeaderBytes of space followed by the plaintext,
// into a datagram. Each number may be used once.
func (s *Session) Seal(packet []byte, number uint32) []byte {
	header := binary.BigEndian.AppendUint32(appendPrefix(packet[:0], TypePacket, s.remoteID), number)
	binary.BigEndian.PutUint32(s.nonce[8:], number)
	return s.sealer.Seal(header, s.nonce[:], packet[HeaderBytes:], header)
}

// Open authenticates a datagram of at least HeaderBytes and overwrites it.
func (s *Session) Open(datagram []byte) (plaintext []byte, number uint32, isAuthentic bool) {
	header, ciphertext := datagram[:HeaderBytes], datagram[HeaderBytes:]
	number = binary.BigEndian.Uint32(header[5:])
	binary.BigEndian.PutUint32(s.nonce[8:], number)
	plaintext, err := s.opener.Open(ciphertext[:0], s.nonce[:], ciphertext, header)
	return plaintext, number, err == nil
}
