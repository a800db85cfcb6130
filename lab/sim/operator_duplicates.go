package sim

import "github.com/kernwick/kernwick/internal/ledger/protocol"

// watchClonedNode is an operator who knows that original had a clone. Whenever the site lists it as a duplicate
// and every clone is off, the operator runs `kernwick members confirm`. A paused original can show itself much later.
func (o *siteOperator) watchClonedNode(original *node) {
	watchAgain := func(*protocol.Response) {
		o.sim.scheduleAfter(inspectionInterval, func() { o.watchClonedNode(original) })
	}
	o.callGateway(&protocol.MembersQuery{Selector: "name=" + original.Name}, func(listed *protocol.Response) {
		if listed == nil || listed.Err != nil || len(listed.Members.Members) == 0 || !listed.Members.Members[0].Duplicate || len(original.clones) > 0 {
			watchAgain(nil)
			return
		}
		o.sim.logger.Info("the operator confirms a duplicate", "name", original.Name)
		o.sendRequest(&protocol.Request{Operation: &protocol.ConfirmOriginal{Name: original.Name}, Ticket: listed.Ticket}, watchAgain)
	})
}
