# Each roster change visited every message of every artifact

- **ID:** limits-06.
- **Found by:** a model tester of the limits.
- **Symptom:** With 64 artifacts and 500 robots that had joined one by one, 500 concurrent label changes delayed closures by 3.9 to 5.8 s, with elections.
- **Cause:** Each join adds a publication to each artifact, and each roster change compared all 32,000 with the plan. Nothing paced such changes, so a closure followed all of them in the log.
- **Fix:** Each replica remembers the offers that it last derived. A change that only keeps or adds offers visits no publication.
  In `BenchmarkRelabelBesideArtifacts`, one label change took 8.5 ms before and 0.4 ms after, on 4 shared cores.
- **Second fix:** On a loaded machine the tester's script still measured 1.8 to 3.1 s. A profile spread that time over the roster's encoding, its index, the lease terms and the artifacts, so no single saving would do.
  The leader now has at most 8 enrollments and label changes in flight, and the others wait in their order. The script then measured 0.18 and 0.20 s in two runs, on 4 shared cores.
- **Cost:** A site commits at most 8 such changes in each round trip of its voters. A call beyond 16,384 waiting ones is refused as overloaded.
- **Limits:** Removals and batches of enrollments do not wait in that queue. A removal, or a label that changes a member's version, still visits the publications.
- **Tests:** `TestRosterChangeVisitsNoUnchangedPublication`, `TestCloseDoesNotWaitForLabelChanges`, `TestCloseDoesNotWaitForEnrollments`
