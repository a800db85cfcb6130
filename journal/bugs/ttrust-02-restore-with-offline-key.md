# With the key offline, a restore left gateways on a retired root (ttrust-02)

A model tester retired a root, moved `authority.key` away as the manual permits, and restored a backup on gateways from old copies of their directories.
`sites recover --dir` exited with 0. One gateway took the retirement from the directory's rosters and closed its links. The other two stayed unreachable, and accepted an admin token of the retired root.

**Cause.** The check before a recovery read the retirement only from `authority.key`.

**Fix.** It also reads the directory's rosters, and so refuses with the steps that renew the gateways.

**Test.** `TestRestoreWithAnOfflineKeyRefusesGatewaysThatAcceptARetiredRoot`
