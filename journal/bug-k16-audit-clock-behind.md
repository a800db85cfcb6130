# A wrong clock shortened the retention of audit events (K16)

The developers had [recorded](audit-copy.md) that first files with a wrong time after 2020 cannot be detected. They were deleted as soon as the clock was corrected.

The correction does look like a pause of the site, but keeping files too long is harmless. The longest later pause between two files therefore no longer ages a file.
Discounting every pause was rejected, because a site with weekly events would never delete anything.

**Cost.** A site that was idle for over a day keeps earlier events that much longer.
**Open.** A clock that is corrected in several steps still shortens the retention by all but the largest, and a step of under a day goes unnoticed.

**Test.** `TestFirstFilesFromAPlausibleWrongClockStayForTheRetention`.
