package identity

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A machine ID is a hash of a member's public key and its machine's serial number. A handshake request is not
// encrypted, so the key keeps the ID from revealing the serial number. Zero means none.

// minSerialNumberLength counts letters and digits. Shorter values are counters or defaults.
const minSerialNumberLength = 4

// placeholderSerialNumbers are values that firmware reports on many machines, as it spells them.
// The ledger's state machine consults them, so a change of the list is a change of its rules.
var placeholderSerialNumbers = []string{
	"03000200-0400-0500-0006-000700080009", "00020003-0004-0005-0006-000700080009",
	"12345678-1234-5678-90AB-CDDEEFAABBCC", "78563412-3412-7856-90AB-CDDEEFAABBCC",
	"01234567-89AB-CDEF-0123-456789ABCDEF", "67452301-AB89-EFCD-0123-456789ABCDEF",
	"00112233-4455-6677-8899-AABBCCDDEEFF", "33221100-5544-7766-8899-AABBCCDDEEFF",
	"4C4C4544-0000-2010-8020-80C04F202020", "44454C4C-0000-1020-8020-80C04F202020",
	"11111111-2222-3333-4444-555555555555", "88888888-8887-8888-8888-878888888888",
	"03020100-0504-0706-0809-0A0B0C0D0E0F", "00010203-0405-0607-0809-0A0B0C0D0E0F",
	"02000100-0300-0400-0005-000600070008", "00010002-0003-0004-0005-000600070008",
	"10000000-0000-8000-0040-000000000000", "01234567-8910-1112-1314-151617181920",
	"FEFEFEFE-FEFE-FEFE-FEFE-FEFEFEFEFEFE", "12345678-1234-1234-1234-123456789ABC",
	"00000000-0000-0000-0807-060504030201", "00:11:22:33:44:55",
	"To be filled by O.E.M.", "To Be Filled By O.E.M.", "Default string", "System Serial Number",
	"Base Board Serial Number", "Chassis Serial Number", "Type1 - SerialNumber", "Type2 - Board Serial Number",
	"Serial Number", "Not Specified", "Not Settable", "Not Present", "Not Available", "Not Applicable",
	"None", "Unknown", "Invalid", "Empty", "Default", "uninitialized", "OEM_Serial", "O.E.M.",
	"0123456789", "123456789", "1234567890", "12345678", "0123456789ABCDEF",
}

// ComputeMachineID returns the ID that the member with key reports on the machine with serialNumber. It is never 0.
func ComputeMachineID(key PublicKey, serialNumber string) uint64 {
	digest := sha256.Sum256(append(key[:], TrimSerialNumber(serialNumber)...))
	return max(binary.BigEndian.Uint64(digest[:]), 1)
}

// TrimSerialNumber removes the padding with which a file presents a serial number.
func TrimSerialNumber(content string) string { return strings.Trim(content, "\x00 \t\r\n") }

// FormatMachineID returns the text of id in the API and the audit log.
func FormatMachineID(id uint64) string {
	if id == 0 {
		return "none"
	}
	return fmt.Sprintf("%016x", id)
}

// ParseMachineID parses what FormatMachineID returned for an ID other than 0.
func ParseMachineID(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || id == 0 {
		return 0, fmt.Errorf("machine ID %.100q must have 16 hexadecimal digits", text)
	}
	return id, nil
}

// ValidateSerialNumber fails if serialNumber is a value that many machines share, in any letter case or punctuation.
func ValidateSerialNumber(serialNumber string) error {
	normalized := normalizeSerialNumber(serialNumber)
	isPlaceholder := func(placeholder string) bool { return normalizeSerialNumber(placeholder) == normalized }
	switch {
	case len(normalized) < minSerialNumberLength:
		return fmt.Errorf("%.100q has fewer than %d letters and digits, so it identifies no machine", serialNumber, minSerialNumberLength)
	case isFiller(normalized) || slices.ContainsFunc(placeholderSerialNumbers, isPlaceholder):
		return fmt.Errorf("%.100q is a placeholder that many machines share", serialNumber)
	case isGeneratedMACAddress(serialNumber):
		return errors.New(TrimSerialNumber(serialNumber) + " is a generated MAC address, which the clones of an image can share")
	}
	return nil
}

func normalizeSerialNumber(serialNumber string) string {
	return strings.Map(func(character rune) rune {
		if 'a' <= character && character <= 'z' || '0' <= character && character <= '9' {
			return character
		}
		return -1
	}, strings.TrimPrefix(strings.ToLower(TrimSerialNumber(serialNumber)), "0x"))
}

// isFiller reports whether normalized repeats one character, or has only the zeros and Fs of unprogrammed memory.
func isFiller(normalized string) bool {
	return strings.Trim(normalized, normalized[:1]) == "" || strings.Trim(normalized, "0f") == ""
}

// isGeneratedMACAddress reports whether text is a MAC address with the locally administered or the multicast bit.
func isGeneratedMACAddress(text string) bool {
	octets := strings.Split(strings.ReplaceAll(TrimSerialNumber(text), "-", ":"), ":")
	first, err := strconv.ParseUint(octets[0], 16, 8)
	return err == nil && first&0b11 != 0 && len(octets) == 6 && !slices.ContainsFunc(octets, func(octet string) bool { return len(octet) != 2 })
}

// IsPlaceholderMachineID reports whether id is the hash of a placeholder in one of its usual spellings.
// A released node reports such an ID without checking it.
func IsPlaceholderMachineID(key PublicKey, id uint64) bool {
	spellings := slices.Clone(placeholderSerialNumbers)
	for _, pattern := range []string{
		"#", "########", "################", "################################", "##:##:##:##:##:##",
		"########-####-####-####-############",
	} {
		spellings = append(spellings, strings.ReplaceAll(pattern, "#", "0"), strings.ReplaceAll(pattern, "#", "F"))
	}
	return slices.ContainsFunc(spellings, func(spelling string) bool {
		return ComputeMachineID(key, spelling) == id || ComputeMachineID(key, strings.ToLower(spelling)) == id
	})
}
