package voterrecord

import (
	"bytes"
	"slices"
	"strings"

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

// ListOwnLogs returns the name of the last live log that this release had in a replica's files, if any. If the charter
// file has been damaged, it returns each log of this release.
func ListOwnLogs(files store.FS) (logNames []string, err error) {
	names, err := files.List()
	if err != nil {
		return nil, err
	}
	record, err := Read(files, names)
	if content, readErr := store.ReadFile(files, charterFileName); readErr == nil {
		encoded := content[min(len(message.Digest{}), len(content)):]
		var later laterRecord
		if digest := message.ComputeDigest(encoded); bytes.HasPrefix(content, digest[:]) && protocol.UnmarshalCBOR(encoded, &later) == nil {
			record, err = later.Record.Released, nil
		}
	}
	switch {
	case err != nil || record.Latest.Number != 0 && record.LogName == "":
		return nil, err
	case record.Charter.History.Number != 0:
		return []string{record.LogName}, nil
	}
	for _, name := range names {
		// A later release ends each name with "v" and its rule version.
		if logName, _, isLogFile := strings.Cut(name, LogSeparator); isLogFile && !strings.Contains(logName, "v") &&
			(strings.HasPrefix(logName, "log") || strings.HasPrefix(logName, "import")) {
			logNames = append(logNames, logName)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(logNames))), nil
}
