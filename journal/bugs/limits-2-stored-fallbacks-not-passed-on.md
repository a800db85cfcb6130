# limits-2: a restarted relay did not pass its stored fallback gateways on

- **Found by:** a model review of [record5-4's fix](record5-4-relay-forgets-fallbacks.md). A simulated fleet showed it.
- **Symptom:** a site's gateways were down, its relay had restarted, and a robot with outdated fallbacks in its `node.yaml` was wiped. When the relay failed too, the robot reached no gateway.
- **Cause:** a relay announced only the fallbacks that a gateway of its own site had sent since its start.
- **Fix:** a gateway also sends a relay of another site the fallbacks of that site. A relay that has received none announces them if they equal those that it uses. Released relays ignore the message.
- **Rejected:** announcing the stored list at once, because an outdated one would replace the working fallbacks of a new robot. Adopting a different list, because it would override an edit of `relays`.
- **Cost:** one small message for each such link and each change of a roster.
- **Test:** `TestRestartedRelayPassesItsStoredFallbacksToAWipedRobot`.

## Status

Fixed. A relay whose own list is outdated announces none until a gateway of its site returns.
