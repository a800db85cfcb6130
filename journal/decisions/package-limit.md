# A limit of 6,000 lines for a package

After [the ledger's split](ledger-packages.md), features took four packages past 6,000 lines again, and nothing reported it.
`TestNoPackageExceedsTheLineLimit` now does. It counts comments and blank lines, and no tests.

## Splits

A throwaway program on `go/types` listed the references across a proposed set of files. The sets chosen name nothing of the rest.

| Package | Before | After | Moved to |
|---|---|---|---|
| `internal/gateway/api` | 6,829 | about 5,700 | `httpserver`, `monitoring`, `clearancewatch`, `convert` |
| `internal/ledger/fsm/messages` | 6,427 | about 5,800 | `fsm/receipts`, `fsm/resolution` |
| `internal/ledger` | 6,316 | about 5,800 | `messagewatch`, `offline` |
| `cmd/kernwick` | 6,057 | about 5,700 | `auditreport`, `textformat` |

| Rejected | Why |
|---|---|
| The export and import of messages | They use over 100 names of the store, many of them private fields |
| The queries on messages | They read the archive's internals, and the store calls three of their functions |
| `stream`, with the receipts | It would have to be generic over the entry, on the path of every fact |
| The issuer's options, from the command | They need the connection's private fields |

`kernwick lab sim --random --seed N --log debug` printed the same bytes for N from 1 to 24 before and after the splits of the ledger, and
the main collection of durations. The simulator does not run the API or the command, whose evidence is their tests. No speed was measured.

## Durations

The aim was fewer than 200 constants, from the 484 that a model review counted in `a102d81a`. **It is missed.**

| Count, without tests | `a102d81a` | Now |
|---|---|---|
| Lines that assign a name a value with a unit of package `time`, which approximates that review | 487 | 572 |
| Constants of type `time.Duration` | 534 | 657 |
| Of those, derived from another | 67 | 110 |

Only three stated a quantity twice: the API's timeout for a ledger, the wait for witnesses (which follows the repetition of claims), and
`lostSafetyDelay` (two packet lifetimes). They are derived now. The rest that are equal, such as the many intervals of 1 s, are independent:
one name for them would couple mechanisms that are tuned apart. Reaching 200 would need changes of values, and new measurements.

527 of the 657 are in a `durations.go`. A package whose durations were already in one file keeps them there. Those of `client`, `internal/relay`,
`internal/device/inbox` and `tools/fault-check` are still spread over their files; in `client`, the grouping comments would show in the public reference.
A first attempt moved whole `const` blocks with their comments, and so took the description of the cold start away from its code.
Tests of the order of durations exist for the replica, the clock, permits, links, the relay and the gateway's watches.

## Repetition and dead code

Of 600 pairs of equal or equally shaped runs of six lines, 111 remained without import, `const` and struct blocks. Nearly all were
tables, `switch` cases, command definitions, or the set-up of tests. The converter repeats the export on purpose, since it is compiled with
the code of 0.3.0. Three helpers of tests were merged, and three copies of the function that builds a parameter's problem.

`deadcode -test` reports only the client's examples. A search for names and fields that nothing reads found four methods and four fields.

One rule still served an earlier release's voters, and was [removed](voter-redundancy.md#a-voter-that-reports-nothing). The other mentions of
releases concern stored data, the conversion of a ledger, or released robots. No code branches on a peer's software version.
