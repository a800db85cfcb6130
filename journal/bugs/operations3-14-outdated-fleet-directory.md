# An outdated fleet directory enrolled a robot without its site's decoders

A model tester of the operator's tools found it on real processes. A fleet directory was restored from before `sites add`.
`members enroll` then gave a robot of that site the fleet's class, without the site's `socket_decoders`, and the robot confirmed undecoded messages.

## Cause

A missing `classes.SITE.yaml` meant that the site has the fleet's classes, even in a directory that had never seen the site.

## Fix

`LoadClasses` fails if that file is missing and the directory has the rosters of some site's first gateway, but none that lists the site.
Every command that applies a site's classes calls it. The error names the file to write.

## Cost

An operator who has moved only the nodes of a site that an earlier release added out of the directory gets that error too, until `classes.SITE.yaml` exists.

## What remains

Only the fleet directory records the classes. An outdated one goes unnoticed if it has no first gateway's `rosters.bin`,
or if it predates only an edit of a classes file.

## Test

`TestFleetDirectoryFromBeforeASiteEnrollsNoMemberOfIt` fails without the fix. The tester's enrollment is now refused, and its control passes.

**A regression of the fix.** A second model tester replaced a site's first gateway before `sites add`, and the right directory was refused.
Any gateway's rosters now count as the record (`TestAnyGatewayOfTheFleetDirectoryProvesTheAdditionOfASite`).
