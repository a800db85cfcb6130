# A leaf kept the source address of an interface that was down

**Found by** a model tester who tried public bug reports of comparable systems (REPORTS-2). The first release did not have it.

**Symptom.** A robot whose route moved to its second interface stayed `unreachable` until its node restarted.

**Cause.** A wildcard socket sent to each peer from the address that the peer last sent to. That is needed for answers, but it also applied to the node's own dials.

**Fix.** Handshakes and packets of a link that the node dialed have `IsFromDialer`, and the route selects their source. That covers a gateway's dials too.
Clearing the address only at a dial was not built: the link would first have to time out. No cost.

**Tests.** `TestDialerSendsFromTheAddressOfItsRoute` and `TestOnlyTheDialerLetsTheRouteSelectItsSource`. In the tester's case, the robot confirmed after 0.47 s.
