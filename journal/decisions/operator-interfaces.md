# Class settings, member names and the zone API

## Where a later member gets its settings

`members enroll` used the built-in defaults of a class. A robot that was enrolled into a fleet with `socket_decoders` therefore had none,
and confirmed a payload that no program had accepted. Its rate and buffer were wrong too.

| Option | Result |
|---|---|
| Keep the settings in the ledger | No answer of the ledger depends on them, and an existing ledger would not have them either. |
| Require the fleet file in each command | A forgotten or outdated file gives the same fault. |
| Store them in the fleet directory | Chosen. `enroll` needs that directory anyway. |

An added site inherits key by key, so that a file that only lowers `rate` keeps the decoders. It inherits no stop guarantee: that is a
statement about particular hardware, and may have been withdrawn since `init`.

An older directory has no `classes.yaml`. Copying any node of the class would spread the fault from the robots that were enrolled wrongly, so
only the members of a site's first roster count, and they must agree. Otherwise the command refuses. The first version also refused every
new class, even with explicit flags; that broke a script which enrolls monitors, and is now accepted with a note.

## Bare member names

A name resolved to the member that was not removed. After a transfer, a command for the removed robot, which still blocks its zone, changed the
live one in the other site; a repeated `members remove` would have removed it. Ending the ambiguity once the old member is off site would
leave that second case, so a name stays ambiguous for good, among the sites of the token.

## Spreadsheets

Two ditto marks are valid CSV quoting, and turn the rows between them into one cell. Rejecting every cell of several lines would refuse
ordinary remarks. A cell is refused only if it has a line break, the separator, and either a class name as a field or as many separators as a row.
Of 50 generated variants of `examples/devices.csv`, 29 give the same devices and 21 are refused with a message.

## The zone API

- A closure is committed before its clearance is read. If that read fails, a 503 would hide the `closure_id` of a closure that stands, so the answer has the ID and the cause `silence`.
- A holder can be released while its `PUT` waits, with the zone still clear through another holder. A 200 would open a door that holds nothing, so that is a 409 with `released`.
- The client orders a close and a release of one holder in one scope. The default scope, the request's URL, differs between them.

## Alerts

A stopped gateway exports no `site`. A label on each scrape target would work, but nothing notices when it is forgotten. A recording rule
instead keeps each target's last site for as long as it is a target; the test covers an outage of 9 h. A pending `safety` message is only a
warning, since an immobilized robot leaves one pending in a clear zone.
