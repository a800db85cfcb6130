package relayrole

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/namedlog"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// fallbacksName names the log, and its only value, in which a relay keeps the last fallback gateways that it has received.
const fallbacksName = "fallbacks"

// encodeFallbacks includes configured, so that a later edit of the configuration takes precedence over received.
func encodeFallbacks(configured []wire.RelayAddress, received wire.RelayList) []byte {
	return received.Append(wire.RelayList{Relays: configured}.Append(nil))
}

func decodeFallbacks(configured []wire.RelayAddress, data []byte) (fallbacks []wire.RelayAddress, err error) {
	if received, isUnedited := bytes.CutPrefix(data, wire.RelayList{Relays: configured}.Append(nil)); isUnedited {
		err = wire.Handle(received, wire.ReadRelayList, func(list wire.RelayList) error {
			fallbacks = list.Relays
			return nil
		})
	}
	if len(fallbacks) == 0 {
		return configured, err
	}
	return fallbacks, err
}

// openFallbacks returns the stored fallback gateways, or configured if none apply.
func openFallbacks(config store.Config, configured []wire.RelayAddress) (*namedlog.Log, []wire.RelayAddress, error) {
	config.Name = fallbacksName
	log, stored, err := namedlog.Open(config)
	if err != nil || len(stored) == 0 {
		return log, configured, err
	}
	fallbacks, err := decodeFallbacks(configured, stored[len(stored)-1])
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("stored fallback gateways: %w", err), log.Close())
	}
	return log, fallbacks, nil
}
