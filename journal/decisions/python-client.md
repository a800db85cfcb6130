# The Python client

## Problem

Each integrator wrote failover and the validity rule of a clearance again. A mistake in the second unlocks a door on an old event.

## Options

| Option | Judgment |
|---|---|
| Generated from `openapi.json` | It has the types, and none of the rules that matter. |
| A binding to the Go client | One implementation of those rules, but a C library for each platform, and a Go runtime in the door's process. |
| `httpx` with `asyncio` | HTTP/2 and cancellation, but a dependency, and most door programs are synchronous. |
| `http.client` and threads | Chosen. Each copy of a call is a thread with its own connection. |

## What is simpler than in Go

- The changes of one sender or holder run one at a time, so at most one is unresolved, and `after` is never needed.
- A watch has one stream at a time. It moves after 500 ms of silence, which an event's validity of up to 1 s usually covers.
- It does not look for a faster gateway, and a publish has no ticket.

## An interface that is hard to misuse

A state has no stored `clear`. `is_clear` and `remaining_seconds` read the clock, so a program that stalls between a read and its use gets "not clear". They are properties, because a method that is tested without
being called is true. For the same reason `if state:` raises an error, and a single read names its field `was_clear`. A watch needs a `Closure`, so it cannot be clear for another door's.

## Checks

`faults_test.go` runs one table of scripted gateways against both clients. The README's examples run against a fleet whose first gateway is down.
These defects were planted in the Python client, and each failed a test: validity counted from the arrival, no check of the history, of the closure or of the answer's origin, and no cancellation.
