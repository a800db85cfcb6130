# Trust only moves forward

A retirement, revocation, removal, delegation or use of a join token that a surviving gateway or the fleet directory knows must outlast every restore, partition and full disk.
Two limits shaped each choice. Gateways of 0.4.0 refuse a roster with a new field, and close a link on an unknown operation. So there are only new optional keys in existing calls.

| Question | Options | Choice and reason |
|---|---|---|
| Who confirms a withdrawal? | Each ledger; each gateway in memory; each gateway in `known-rosters.bin` | The last. A ledger has a quorum while one gateway is cut off, and a restore empties `data`. A survey with the key `Withdrawal` asks all gateways, and each answers once it has written the file, or after 2 s. |
| When does a retirement hold on a relay? | After `renewed.pem` is written; with the roster | With the roster, in the core and in the API, so no disk delays it. A leaf has no roster, and adopts the roots even if its write fails. A new certificate still waits for the write. |
| What crosses from a lost history? | Merging rosters; extending `roster.Removals` | The latter, with the uses of join tokens and the issuer with the latest roots. The charter, the directory's log and `RestoreRemovals` then carry them without a new path. |
| How does the fleet directory remember? | A new file; a certificate and a new `admin.token`; the `rosters.bin` of its relays and gateways | The last. It has the issuer, the gateways' new certificates and the recorded tokens. An installed gateway reads it, and `sites recover --dir` already sends it. |
| A recovery through gateways that still accept a retired root | Send them the retirement; refuse | Refuse, and name the steps. The first gateway to adopt it would close its links to the others before they had their new certificates. |
| Which site orders rotations? | One named in the roster or the directory; the first by name | The first by name, because nothing that 0.4.0 has stored names a site for good. |
| Where are tokens of the former root recorded? | All in that first site; in the site that uses them | In the site that uses them. One table of 2,048 would not hold a fleet's tokens. A site that misses the retirement can still record one, but `retire` then exits with 3. |

## The first site can change

`sites add` can add an earlier name. A new root therefore commits only in a ledger that knows no earlier site, and only after every ledger has named that site as the first and its roster has no other successor.
A former first site thus either has committed before it answered, and its root is seen, or refuses afterwards.

The cost is that a rotation begins only while every site answers, and not just the first. No relay takes a certificate of the new root before every site has that root, so only the start is later.

## Room for withdrawals

A roster grows to 960 KiB, which now includes 37 bytes for each recorded token that is not revoked. Revocations and issuers may take it to 1,016 KiB, and only a recorded token may use the reserve.
The table of 4,096 revocations likewise keeps an entry for each. Reserving the whole table would have cost every site 128 KiB of members, and left no room in a full roster of 0.4.0.

## Costs

- `tokens revoke`, `authority retire` and, after a retirement, `authority status` wait 2 s while a gateway is silent, and the first two then ask once more. One of 0.4.0 cannot confirm, so the commands exit with 3 until all are upgraded.
- Each token record, join and binding rewrites `known-rosters.bin` on every gateway. Concurrent changes share a write. Neither this nor the survey was measured with 60 sites.

## Known bugs that change no code

| IDs | Reason |
|---|---|
| J25, J26, J28, J31, J34, J35 | Each is what its promise states: the reach of a joined device and of a token, removal as the roster spreads, both roots until `retire`, and the defaults. |
| J27, J36, K26 | They need a stolen key, a node that lies, or machines with one ID. [K26's proof](../bugs/k26-unverifiable-witness.md) leaves no decidable remainder. |

A model tester suspected that a plain relay admits a removed fallback gateway whose name is enrolled again. It does: the list of fallbacks is a frozen device message with names and addresses only.
An honest gateway stops once it learns of its removal, so this is a case of J27. It was read, and not run.
