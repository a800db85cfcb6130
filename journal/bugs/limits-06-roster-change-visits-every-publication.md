# Each roster change visited every message of every artifact

- **ID:** limits-06, in part.
- **Found by:** a model tester of the limits.
- **Symptom:** With 64 artifacts and 500 robots that had joined one by one, 500 concurrent label changes delayed closures by 3.9 to 5.8 s, with elections.
- **Cause:** Each join adds a publication to each artifact, and each roster change compared all 32,000 with the plan.
- **Fix:** Each replica remembers the offers that it last derived. A change that only keeps or adds offers visits no publication.
  In `BenchmarkRelabelBesideArtifacts`, one label change took 8.5 ms before and 0.4 ms after, on 4 shared cores.
- **Not fixed here:** A removal, or a label that changes a member's version, still visits the publications. On a loaded machine the tester's script still measured 2.2 to 3.1 s,
  without an election. Its profile had 18% of the apply time in artifacts, and 42% in `CheckRosterSize`.
- **Test:** `TestRosterChangeVisitsNoUnchangedPublication`
