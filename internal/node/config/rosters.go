package config

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// A rosters file is rostersMagic, the SHA-256 of the rest, and each roster.
const rostersMagic = "kernwick rosters v1\n"

// WriteRosters writes a rosters file.
func WriteRosters(path string, rosters []*roster.Roster) error {
	return os.WriteFile(path, EncodeRosters(rosters), 0o644)
}

// EncodeRosters returns the content of a rosters file.
func EncodeRosters(rosters []*roster.Roster) []byte {
	var body []byte
	for _, site := range rosters {
		body = site.Append(body)
	}
	digest := sha256.Sum256(body)
	return bytes.Join([][]byte{[]byte(rostersMagic), digest[:], body}, nil)
}

// ReadRosters reads a rosters file.
func ReadRosters(path string) ([]*roster.Roster, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	rosters, err := DecodeRosters(data)
	if err != nil {
		return nil, fmt.Errorf("rosters %s: %w", path, err)
	}
	return rosters, nil
}

// DecodeRosters parses the content of a rosters file.
func DecodeRosters(data []byte) ([]*roster.Roster, error) {
	data, hasMagic := bytes.CutPrefix(data, []byte(rostersMagic))
	if !hasMagic || len(data) < sha256.Size {
		return nil, errors.New("not a rosters file")
	}
	if sha256.Sum256(data[sha256.Size:]) != [sha256.Size]byte(data) {
		return nil, errors.New("checksum mismatch: copy the file again, in binary mode")
	}
	var rosters []*roster.Roster
	reader := codec.NewReader(data[sha256.Size:])
	for reader.Len() > 0 {
		rosters = append(rosters, roster.Read(&reader))
	}
	return rosters, reader.Err()
}
