// Package protocol has the requests and responses of a ledger, their validation, and their CBOR encoding. It has no state.
//
// A [Request] carries one [Operation], which is data: the replica submits it, and package fsm applies it if it is a mutation.
//
// Invariants:
//
//   - Logs and snapshots store these encodings, so no key or array layout ever changes. A field without a key in its tag is
//     stored under its Go name. ../testdata/cbor-schema.txt records all of them.
//   - [PrepareRequest] checks all that does not depend on the state, and the state machine relies on that.
//   - A request that fails with another code than NotLeader, Unavailable or Halted has changed nothing.
package protocol
