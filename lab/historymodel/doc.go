// Package historymodel has, as tests, a model of the protocol by which a site's ledger starts, changes its voters,
// is recovered and resumes. A breadth-first search visits every state of 4 gateways, a robot, a zone and a position feed.
//
// A run is the time between two cold starts, and commits to any majority of the voters that it has admitted. Every
// step is optional, so every partition is covered. A wait is a step that ends the leases which it outlasts.
// Raft and the installation of a charter are atomic steps, and liveness is not modelled.
//
// The larger configurations take minutes:
//
//	go test ./lab/historymodel -args -exhaustive
package historymodel
