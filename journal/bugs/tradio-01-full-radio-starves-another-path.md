# A full radio starved the patch of a robot on another path (tradio-01)

A model tester found this on real processes, before the [patch budget](../decisions/patch-budget.md) was released.

24 robots of one gateway fetched a patch through 30 or 10 Mbit/s. A later patch of 4 MiB to one healthy robot, whose path had no such limit, took 20 and 14 s instead of 3.8.
Before the budget it took 4.2 s. In the link's simulator it took up to 108 s, and 40 robots at 256 Kbit/s each had a like effect.

## Cause

The budget follows the lowest of eight samples. A link whose patch is the newest gets few turns, so most rounds had none of its samples, and the others' queue counted as that of all links.
The budget then limited the healthy link too, and served it last.

## Fix

While there is a shared queue, each link counts its samples without that queue, less those with it. From a count of 1 its patch is due, and from 4 it is exempt from the budget.
Its samples then no longer enter the estimate, so the budget still orders the patches on the full radio. The healthy robot's patch now takes 3.7 to 3.9 s on real processes, also with robots of 0.4.0.

| Simulated variant | The healthy robot's patch, s | The first of three patches on one full radio, s |
|---|---|---|
| Before | 4.9 to 17.5 | 8.8 to 9.3 |
| A sample counts if it is below the last round's minimum | 3.7 to 4.8 | 11.5 |
| Exempt from a count of 1 | 3.7 to 4.0 | 11.0 to 17.1 |
| Exempt from 4, and never due earlier | 3.7 to 8.4 | 8.8 to 9.4 |
| **Due from 1, exempt from 4** | 3.7 to 4.2 | 8.6 to 9.9 |

## Cost

A link on the full radio sometimes takes a turn out of order. Over four seeds, the first of three patches took 2% longer, 4% with a jitter of 20 ms, and 12% where a quarter of the targets were scanners. All three together took up to 2% longer.
An exempt link uses its whole rate also beside closures, within its delay window.

## Test

`TestManyRobotsOnAFullRadioDelayNoSingleRobotOnAnother`
