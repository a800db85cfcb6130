// Package doormodel has, as tests, a model of the rules by which a zone is clear without a robot's receipt: the stop
// guarantee, suspension, parking and lookahead. A breadth-first search visits every state of one zone, one robot that
// drives toward it, a position feed, any number of relays, and a ledger whose leader can change at any time.
//
// The property is physical: from a clear answer until the release, no robot without the closure moves in or into the zone.
// Time advances in ticks, and any number of other steps fits between two ticks. Every step is optional, so every delay
// and partition is covered. Reads are linearizable and clocks are exact. Package keylock models the detection of two
// machines with one key, and package historymodel two histories. Liveness is not modelled.
//
// A second model, in the permit files, leaves out the feed, the positions and the changes of leader. It adds changes of
// the settings, immobilizations, removals, a second machine, refusals and the status of a bridge.
//
// The larger configurations take minutes:
//
//	go test ./lab/doormodel -args -exhaustive
package doormodel
