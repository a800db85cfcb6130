# Identity without the root key

## Problem

Each enrollment, renewal and token needed `authority.key`. A renewal meant copying 38,000 files, and a leaked root meant a new fleet.
A model review in the role of an operator named this as one of three reasons against 60 sites.

Released robots and the C leaf cannot change. They present a certificate in a frozen format, and accept a relay only if the one root in their file has signed its certificate.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| How does a relay verify an issuer's signature? | A chain in the handshake; the site's roster | The roster has the root's signed delegation. Only relays verify leaves, and they need that roster anyway. The handshake is unchanged. |
| How does the issuer's key reach gateways? | 180 files by hand; sealed in the roster | Sealed with HPKE to each gateway's X25519 key. Noise and HPKE then share a key, under different derivation labels. |
| Is that key random? | Random, with a list of revoked issuers; derived from the root and the site's name | Derived. `delegate` can be repeated for a new gateway or after a restore, and invalidates nothing. The only remedy for a stolen issuer is a rotation. |
| How does a certificate reach a leaf? | Requests that relays forward to a gateway; the roster | The roster, until the leaf has presented it. Relays without the key can serve it, and root-signed certificates of relays take the same path. |
| Who signs for a `join`? | The gateway that was called; the site's renewal loop | The loop. Any gateway answers for any site, and one function uses the key. A join costs two roster versions. |
| What is a join token? | Signed by the issuer; a random secret whose digest the ledger has | A secret. The ledger must count its uses anyway, and it needs no key to create. |
| What makes a use count once? | A call ID; the device's key | The key, which is on the device's disk before the first request. The record lists the members that a token has admitted, and a removed key cannot join again. |
| Where is the need for an approval? | In the member's parking; derived from the certificate's issuer; derived from the token's list of members; a flag in the roster | The flag, in the roster version that adds the member. The parking alone was lost with the log, while the roster survived. An issuer also signs the renewals of enrolled robots, and expired tokens are dropped. The flag only withholds the lease: a robot whose parking is lost may have been approved and driven, so clearance waits for it. An approval now costs one roster version. |
| What does a relay present during a rotation? | The old certificate until the end; the new one; that of the initiator's root | The initiator's root. A released robot sees no change, and a handshake with a new certificate proves that its node has stored the new root. |
| What is the fleet's identity? | A new ID; the first root's public key | The first root, which data directories already name. Each later root is signed by its predecessor. |
| Do tokens end with their root? | Yes; no; those that no ledger has recorded | The last. Otherwise every door of 60 sites needs a new token. A gateway records each token of the old root that is used during a rotation. |
| Where does a node store a renewal? | The data directory; next to its credentials | Next to its credentials, because a wiped data directory must not lock it out. |

## What a stolen key can do

| Key | Can | Cannot |
|---|---|---|
| A join token | Add its remaining uses as devices of one site and class, until it expires. They read what is sent to them. | Get a lease for a robot, block a door by itself, take an existing name, or call another route |
| A site's issuer | Sign leaf certificates of that site, which extends a stolen device's until it is removed | Admit a key that the roster lacks, sign for a relay, a gateway or another site, or sign a token |
| A gateway's key | What it could before, and unseal its own site's issuer | Forge a delegation, a root or a relay's certificate |
| The former root, before `retire` | Everything, also offer a false successor to a node that lacks the true one | Replace the successor on a node that has it |
| The former root, afterwards | Pose as a relay to a leaf that has not heard of the retirement, and as a gateway to a client that still trusts the former TLS authority | Connect to a relay, or make a token |

A rotation carries over what the ledgers hold. After a leak, the members and the tokens therefore need a review.

## What released robots limit

They never get a renewal, because they do not announce the extension. They depend on their root until someone replaces their `credentials.pem`,
so `retire` refuses until then. At most two roots are accepted at once, which bounds a handshake at four signature checks, and so a second rotation waits too.

## Measurements

All are single runs on a shared machine with a load average of 60 to 150 on 32 cores. They show magnitudes, and no gain.

`BenchmarkIdentity` has 37,980 members in 60 sites, of which the 62 gateways run. Each of them holds about three ledgers.

| Command | Two passes (58df52af), ms | One pass (69711b95), ms |
|---|---|---|
| `authority rotate` | 59,121 | 20,491 |
| `authority retire` | 36,677 | 20,119 |
| `authority delegate --all` | 19,837 | 21,108 |
| `authority delegate SITE` | 247 | 356 |
| `authority status` | 138 | 119 |
| `join` | 1,138 | 794 |
| `tokens create`: recorded, offline, for a join | 210, 344, 434 | 90, 525, 113 |
| `tokens list`; `members approve` | 22; 44 | 43; 52 |

Only the code of `rotate` differs, so the other rows show the noise. It first sent every site the root, and then the relays' certificates, because a site
without the root would reject a gateway that had one. Now a gateway withholds its new certificate until every roster has the root. That is 60 roster versions instead of 120.

**What stands in the way:** each version of a roster is gossiped whole, and every ledger of the fleet commits it. A pass is thus 3,600 commits of a whole roster, each on three voters.
That is the probable cost; it was not profiled. In a fleet whose devices run, each site adds versions for the renewals and for dropping them. Roster deltas would remove it, and were not built.

One site with 125 robots as processes, 1% loss and 20 closures a second was rotated and retired during `lab run`. Every member had moved after about 6 s.
All 1,197 closures became clear, the slowest after 1.06 s, with no violation. The p99 was 579 ms, and 686 ms in a concurrent run without a rotation.
Without a `drain` in the scenario, both kinds of run report their last closures as violations.

`TestRootIsRotatedUnderClosures` passes with a robot of 0.3.0 (two passes) and of 0.1.0 (one pass), through `-upgrade-from`. The C leaf was not run.

## What failed

- The first token check read the rosters before a publish had its slot. `TestPublishesThatWaitForTheCoreAreBounded` found that. Only join tokens and those of retired roots read them now.
- Dropping every expired record let one leader with a wrong clock end the tokens of a retired root. Only a full table drops those of API tokens now.
- `members transfer` appends a certificate to a file that may have the chain of a join. A chain counts only for its own certificate.

## Not built

- The simulator adopts no renewal, because the daemon stores it. Rotation is tested only on real processes, and not under partitions or crashes.
- A gateway's TLS certificate is still copied by hand, and `authority status` does not know which root it is from.
- The ledger knows each member's expiry once a site has an issuer, but no metric has it yet.
