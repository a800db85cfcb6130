// Package auditreport turns audit events into what an investigator reads: CSV rows, and the explanation of a clearance.
// Its functions depend only on the events, which the caller fetches in the order of the log.
//
// Invariants:
//
//   - Whether a receipt precedes a decision follows from their order, never from their times.
//   - An explanation lists each gap that can concern its subject.
//   - Text from a device or a user stays text: it can neither control a terminal nor become a spreadsheet's formula.
package auditreport
