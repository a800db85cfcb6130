package audit

import (
	"log/slog"

	"github.com/kernwick/kernwick/internal/storage/store"
)

// VisitEncodedEvents passes the encoding of each event of files, unless skipsStored, and then of each of derived.
// The positions ascend. derived has the events of the log's tail, of which the files may have a prefix.
func VisitEncodedEvents(files store.FS, logger *slog.Logger, skipsStored bool, derived []Event, visit func([]byte)) error {
	stored := archive{config: &Config{FS: files, Logger: logger}}
	if err := stored.loadFiles(files); err != nil {
		return err
	}
	var last Position
	visitEvents := func(events []Event) {
		for i := range events {
			if events[i].Position.After(last) {
				last = events[i].Position
				visit(appendCBOR(nil, &events[i]))
			}
		}
	}
	for !skipsStored {
		page := stored.readPage(Query{After: last})
		events, err := decodeEvents(page.Events)
		if err != nil {
			return err
		}
		if len(events) == 0 {
			break
		}
		visitEvents(events)
	}
	visitEvents(derived)
	return nil
}
