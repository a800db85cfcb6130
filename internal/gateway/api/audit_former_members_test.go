package api

import (
	"bufio"
	"io"
	"testing"

	"github.com/kernwick/kernwick/internal/gateway/eventapi"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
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
