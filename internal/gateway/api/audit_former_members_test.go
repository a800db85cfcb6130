package api

import (
	"bufio"
	"io"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/eventapi"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

type singleVoterGateway struct{ Gateway }

func (singleVoterGateway) GetRosters() []*roster.Roster {
	return []*roster.Roster{{Site: "s00", Members: []roster.Member{{Name: "survivor"}}, Voters: []roster.Voter{{Site: "s00"}}}}
}

func TestExportWithoutAQuorumSearchesTheFormerIndexOfAMember(t *testing.T) {
	var searched memberset.Set
	x := newScriptedExchange(func(operation protocol.Operation) *protocol.Response {
		query, isAudit := operation.(*protocol.AuditQuery)
		if !isAudit {
			return &protocol.Response{Err: &protocol.Error{Code: protocol.Unavailable}}
		}
		searched = query.Query.Filter.Members["s01"]
		response := &protocol.Response{Audit: &audit.Page{}}
		if query.IncludeReplacements {
			response.Health = &protocol.Health{Replacements: []protocol.Replacement{{Site: "s01", Names: map[memberset.Index]string{7: "lost"}}}}
		}
		return response
	})
	x.gateway = singleVoterGateway{x.gateway}
	export := &auditExport{exchange: x, output: bufio.NewWriter(io.Discard)}
	if err := export.writeSite(x.gateway.GetRosters()[0], audit.Filter{MemberName: "lost", Members: map[string]memberset.Set{}}); err != nil {
		t.Fatal(err)
	}
	if name := eventapi.FindFormerName(export.replacements, &audit.Event{Site: "s01"}, 7); name != "lost" || !searched.Contains(7) {
		t.Errorf("index 7 has the name %q, and the export searched %v", name, searched)
	}
}

func TestLateRefusalOfALostMemberHasItsName(t *testing.T) {
	replacements := []protocol.Replacement{{Site: "s01", Names: map[memberset.Index]string{7: "lost"}, LastSequences: map[message.Sender]uint64{"s00/orders": 5}}}
	for sequence, expected := range map[uint64]string{5: "lost", 6: ""} {
		event := &audit.Event{
			Position: audit.Position{Epoch: 1, Number: 9}, Kind: audit.KindReceipt, Site: "s01", Message: audit.MessageID{Sender: "s00/orders", Sequence: sequence},
		}
		if name := eventapi.FindFormerName(replacements, event, 7); name != expected {
			t.Errorf("index 7 has the name %q in message %d, expected %q", name, sequence, expected)
		}
	}
}

func TestExportWaitsForTheEventsOfARemoval(t *testing.T) {
	healthCount, isReadEarly := 0, false
	x := newScriptedExchange(func(operation protocol.Operation) *protocol.Response {
		if _, isAudit := operation.(*protocol.AuditQuery); isAudit {
			isReadEarly = isReadEarly || healthCount < 2
			return &protocol.Response{Audit: &audit.Page{}}
		}
		healthCount++
		return &protocol.Response{Health: &protocol.Health{Leader: "survivor", AuditHead: audit.Position{Epoch: 1, Number: 1}, HasUnfinishedRemoval: healthCount == 1}}
	})
	x.gateway = singleVoterGateway{x.gateway}
	export := &auditExport{exchange: x, output: bufio.NewWriter(io.Discard)}
	if err := export.writeSite(x.gateway.GetRosters()[0], audit.Filter{}); err != nil || isReadEarly {
		t.Errorf("the error is %v, and isReadEarly is %t", err, isReadEarly)
	}
}
