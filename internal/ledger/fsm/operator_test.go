package fsm

import (
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// The tests' operator does what a gateway's router does for BeginHistory.

// recoverHistory applies the charter of a recovery that has excluded every voter but the gateway with survivorIndex.
func (f *fixture) recoverHistory(survivorIndex int) {
	own := f.Own.GetRoster()
	f.ApplyResumption()
	f.ApplyCharter(charter.Charter{
		History: history.Identity{Number: max(f.GetHistory().Number, charter.FirstNumber) + 1, ID: 1}, Kind: charter.Recover, Roster: own,
		Voters: []charter.Voter{{Name: own.Members[survivorIndex].Name, Member: roster.Voter{Site: own.Site, Index: memberset.Index(survivorIndex)}}},
	}, history.Position{})
}

// restartLedger applies the entry of a recovery or of a cold start. An epoch must follow.
func (f *fixture) restartLedger(isRecovery bool) {
	if isRecovery {
		f.recoverHistory(0)
	} else {
		f.ApplyResumption()
	}
}
