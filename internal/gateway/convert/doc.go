// Package convert turns a ledger's answers, and errors, into the JSON types of package client. It is named for its calls, such as convert.Status.
//
// Invariants:
//
//   - Each function is pure, and modifies no argument, since a ledger on this gateway may retain its answer.
//   - None decides anything: "clear" and each outcome are the ledger's.
//   - Times are in UTC.
package convert
