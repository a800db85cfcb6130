package resolution

import (
	"math"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// AppendTo omits the Publish records, which the messages hold, if pager is nil.
// AppendTo appends the encoding that snapshots and pages store. It names each site by its slot.
func (r *State) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, r.Selectors.To), r.Selectors.Require)
	buffer = codec.AppendUint(codec.AppendUint(buffer, r.Threshold.Count), r.Threshold.PartsPerMillion)
	buffer = codec.AppendBytes(codec.AppendBool(buffer, r.AllowEmptyRequire), r.EndCause)
	buffer = codec.AppendUint(codec.AppendBool(buffer, r.IsVerification), r.SiteCount)
	if r.Excess == (Excess{}) {
		buffer = codec.AppendBool(buffer, r.MayHaveExcess)
	} else {
		buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, countedExcessState), r.Excess.TargetCount), r.Excess.RequiredCount)
	}
	for _, u := range r.Unresolved {
		siteState := 0
		if u.IsOutdated {
			siteState = outdatedSiteState
		}
		if u.CanRequire {
			siteState |= 1
		}
		if buffer = codec.AppendUint(buffer, u.Slot); u.Transfer.IsZero() {
			buffer = codec.AppendUint(buffer, siteState)
		} else {
			buffer = u.Transfer.AppendTo(codec.AppendUint(buffer, siteState|transferCheckFlag))
		}
		if u.IsOutdated && u.CanRequire {
			buffer = codec.AppendBool(u.Confirmed.Append(buffer), u.HasEveryTarget)
		}
	}
	return buffer
}

// Read decodes the output of State.AppendTo, which must end where reader does.
func Read(reader *codec.Reader, slotCount int, getSite func(slot int) *core.Site) *State {
	parsed := &State{
		Selectors:         protocol.Resolve{To: reader.Text(roster.MaxSelectorLength), Require: reader.Text(roster.MaxSelectorLength)},
		Threshold:         protocol.Threshold{Count: uint32(reader.Uint()), PartsPerMillion: uint32(reader.Uint())},
		AllowEmptyRequire: reader.Bool(), EndCause: protocol.FailureCause(reader.Text(protocol.MaxErrorLength)),
		IsVerification: reader.Bool(), SiteCount: int(reader.Bounded(protocol.MaxSiteCount)),
	}
	excessState := reader.Bounded(countedExcessState)
	if parsed.MayHaveExcess = excessState != 0; excessState == countedExcessState {
		parsed.Excess = Excess{TargetCount: int(reader.Bounded(math.MaxInt32)), RequiredCount: int(reader.Bounded(math.MaxInt32))}
	}
	for reader.Len() > 0 && reader.Err() == nil {
		slot := int(reader.Bounded(uint64(slotCount - 1)))
		siteState := reader.Bounded(1 | outdatedSiteState | transferCheckFlag)
		u := Site{Site: getSite(slot), Slot: slot, CanRequire: siteState&1 != 0, IsOutdated: siteState&outdatedSiteState != 0}
		if siteState&transferCheckFlag != 0 {
			u.Transfer = readTransferCheck(reader)
		}
		if u.IsOutdated && u.CanRequire {
			u.Confirmed, u.HasEveryTarget = memberset.Read(reader), reader.Bool()
		}
		parsed.Unresolved = append(parsed.Unresolved, u)
	}
	return parsed
}

func readTransferCheck(reader *codec.Reader) protocol.TransferCheck {
	return protocol.TransferCheck{Named: memberset.Read(reader), MayBeRequired: memberset.Read(reader), IsAwaitedForTransfer: reader.Bool(), IsRequiredForTransfer: reader.Bool()}
}

// countedExcessState replaces the value true of MayHaveExcess if an Excess follows.
const countedExcessState = 2

// outdatedSiteState encodes IsOutdated in a snapshot, in the byte whose lowest bit is CanRequire.
const outdatedSiteState = 2

// transferCheckFlag is set in that byte if a TransferCheck follows.
const transferCheckFlag = 4
