package systemtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestFeedToACutOffSiteStaysWithinThatSitesMemory(t *testing.T) {
	t.Parallel()
	// That is the memory of an old message with pages of 4. With the default of 256 it is about 3 bytes.
	const maxMessageCount, messageBytes = 200, 77
	configure := func(config *engine.Config, _ *fleet.Authority) {
		if config.Credentials.Certificate.Site == "s00" {
			config.Limits.MaxMessageMemoryBytes = maxMessageCount * messageBytes
		}
	}
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}, configure: configure})
	template := protocol.Publish{Sender: "s01/orders", Priority: message.Normal}
	f.publishMessage(template)
	heal := f.Apply(scenario.Fault{Action: scenario.ActionPartitionSite}, robot1)
	f.Run(5 * time.Second)
	var ids []message.ID
	for range 2 * maxMessageCount {
		if status := f.callLedger("s01", protocol.Request{Operation: f.buildPublish(template)}).Status; status != nil {
			ids = append(ids, status.ID)
		}
	}
	heal()
	// A relay holds each message that it has delivered until its retention ends.
	f.waitUntilComplete(longOutage, ids...)
	var symptom error
	if len(ids) > maxMessageCount {
		symptom = fmt.Errorf("the relays of s00 hold %d messages, and max_message_memory allows %d", len(ids), maxMessageCount)
	}
	knownbug.ExpectFailure(t, "K23", symptom)
}
