# A transfer gave a robot declarations that it lacked

A model tester of the operator's procedures moved a robot to a site that declares `zone_state` and a stop guarantee for its class. Its zone was clear although no application read the state.

**Cause.** The transfer compared only `robot_classes`.

**Fix.** It refuses a destination that declares more for the class than the origin.

**Cost.** Such a robot must be removed and enrolled instead.

**Tests.** `TestTransferChangesNothingIfTheDestinationIsUnsuitable`.
