// Package offline reads and writes the files of a ledger without a replica: it finds the rosters in a data directory, and turns an
// export into a log. Its functions block.
//
// Invariants:
//
//   - Reading changes no file.
//   - An import writes only below its own log's name, and that log has no effect until a charter names it.
//   - An import writes its snapshot last, after the pages and audit events that belong to it are durable.
package offline
