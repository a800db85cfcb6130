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
