# The full load on several machines

## The questions

Two saturated sites pass on one machine of 32 cores, which they half fill, and whose disk could not carry a third. Only more machines can answer these:

1. Does the delay stay below 2 s when every message has six sites, and then sixty, each with paused devices that return at the same moment? Or does one ledger's work for 38,000 targets a message give way first?
2. Does that hold when the machine of a sender's leader is lost at the peak?
3. Where does the time of a closure go in `kestrel.yaml`, after parity, paced patches and the changes for starved nodes?

A saturated site takes about 8 cores of the one machine, so it gets three machines of 8 slower cores: 18 for six sites, and 180 for sixty. `kestrel.yaml` needs 80.
