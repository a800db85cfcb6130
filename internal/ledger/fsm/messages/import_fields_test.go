package messages

import (
	"reflect"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/resolution"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestEveryStoredFieldOfAMessageIsClassifiedForTheExport(t *testing.T) {
	ledgertest.ExpectClassifiedFields(t, map[reflect.Type]ledgertest.FieldClasses{
		reflect.TypeFor[View]():           {Exported: "sites entries senders", Derived: "expired archive feedPager generation"},
		reflect.TypeFor[siteView]():       {Exported: "roster feed", Derived: "site"},
		reflect.TypeFor[Sender]():         {Exported: "name lastSequence subjects", Derived: "entries spans closures streams", Ended: "purgedNumber"},
		reflect.TypeFor[Closure]():        {Derived: "entry appliedAt lastMark", Ended: "confirmed"},
		reflect.TypeFor[Entry]():          {Exported: "header record acceptance terms progress"},
		reflect.TypeFor[message.Header](): {Exported: "ID Priority MinFormat Size Digest ContentType Subject Attributes"},
		reflect.TypeFor[acceptance]():     {Exported: "number key fingerprint acceptedAt clearableUntil"},
		reflect.TypeFor[terms]():          {Exported: "retention thresholdCount firstSite firstRosterVersion", Derived: "requiredCount"},
		reflect.TypeFor[progress](): {
			Exported: "expiresAt completedAt receipts expiry otherSites", Derived: "generation unsharedUnits isSuperseded location",
		},
		reflect.TypeFor[expiry]():           {Exported: "record at"},
		reflect.TypeFor[otherSites]():       {Exported: "deliveries resolution", Derived: "required"},
		reflect.TypeFor[delivery]():         {Exported: "site record receipts rosterVersion expirePosition"},
		reflect.TypeFor[receipts.State]():   {Exported: "awaited refusals"},
		reflect.TypeFor[protocol.Refusal](): {Exported: "Reason Detail Members"},
		reflect.TypeFor[resolution.State](): {
			Exported: "selectors threshold allowEmptyRequire unresolved endCause isVerification siteCount mayHaveExcess excess",
		},
		reflect.TypeFor[resolution.Site]():        {Exported: "slot canRequire isOutdated confirmed hasEveryTarget transfer", Derived: "site"},
		reflect.TypeFor[protocol.TransferCheck](): {Exported: "named mayBeRequired isAwaitedForTransfer isRequiredForTransfer"},
		reflect.TypeFor[feed.Base]():              {Exported: "PurgedThrough Tombstones earlierEnds", Derived: "Epoch", Ended: "Leases"},
		reflect.TypeFor[feed.Audience]():          {Exported: "Targets Required"},
	})
}
