package engine

import (
	"bytes"
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// A leaf stores the RelayList that it has learned, followed by the one that its configuration had then. The learned list
// applies until the configuration changes. Merging the two would admit a removed relay again.

func isFallback(relay wire.RelayAddress) bool { return relay.Weight == 0 }

// keepFallbacks returns next, with the fallbacks of known if it has none. Those may be the only evidence of another site.
func keepFallbacks(next, known wire.RelayList) wire.RelayList {
	if !slices.ContainsFunc(next.Relays, isFallback) {
		next.Relays = slices.Clip(next.Relays)
		for _, relay := range known.Relays {
			if isFallback(relay) {
				next.Relays = append(next.Relays, relay)
			}
		}
	}
	return next
}

func (l *leafRole) encodeConfiguredRelays() []byte {
	return wire.RelayList{Relays: l.engine.config.Relays}.Append(nil)
}

func (l *leafRole) storeRelayList() {
	l.files.Put("relays", append(l.relays.Append(nil), l.encodeConfiguredRelays()...))
}

// adoptRelayList uses list if it is newer.
func (l *leafRole) adoptRelayList(list wire.RelayList) error {
	if list.Version > l.relays.Version {
		l.relays = keepFallbacks(list, l.relays)
		l.selector.SetRelays(l.relays.Relays)
		l.storeRelayList()
	}
	return nil
}

// restoreRelayList requires that l.relays is the configured list.
func (l *leafRole) restoreRelayList(data []byte) error {
	reader := codec.NewReader(data)
	if wire.Type(reader.Byte()) != wire.TypeRelayList {
		return wire.RejectType(data)
	}
	learned := wire.ReadRelayList(&reader)
	switch configured := reader.Rest(); {
	case reader.Err() != nil:
		return reader.Err()
	case len(configured) == 0: // Releases up to 0.3.0 stored only the learned list, so edits count from this start.
		l.relays = keepFallbacks(learned, l.relays)
		l.storeRelayList()
	case bytes.Equal(configured, l.encodeConfiguredRelays()):
		l.relays = learned
	default:
		l.engine.config.Logger.Info("relays has changed in the configuration, and replaces the stored relay list")
		l.relays = keepFallbacks(l.relays, learned)
	}
	return nil
}
