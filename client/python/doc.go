// Package python has only tests. They run the Python client in this directory against a fleet, and both clients against the same faults.
package python
