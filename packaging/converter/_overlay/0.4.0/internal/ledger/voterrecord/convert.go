package voterrecord

import (
	"bytes"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// laterRecord is the charter file of a later release, which keeps the last Record of this one.
type laterRecord struct {
	_           struct{} `cbor:",toarray"`
	RuleVersion uint8
	Record      struct {
		Released Record `cbor:"8,keyasint"`
	}
}

// FindOwnLog returns the name of the last live log that this release had in a replica's files, or "".
func FindOwnLog(files store.FS) (logName string, err error) {
	if content, err := store.ReadFile(files, charterFileName); err == nil {
		encoded := content[min(len(message.Digest{}), len(content)):]
		var later laterRecord
		if digest := message.ComputeDigest(encoded); bytes.HasPrefix(content, digest[:]) && protocol.UnmarshalCBOR(encoded, &later) == nil {
			return later.Record.Released.LogName, nil
		}
	}
	names, err := files.List()
	if err != nil {
		return "", err
	}
	record, err := Read(files, names)
	return record.LogName, err
}
