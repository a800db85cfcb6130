package relayrole

import (
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// provenStarts has the last ledger.StartVerdicts of one site. It covers every member, so a device that changes its relay does not wait.
type provenStarts struct {
	incarnations []receipt.Incarnation
	digest       uint64
	// hasAnswer means that a leader has answered. trustsAll means that it gives no verdicts, or that none has answered in time.
	hasAnswer, trustsAll bool
	periodCount          int
}

// countPeriod ends the wait for the first answer after one report interval, so that running devices can confirm to other sites while their ledger is down.
func (p *provenStarts) countPeriod() {
	if !p.hasAnswer {
		p.periodCount++
		p.trustsAll = p.periodCount > 1
	}
}

func (p *provenStarts) recordRegistration(member memberset.Index, incarnation receipt.Incarnation, verdicts *ledger.StartVerdicts) {
	p.hasAnswer, p.trustsAll = true, verdicts == nil
	if verdicts != nil && verdicts.IsProven {
		p.incarnations = append(p.incarnations, make([]receipt.Incarnation, max(int(member)+1-len(p.incarnations), 0))...)
		p.incarnations[member] = incarnation
	}
}

func (p *provenStarts) recordReport(verdicts *ledger.StartVerdicts) {
	p.hasAnswer, p.trustsAll = true, verdicts == nil
	if verdicts != nil && verdicts.Digest != p.digest {
		p.incarnations, p.digest = verdicts.Incarnations, verdicts.Digest
	}
}

// IsStartProven implements replication.Registrar.
func (p *provenStarts) IsStartProven(member memberset.Index, incarnation receipt.Incarnation) bool {
	return p.trustsAll || int(member) < len(p.incarnations) && p.incarnations[member] == incarnation
}

// GetProvenIncarnation implements replication.Registrar. It ignores trustsAll.
func (p *provenStarts) GetProvenIncarnation(member memberset.Index) receipt.Incarnation {
	if int(member) < len(p.incarnations) {
		return p.incarnations[member]
	}
	return 0
}
