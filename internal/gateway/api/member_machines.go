package api

import (
	"net/http"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

func (x *exchange) confirmOriginal() error {
	original, err := readJSON[client.Original](x)
	if err != nil {
		return err
	}
	operation := &protocol.ConfirmOriginal{Name: x.getMemberName(), Incarnation: receipt.Incarnation(original.Incarnation)}
	return x.changeMember(&protocol.Request{Operation: operation})
}

func (x *exchange) bindMember() error {
	binding, err := readJSON[client.Binding](x)
	if err != nil {
		return err
	}
	return x.changeMember(&protocol.Request{Operation: &protocol.BindMachine{Name: x.getMemberName(), Machine: binding.Machine}})
}

func (x *exchange) unbindMember() error {
	return x.changeMember(&protocol.Request{Operation: &protocol.BindMachine{Name: x.getMemberName(), IsRemoval: true}})
}

func (x *exchange) bindSite() error {
	site, err := x.getSiteRoster()
	if err != nil {
		return err
	}
	if _, err := x.callLedger(site.Site, &protocol.Request{Operation: &protocol.BindSite{}}, ledgerTimeout); err != nil {
		return err
	}
	members, err := x.fetchMembers(site.Site, protocol.MembersQuery{}, ledgerTimeout)
	if err != nil {
		return err
	}
	list := client.MemberList{Members: []client.Member{}}
	for i := range members {
		list.Members = append(list.Members, convert.Member(&members[i]))
	}
	return writeJSON(x, http.StatusOK, list)
}

// parseSerialNumber returns the machine ID of an enrollment, or 0 if serialNumber is empty.
func parseSerialNumber(key identity.PublicKey, serialNumber string) (uint64, error) {
	if serialNumber == "" {
		return 0, nil
	}
	if err := identity.ValidateSerialNumber(serialNumber); err != nil {
		return 0, wrapProblem(http.StatusUnprocessableEntity, protocol.MachineParameter, serialNumber, err)
	}
	return identity.ComputeMachineID(key, serialNumber), nil
}
