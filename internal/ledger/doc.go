// Package ledger runs one voter's replica of one site's ledger. A [Replica] applies the entries of its consensus group to the
// state machine, and serves requests while it leads. It does no I/O of its own: time, files and messages come from its Host.
//
// Each package imports only those below it:
//
//	ledger                     the replica: proposals, reads, watches, voters, recovery
//	admission, clock           soft state of a leader; ledger time
//	messagewatch               the leader's watches of messages and senders
//	offline                    stored rosters and imports, without a replica
//	fsm                        commands, snapshots, exports, and changes that span several parts
//	fsm/zones                  closures, clearance and holds
//	fsm/messages, members      messages and receipts; starts and positions
//	fsm/receipts, resolution   the targets' states; the sites that have not frozen their targets
//	fsm/core                   rosters, epochs, the phase, and audit positions
//	protocol, ledgertime       requests and responses; the types of time
//
// Invariants:
//
//   - The replica changes replicated state only by applying a committed entry or a snapshot.
//   - What belongs to one period of leadership is in leadership. stepDown discards it, and ends each of its calls with NotLeader.
//   - An answer from the state follows a linearizable read, or the commit of a proposal, that began after the request.
//   - Every clearance comes from evaluateClearance. A caller is told "clear" only after the audit log's record of it is committed.
//   - Soft state, such as presence, can delay or deny a clearance. It never confirms a message.
package ledger
