# K30: robots of the first release miss P5 when their gateway is throttled during a patch (open)

- **Found by:** simulations with that release's transport: 5 of 400 runs at 64 or 128 Kbit/s, by up to 0.37 s.
- **Cause and attempts:** [local-congestion.md](../decisions/local-congestion.md). The throttled queue drops the confirmation that would free the robot's window, and only the robot could free it sooner.
- **Measured again:** 12 robots of `77f2f04` on real processes and a busy machine, with a gateway throttled 1 s into a patch of 4 MB. The throttle added 0.8 to 1.2 s in 9 of 10 runs, and 2.0 s in one at 64 Kbit/s.
- **It depends on the queue.** With one of 3 s, a throttle to between 32 and 256 Kbit/s added 2.1 to 3.0 s in 12 of 12 runs, and at most 1.3 s in 3 runs with upgraded robots. With one of 1 s, 1 of 7 runs exceeded 2 s.
- **Test.** `tools/bug-check/k30_throttled_gateway_delays_released_robots.py` is the expected failure, with the queue of 3 s. The simulator runs only the present code.
