# random-2: ten of 10,000 random simulations miss P5 (open)

- **Found by:** `kernwick lab sim --random --seed 9600000 --runs 10000` at `e45d536`, with 74,852 faults and 3.5 million deliveries. No other promise was broken.
- **Symptom:** a delivery is late by up to 0.9 s with the seeds 9601880, 9603068, 9603181, 9605869, 9606205 and 9608694. A zone is clear up to 0.5 s late with 9601059, 9603213, 9605033 and 9607905.
  Seeds 202, 8300469, 8500750 and 8501590 missed it on earlier commits.
- **Cause:** not traced. Some may be [random-1](bug-random-1-clearance-waits-for-dead-leaf.md) or [K28](bug-k28-lost-packets-hold-credit.md).
- **Test:** none. A seed's outcome changes with unrelated commits, so an expected failure would fail by chance.

## Status

Open, and no fix was tried.
