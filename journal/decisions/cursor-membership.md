# A cursor names its membership

## Problem

A range spans the sequences that did not target the device. After a transfer one of them can target its new membership, which then claimed it as `applied`. The former membership's unread and pending messages vanished without a notice.

## Decision

Each range can name a membership: 32 bits of a digest of the fleet, the site and the member's index. The inbox drops the ranges of another one, and gives their sender a notice (`internal/device/inbox/membership.go`).
The notice in the cursor separates the old ranges from the new ones, so the node stores nothing, and a wipe changes nothing.

## Options

Only the choices were built. The others were rejected by reasoning.

| Question | Options | Choice |
|---|---|---|
| Where does a Go cursor get the name? | A field of `ID` breaks `==` with a parsed ID | The commit adds it, with its summary |
| One name for the cursor, or for each element? | Programs store and replace each sender's part separately, and state the notices one at a time | Each element, for 9 bytes |
| A cursor without a name | The design relied on the certificate, which shows no transfer | `members transfer` appends a block to the credentials. On such a node, an unnamed range counts only if its last entry [came from this disk](../bugs/unnamed-cursor-after-a-transfer.md). |
| Where does the notice end? | The node learns the end only from the sender's first message, which may never come. An open end would pass all later messages. | At that message if it is stored. Otherwise at the position, and a second notice follows with that message. |
| An MQTT consumer | It presents its cursor only for an entry that it has already passed | On a transferred node, the bridge's subscription gets the second notice for every sender |
| Hand over a message of the new membership before the old position | It would arrive out of order, and an MQTT consumer would ignore it | It is refused, and the notice covers it |

## Limits

- On a transferred node that is then wiped, an unnamed cursor gets a notice and loses its receipts. A Go cursor is unnamed for a sender until its first commit.
- [A later fix](../bugs/former-memberships.md) marks new enrollments too, and gives every sender a notice. It lists what remains.

`Node.Membership`, `Node.CommittedRanges` and `Node.CountExclusions` were public at first. Only connectors call them, so they are in `internal/device/local` and the daemon.
