# A voter that could not read its audit files counted as having none

It was a model tester's unchecked lead. A unit test confirmed it: a new voter counted as caught up with 0 of 30 events, while its source failed to open a file.
A replacement would then have removed the only voter that had them. It was not run on real processes.

- **Cause:** A voter omits from a page what it cannot read. The copier took that for the end of the voter's events, and never asked again.
- **Fix:** A page says whether an I/O error preceded it. The copier then repeats the query. It waits without a limit for an error that leaves the file intact, such as a lack of descriptors or a wrong permission.
  After 12 answers with `EIO` it continues, because a damaged disk must not block its own replacement, and asks again once a minute.
- **Cost:** A voter stays `recovering` until such a permission is repaired. The source's log names the file. A source of an earlier release reports no error.
- **Test:** `TestCopierAsksASourceAgainThatCouldNotReadItsFiles`

## Status

Fixed. Fixes left to try: none known.
