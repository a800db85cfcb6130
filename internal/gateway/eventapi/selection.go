package eventapi

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/message"
)

// kindGroups has the names that stand for several kinds.
var kindGroups = map[string][]audit.Kind{
	"zone": {audit.KindZoneClose, audit.KindZoneRelease, audit.KindZoneClear, audit.KindZoneClearEnd, audit.KindZones},
	"member": {
		audit.KindEnroll, audit.KindRemove, audit.KindLabels, audit.KindRegister, audit.KindConnection, audit.KindDuplicate, audit.KindBind,
		audit.KindImmobilize, audit.KindPark, audit.KindLease,
	},
	"all": audit.ListKinds(),
	// Gaps pass every filter.
	client.AuditGap: {audit.KindHistoryLost},
}

// receiptKinds has, by state, the receipts that a stream presents as kinds of their own.
var receiptKinds = map[string]string{audit.StateRefused: client.KindRefusal, audit.StateFailed: client.KindResult}

// frequentKinds are sent only on request.
var frequentKinds = []audit.Kind{audit.KindPublish, audit.KindClearance, audit.KindPosition, audit.KindPositionTTL, audit.KindResolve}

// GetDefaultFilter selects refusals, results, and every kind that is not frequent.
func GetDefaultFilter() audit.Filter {
	return audit.Filter{
		Kinds:         slices.DeleteFunc(audit.ListKinds(), func(kind audit.Kind) bool { return slices.Contains(frequentKinds, kind) }),
		ReceiptStates: []string{audit.StateRefused, audit.StateFailed},
	}
}

// ParseFilter parses kinds and groups that are separated by commas.
func ParseFilter(text string) (filter audit.Filter, err error) {
	hasAllReceipts := false
	for name := range strings.SplitSeq(text, ",") {
		kinds := kindGroups[name]
		switch {
		case name == client.KindRefusal:
			kinds, filter.ReceiptStates = []audit.Kind{audit.KindReceipt}, append(filter.ReceiptStates, audit.StateRefused)
		case name == client.KindResult:
			kinds, filter.ReceiptStates = []audit.Kind{audit.KindReceipt}, append(filter.ReceiptStates, audit.StateFailed)
		case kinds == nil:
			if kinds, err = audit.ParseKinds(name); err != nil {
				return filter, fmt.Errorf("%w, refusal, result, or one of the groups zone, member, all", err)
			}
		}
		hasAllReceipts = hasAllReceipts || name == client.AuditReceipt || name == "all"
		filter.Kinds = append(filter.Kinds, kinds...)
	}
	slices.Sort(filter.Kinds)
	slices.Sort(filter.ReceiptStates)
	if filter.Kinds, filter.ReceiptStates = slices.Compact(filter.Kinds), slices.Compact(filter.ReceiptStates); hasAllReceipts {
		filter.ReceiptStates = nil
	}
	return filter, nil
}

// Cursor is where a stream starts. The zero value precedes the oldest event of any site.
type Cursor struct {
	Site     string
	Position audit.Position
	// IsNow stands for the head of the log.
	IsNow bool
}

func formatPosition(position audit.Position) string {
	return strconv.FormatUint(uint64(position.Epoch), 36) + "~" + strconv.FormatUint(position.Number, 10)
}

func formatCursor(site string, position audit.Position) string {
	return site + "~" + formatPosition(position)
}

// ParseCursor parses the value of the parameter after.
func ParseCursor(text string) (Cursor, error) {
	if text == client.AfterNow {
		return Cursor{IsNow: true}, nil
	}
	if parts := strings.Split(text, "~"); len(parts) == 3 && parts[0] != "" {
		epoch, epochErr := strconv.ParseUint(parts[1], 36, 64)
		number, numberErr := strconv.ParseUint(parts[2], 10, 64)
		if epochErr == nil && numberErr == nil {
			return Cursor{Site: parts[0], Position: audit.Position{Epoch: message.Epoch(epoch), Number: number}}, nil
		}
	}
	return Cursor{}, fmt.Errorf("after %.200q must be now, or the cursor of an event, such as s00~1b2kq0c9x4f7m~42", text)
}
