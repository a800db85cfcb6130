# Model review of revocations, retirements, restores and token scopes

The reviewer wrote none of [the change](../decisions/forward-trust.md), and ran it on real processes. Each trial was a single run without load.

## What held

| Trial | Result |
|---|---|
| Two sites that reach each other only through a third | `tokens revoke` and `authority retire` exit with 0 |
| 8 restores of a backup from before a retirement: gateways from `fleet/nodes`, from old copies or both; one or two sites; two rotations; the other site off; no `fleet/nodes` | Every gateway refuses the retired root's token, directly or after the steps that the refusal names. Without `fleet/nodes`, robots also need the delegation that `authority status` asks for. |
| 28 `GET` requests, each with a token for one site and one for one sender | No foreign name, but for the finding below |
| One site of 0.4.0 and one of this release, in both orders, through gateways of each | Rotations, retirements, joins and revocations take effect everywhere |
| `tokens revoke` with 78 gateways on 4 cores | Exit code 0 within 1.8 s, 3 of 3 |

## Findings

Fixed: [an approval that a transfer dropped](../bugs/ttrust-01-transfer-skips-approval.md), [a restore with an offline key](../bugs/ttrust-02-restore-with-offline-key.md),
[names in selectors of artifacts](../bugs/ttrust-03-selectors-of-artifacts.md) and [misleading exit codes](../bugs/ttrust-04-unconfirmed-withdrawals.md).

`authority rotate` of 0.4.0 writes all sites at once, so an upgraded gateway can answer it with 409 (2 of 2 runs). Its error says to repeat it. The command of this release orders the sites.

## Changed checks

| Check | Change | Verdict |
|---|---|---|
| `revocation_wait_test.go` | The mock answers with an empty `Health` | As strict. Its rosters have no gateway, so it checks only ledgers, as before. `TestRevocationNamesEachGatewayThatHasNotStoredIt` checks gateways. |
| `renewals_test.go` | The roots are an argument | As strict, with the same cases and counts |

The diffs of the change have no other edit of an earlier test.

The reviewer added a join token from before the rotation to `TestRootIsRotatedUnderClosures`. One of its two sites therefore has an issuer beforehand; every earlier assertion stays.
