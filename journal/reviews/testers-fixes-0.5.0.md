# Model review of the testers' last fixes in 0.5.0

A model that wrote none of `c7fa0666`, `4d659e37`, `2219be1f`, `d6c637ab`, `a9c24797` and `8dc342c6` read them, and tested them on a shared, loaded machine. Each case ran once.

## Find

[A former cursor with its own notice applied a message that it only spanned](../bugs/former-cursor-with-its-own-notice.md). It is fixed for one program, and remains with a second.

## What held

| Change | Evidence |
|---|---|
| One clock proof for a `wait` | Read: every clear answer of a `wait` is that of a single read, which keeps its proof. The key of a shared watch has `SkipsClockProof`, so no stream shares a watch without a proof. |
| The same, on real processes | A position of 2 s ended while the door's gateway, the leader or all voters were stopped for 2.1 s, with 3 or 280 waiting doors. None of the 867 answers of those cases was clear after that end, nor of 867 with a leader of 0.4.0. A signal does not stop a clock, so these runs do not test the proof itself. |
| The threshold of 1.1 s after a silence | 56 simulated pauses of all voters' clocks gave the same answers with the former threshold: 0.75 to 1.5 s, four fleets, packets kept or lost. The 7 with a wrong clear answer also stopped 5 of 8 robots, which is K13. |
| The C leaf's poll | Only read. Each token dates its own answer, so a further poll extends no lease wrongly. |
| The read gate | 200 `safety` publishes with 6 KB of selectors, from 20 clients and across a killed leader, each arrived once. Bad selectors and an unknown message got their errors. |
| Scrapes | 20 at once took 1.2 s on a gateway without a quorum. |
| `AcceptLinks` and `TuneGatewayRuntime` | Read: the commands, the lab's hosts, `relay.WithRole` and `relaydaemon.Start` all call `AddRoles`, and every relay and gateway, also a simulated one, opens through `openRelayRole`. A leaf sends no patch. A gateway of `kernwick node` had its memory limit. |

## Changed checks

| Check | Verdict |
|---|---|
| `TestTransferredNodeTakesAnUnnamedCursorOfItsOwnEntries`, `TestSenderThatTheCursorOmitsGetsANoticeAfterATransfer` | As strict. Both keep their faults and compare the exact claims. Only message 7 targets the device, so `applied 7-7` confirms the same as `1-7`. |
| `TestCloseDoesNotWaitForPublishesWithDistinctLongSelectors`, `TestConcurrentMemberListsShareABoundOnMemory` | Stricter, by a second priority and by two short lists |

The reviewing model changed two checks itself, which no other has reviewed. Both asserted the rule that caused the find.
In `TestUnnamedCursorOfThePresentMembershipKeepsItsUncommittedRange`, the three cases with a restart and no commit now require the notice, and are expected failures of unnamed-range.
`TestRangeThatIsJoinedWithAFormerOneAppliesNothingInTheNotice` subscribes again without a restart.
