# The audit filter omitted decisions that relied on an immobilized robot

A model tester of the operator's tools found it with `audit export --member`.

- **Cause:** A decision lists such a robot by name, and the filter had only indexes.
- **Fix:** The filter also carries the name. A voter of an earlier release ignores it.
- **Test:** `TestMemberFilterSelectsADecisionThatReliesOnItsImmobilization`
