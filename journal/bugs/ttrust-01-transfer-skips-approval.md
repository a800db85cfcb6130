# A transfer dropped the need for an approval (ttrust-01)

A model tester joined a scanner, transferred it, and made scanners robots in the new site. It was not `unapproved` there. The same held for a joined robot that was refused with `members remove` and then transferred.

**Cause.** The transfer refused only a current, unapproved robot, and its enrollment had no field for the roster's flag.

**Fix.** The enrollment carries the flag from the origin's roster. A ledger of 0.4.0 ignores that key, as before.

**Test.** `TestTransferKeepsTheNeedForAnApproval`
