# Audit answers were wrong or incomplete

- **Found by:** a model tester (tops-06, tops-09, tops-10, user-17, user-24 and a lead).
- **How it showed:** `audit explain --at` called a zone clear after a restore had reopened it. A restore forgot that `max_audit_size` had deleted events. A holder such as `1-2` became a date in a spreadsheet. `--kind zone` and a closure's ID gave unhelpful errors. A voter with a damaged version in an audit file copied no event again.
- **Cause:** A loss of history ended no clear period. The export lacked the truncation. The column `state` was not escaped. The export had its own parser of kinds. A file of an unknown version stopped all copying.
- **Fix:** Each of these is corrected in place. The unknown file is renamed.
- **Test:** `TestLossOfHistoryEndsAClearPeriod`, `TestRestoreKeepsTheTruncationOfTheAuditLog`, `TestHolderIsEscaped`, `TestAuditCommandsTakeAGroupOfKindsAndNameTheZoneOfAClosure`, `TestGoldenFile`
