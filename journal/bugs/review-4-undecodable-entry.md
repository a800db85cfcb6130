# After one undecodable entry, the leader answered no change

A model review added a site whose member listed 4,097 zones. Validation accepted what the decoder rejects. `Apply` skipped the entry
without finishing its proposal, which then stayed at the head of the queue and blocked all later ones.

`Apply` now fails the proposal of such an entry, and `Member.Validate` checks `InitialZones`. The leader's in-flight flags for ticks, archivals
and freezes hung for the same reason. They got no timeout: each proposal now ends with its entry or with the leadership.

Test: `TestUndecodableEntryFailsOnlyItsOwnProposal`.
