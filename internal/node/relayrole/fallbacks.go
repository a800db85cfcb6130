package relayrole

import (
	"errors"
	"fmt"

	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/namedlog"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// fallbacksName names the log, and its only value, in which a relay keeps the last fallback gateways that it has received.
const fallbacksName = "fallbacks"

// openFallbacks returns the stored fallback gateways, or configured if there are none.
func openFallbacks(config store.Config, configured []wire.RelayAddress) (*namedlog.Log, []wire.RelayAddress, error) {
	config.Name = fallbacksName
	log, stored, err := namedlog.Open(config)
	if err != nil || len(stored) == 0 {
		return log, configured, err
	}
	fallbacks := configured
	if err := wire.Handle(stored[len(stored)-1], wire.ReadRelayList, func(list wire.RelayList) error {
		if len(list.Relays) > 0 {
			fallbacks = list.Relays
		}
		return nil
	}); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("stored fallback gateways: %w", err), log.Close())
	}
	return log, fallbacks, nil
}
