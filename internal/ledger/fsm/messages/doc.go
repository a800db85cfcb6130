// Package messages has every message that a ledger has accepted and not purged: its targets, its receipts, and its records
// in the feeds of the target sites. It knows no position and no closure of a holder.
//
// A message is retained, then expired, then purged. Independently it is recent (an [Entry] in memory) or archived (in a page on
// disk); archiving changes no answer. It has one delivery for each target site, whose targets are frozen once.
//
// Invariants:
//
//   - Numbers ascend in order of acceptance, and each sender's sequences have no hole. No ID names two contents.
//   - A feed has each sender's messages in order, so an unresolved site keeps the later ones in a backlog.
//   - A target leaves the pending state at most once, and a refused target never counts as delivered.
//   - A fact changes only messages that exist. Nothing of it is kept, so it cannot confirm a later one.
//   - Receipts and resolutions are immutable, and progress is copied on write, so a snapshot copies only pointers.
//   - The [Observer] holds one reference to the payload of each retained message.
package messages
