# Model review of the clock rules and of released relays

A model that wrote none of `a7c58d75`, `9db5b4b3` and `05cd32dc` tested them on real processes, on a shared machine. Each case ran once, unless it has a count.

## Finds

- [One scanner's suspend ended every position](../bugs/suspend-error-ends-positions.md). Fixed.
- [Robots with the C leaf delayed each clear answer](../bugs/c-leaf-robots-delay-clear-answers.md). Fixed.
- [A wait had two clock proofs](../decisions/clock-proof-of-a-wait.md), of which the simulator shows one. One remains.
- The robots of a relay of 0.4.0 stop at **each** closure whose payload another robot leaves unconfirmed, and not once. With a decoder that did not run, their staleness reached 2.2 to 2.4 s in 6 of 6 closures.
  That only stops, and ends with the relay's upgrade. The ledger revokes that robot's lease 2 s after the payload, and an earlier revocation would stop slow robots in every fleet. The manual now states the repetition. No fix was tried; `TestUnconfirmedPayloadStopsNoOtherRobot` is the expected failure (tclears-03).

## What held

| Change | Cases |
|---|---|
| No false gap | 70 to 90 s each, under publishes. A robot or two scanners stopped for 0.2 to 1.5 s, with 0.2 to 3 ms or 20 to 300 ms between stops. The same for a gateway. Links of 4 to 100 kbit/s, and delays up to 800 ms with 40% loss, also with devices of 0.4.0. Sites without robots. |
| A true lead | A device's jump of 1.6 or 4 s still declares a gap. |
| No false clearance in a mixed fleet | A refusal behind a relay of 0.4.0, a chain and a fallback gateway ended the permit within 1.9 s. |
| No needless stop in a mixed fleet | Robots behind a relay of 0.4.0 stayed below 0.9 s of staleness in 12 closures, with one killed leader. A killed robot stopped them once, at 2.2 s. |
| zones-04, user-06, ledger-09 | Their reproductions hold. The expiry came 0.2 s after the retention. |
| A `zones_only` robot that loses three `safety` messages by corruption | It was not current for the 8 s in which it lacked them, got all three without a gap, and then had its exemption again. |

ledger-09 was also read for an early expiry: a kept bound grows more slowly than the local clock, and the bounds of an outage are still skipped. J46 was only read: its bound can only refuse a confirmation.
Wi-Fi power save and a real suspend were not run.

## Changed checks

| Check | Verdict |
|---|---|
| The former expected failures of user-06, ledger-09 and zones-04 | Each keeps its fault, limits and assertion. Only the run without the fault is gone. |
| `TestFirstAnswerAfterAPauseOfAllVotersAndMostLeavesCountsNoEndedImmobilization` | It keeps the five stopped robots and the 20 s, and is stricter: two shorter pauses, a deadline at the end of the pause, and every answer for 2 s. |
| `TestThrottledRobotsEndNoImmobilization` | Stricter, by a third fleet. |
| `TestImportKeepsTheExportedFieldsOfScalarsAndMembers`, unlisted | It omits `FencesRefusals`, which concerns only a link and is never stored. Correct. |
