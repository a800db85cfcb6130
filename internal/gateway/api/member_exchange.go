package api

import (
	"net/http"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/gateway/memberapi"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

func (x *exchange) getMemberReport() error {
	return memberapi.GetReport(memberExchange{artifactExchange{x}})
}
func (x *exchange) listPending() error {
	return memberapi.ListPending(memberExchange{artifactExchange{x}})
}

// memberExchange implements memberapi.Exchange.
type memberExchange struct{ artifactExchange }

func (x memberExchange) FetchMember() (*protocol.Member, error) { return x.fetchNamedMember() }

func (memberExchange) ConvertMember(member *protocol.Member) client.Member {
	return convert.Member(member)
}

func (memberExchange) ExplainPending(id message.ID, blockedBy *message.ID, member *protocol.Member) client.Peer {
	peer := convert.Peer(&protocol.Peer{Index: member.Index, State: protocol.PeerPending, BlockedBy: blockedBy}, []protocol.Member{*member})
	addStall(&peer, id, member)
	return peer
}

func (x memberExchange) ReadSender() (message.Sender, error) {
	sender := parseParameter(&x.query, "sender", "", message.ParseSender)
	if x.query.err != nil || sender == "" {
		return "", x.query.err
	}
	return sender, x.authorizeSender(sender, "sender", string(sender), http.StatusUnprocessableEntity)
}
