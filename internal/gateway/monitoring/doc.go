// Package monitoring writes the Prometheus metrics of a gateway's node and of its site's ledger.
//
// Invariants:
//
//   - Scrapes need no token, so all of them together query the ledger at most once in ledgerMetricsLifetime.
//   - A ledger that does not answer has no samples apart from kernwick_ledger_quorum, instead of its earlier ones.
//   - A label whose values devices choose has a bounded number of them.
//   - Each of the product's metrics has an entry in metricHelp.
package monitoring
