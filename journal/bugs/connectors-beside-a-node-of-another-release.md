# The bridge and `receive` failed beside a node of another release

**Found by** a model tester of memberships, on real processes (tapp-04). Installing the package restarts no service, and the bridge outlasts its node, so every upgrade passes through such a pair.

| Pair | Symptom | Cause | Fix |
|---|---|---|---|
| A bridge or `receive` of 0.4.0, and a restarted node | `receive` exited after one file. The bridge fell behind: the last of 20 messages was not applied. | The answer to `summarize` named the membership, which 0.4.0 cannot parse | It names one only if the request does |
| A restarted bridge, and a node of 0.4.0 | The bridge reconnected once a second, and forwarded nothing | That node has no `GET /v1/commit/{site}/{name}` | Without a membership in the health, the bridge continues the committed cursor, as 0.4.0 did |

**Cost.** A socket program that never names a membership gets none from `summarize`. Its cursor has the [limits of an unnamed one](../decisions/cursor-membership.md#limits).

**Tests.** `TestSummaryNamesTheMembershipOnlyIfTheCommitDoes`, `TestBridgeForwardsTheEntriesOfAReleasedNode`.
