package offline

import (
	"fmt"
	"io"

	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/voterrecord"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/ledgerfiles"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// ReadStoredRosters returns the rosters in the live snapshots and logs of a data directory, which it does not change.
func ReadStoredRosters(files store.FS) (rosters []*roster.Roster, err error) {
	names, err := files.List()
	if err != nil {
		return nil, err
	}
	for _, site := range ledgerfiles.ListSites(names) {
		record, err := voterrecord.Read(voterrecord.SelectFiles(files, site), nil)
		if err != nil {
			return nil, fmt.Errorf("read the ledger of site %s: %w", site, err)
		} else if record.LogName == "" {
			continue
		}
		proposals, err := consensus.ReadStored(voterrecord.SelectLog(voterrecord.SelectFiles(files, site), record.LogName), func(snapshot io.Reader) error {
			found, err := readSnapshotRosters(snapshot)
			rosters = append(rosters, found...)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("read the ledger of site %s: %w", site, err)
		}
		for _, data := range proposals {
			if stored, err := protocol.DecodeCBOR[fsm.Command](data); err == nil && stored.Roster != nil {
				rosters = append(rosters, stored.Roster)
			}
		}
	}
	return rosters, nil
}

func readSnapshotRosters(snapshot io.Reader) (rosters []*roster.Roster, err error) {
	r := messages.NewRestorer(snapshot)
	var header fsm.SnapshotHeader
	r.ReadFrames(1, func(reader *codec.Reader) { header = fsm.ReadSnapshotHeader(reader) })
	r.ReadFrames(header.SiteCount, func(reader *codec.Reader) {
		rosters = append(rosters, roster.Read(reader))
		reader.Rest() // The site's feed.
	})
	return rosters, r.GetError()
}
