# Imports, transfers, resends and versions

A model review ran two sites as a new operator. An existing site could not take a spreadsheet, a transfer took three commands, and nothing
resent a patch or said which release a node runs. Timings are single runs on loopback with six gateways, on a machine with a load average of about 200.

## Enrolling from a spreadsheet

A shell loop enrolled 100 members in 2 s. Each makes a roster version, which is copied, indexed and gossiped whole, so that cost is quadratic.
One ledger operation for the batch makes one version.

| Rows | `members import` |
|---|---|
| 10 | 0.07 s |
| 500 | 0.76 s |
| 5,000 | 3.5 s |
| 5,000 that exist | 0.14 s |

At a load average of 58, 5,000 rows took 1.8 s.

The hard part is an interruption: the ledger must know a key before a certificate can name its index, so a crash in between would lose 5,000 keys.

| Option | Why not |
|---|---|
| Write each key first | Syncs every directory twice |
| Derive keys from the authority | Its later theft would reveal every device's key |
| Withdraw the members after a failure | Does not run after a kill |

Keys derive from one random seed, which is synced first and deleted once no member depends on it.
Of 50 variants of one sheet, one was misread: the header `LABEL:VENDOR` made a second label. A header now matches the fleet's keys in any letter case.

## Transfers

Two ledgers share no transaction. Keeping the key makes the second step repeatable without stored state, and works for a key that only the device has.
The removal comes first, because names are unique. The destination would reject the name until gossip brought the removal, and a rejection is final
for its call ID, so the request says that the removal is committed. A transfer takes about 0.15 s.

A transfer ends a robot's part in its site's clearances, so a mistyped name is dangerous. A robot that is still connected needs a confirmation.

## Resends

A selector with 5,000 names would not fit, and gateways delete a payload at its expiry. So a resend is a publish whose candidates are the refused
targets of an earlier message; it takes 38 ms for 5,511 targets and 29 ms for 2, with 4 MB. An implicit `if_latest` keeps an old map from following a new one.

The first version of the command allowed pending targets and a selector. Its repetition then returned the first copy as complete, although more devices
had missed the message since. The command now needs a final set. The candidates are no part of the call's nonce, or two copies of one call could get different answers.

## Versions

Device messages are frozen, but the first release ignores bytes at the end of a handshake request. The version goes there, and into the registration.
That alone would be wrong after each rolling upgrade: a released leader drops the field, and the first gateways would look released. They repeat it once the site is upgraded.

## Stalled uploads

A shorter timeout would cut slow links and still leave a window without closures. Growing the buffer with the data helps only until the upload has sent a part.
A request that lacks memory or a slot now evicts the uploads that have stalled for 500 ms.

## Audit volume

Recording who missed each message would be 9,000 events per second at 150 fleet-wide messages per second in 60 sites. Receipts are therefore added only
for `bulk` messages with a subject. Changes of connections take at most one command per second and site.
