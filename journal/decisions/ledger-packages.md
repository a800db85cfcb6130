# Splitting the ledger into packages

`internal/ledger` had 20,954 lines in one package, and a model review found nine files in ten in one reference cycle. The state already
consisted of [embedded parts](ledger-parts.md), but a higher part could write any field of a lower one, and `clearanceVersion++` was
written by hand in about 20 files.

## Method

A throwaway program on `go/types` assigned each declaration to a package: a type by its file or by name, a method by its receiver, and
a function or constant by its users. It listed the references that pointed upward and the assignments to another package's fields,
exported what another package names, and rewrote the importers. Tests went to the lowest package that has all they use.
The edits that removed the listed references were a commit of their own, before any file moved.

| Package | Lines after the split |
|---|---|
| `ledger` | about 5,550 |
| `fsm/messages` | about 5,750 |
| `protocol` | about 2,650 |
| `fsm`, `fsm/zones`, `fsm/core`, `fsm/members` | about 2,050, 1,850, 1,550 and 1,150 |
| `clock`, `admission`, `voterrecord`, `ledgertime` | about 1,000, 550, 170 and 60 |

## Decisions

| Problem | Options | Choice |
|---|---|---|
| Operations had `submit` and `apply` methods, so the data depended on everything | A table of handlers by `reflect.Type`; type switches | Two switches. Operations with equal handling share a case. The compiler no longer reports a missing case; such a request is refused as unsupported. |
| The clock's exchanges were methods of `Replica` | Pass the group and the state to each call; an interface | `clock.Host`, because a replica replaces both while its clock lives on |
| Admission read the state | An interface; the message store itself | The store, which cannot be replaced within one period of leadership |
| The types of time are needed by the protocol, the state and the clock | Put them in `clock`, as the review suggested; in `protocol`; apart | `ledgertime`, so that the state machine does not import the clock, which talks to the group |
| Parts | Named fields; embedding | Embedding stays. Named fields would show the owner at each call, but would have changed most lines by hand. |
| `Scalars` mixes the fields of several parts | One struct for each part; one struct | One struct in `core`, because a snapshot stores it as one map |

An exported field joins its struct's CBOR encoding. The fields that had to be exported from encoded structs got the tag `-`.

## Evidence that the behaviour is unchanged

- `kernwick lab sim --random --seed N --log debug` prints the same bytes for N from 1 to 40 before the work, after the removal of the
  cycles, and after the split.
- Between the commits as they were merged (cce71be2 and 028540bf; c6ae9105 and f4ec6f71 for the durations), so does `--log debug` for
  N to 30 and `--log packet` for N to 10.
- `cbor-schema.txt` was recorded once on the unsplit code with type names that ignore the package and the first letter's case.
  It differs from the earlier file only in that case and the resulting order, and the split did not change it.
- No speed was measured. Calls between packages are static, except those of `clock.Host`.

## Invariants

`State.ApplyCheckedCommand` checks each part's `invariants.go` after a command. It also evaluates every closed zone before and after, and
reports a changed result unless the command has called `InvalidateClearances`. It does not do that for the clearance of a message.
It reads no page, so it omits archived messages, and it examines the 32 newest recent ones. It omits the closures of messages above 256 senders, and the
members' positions above 512 members: without those bounds, two system tests took 4.6 and 3.6 times their CPU time.

The simulator enables it in fleets of up to 300 nodes. On a shared machine it took about 8% of the CPU samples of one test of random runs,
and 40 short runs took 87 s of user time instead of 61 s; their logs were identical. 240 further random runs violated no invariant.
It then found one omission, in seed 755: after a hold, the confirmation of a state from before a closure made a robot's stop guarantee count
again without an invalidation. The zone could become clear up to one heartbeat late, never early.
`lab/mutation` plants two defects that it must report, and switches it off for the defects that the black-box checker must find.

## What remains

- About 830 names had to be exported, about 70 of them only for tests in another package. Fields of the parts are exported for reading,
  and nothing but review keeps another package from writing them.
- Higher parts still write `Scalars` (the phase, the hold, message numbers, ticket indexes), and a restore in `messages` fills the sites.
- `ledger` and `fsm/messages` were close to 6,000 lines, and were [split again](package-limit.md).
- `core`, `members` and `zones` have no tests of their own: the fixture drives the whole state machine, in `fsm`.
- The durations were collected, [not reduced](package-limit.md#durations).
- `AddClockMargin` adds 2%, but a clock that is 1% slow against one that is 1% fast needs 2.02%: 12 ms are missing from a minute.

## Changed checks

- The schema test names a type of the ledger's packages `ledger.Name`, as described above.
- The test that classifies each stored field for the export compares names without regard to case, and its part on messages is in `fsm/messages`.
- A planted defect in `fsm` runs its test in all of the ledger's packages.
- An empty report of a crashed simulation in `lab/mutation` counts as a crash, as a missing one did. It used to fail the JSON parser.
- Three tests in `fsm` built states that no command can produce: a lock without its lease terms, and a holder without a start. They now set those fields too.
