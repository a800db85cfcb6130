// Package systemtest holds scripted tests of whole fleets. Each runs the
// production engine in the simulator, injects one kind of fault, and asserts
// what clients and applications see. docs/promises.md maps them to the promises.
package systemtest
