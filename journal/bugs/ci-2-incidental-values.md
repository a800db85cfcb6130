# ci-2: checks whose verdict depended on an incidental value

- **Found by:** a model that searched the checks of `.ci/run` for the mistake of [ci-1](ci-1-substring-of-epoch.md).
- **Cost:** CI no longer draws new cases for the property tests. A plain `go test` still does.
- **Status:** fixed. No code of the product changed.

| Check | Cause | Fix | Test |
|---|---|---|---|
| `TestRestartKeepsItsPortAndACopyGetsAnother` could fail | A device of another test binary can have the port of its random key. | It draws keys until one gets exactly its port. | With 101 stable ports taken, the former test failed 22 of 1,000 runs and the new one none. It fails without stable ports. |
| `TestBrokerModeWaitsForASubscriberAndNeverReportsApplied` failed once under load | If the bridge sees a ready node before the message arrives, it rightly never reports that it has not yet forwarded the entries. | The bridge starts once the node has the message. | With the publish 2 s late, the former test times out and the new one passes. It fails if the bridge omits that problem. |
| The smoke tests of `bench/` could fail | A broker's port on `127.0.0.1` was unbound until the broker started, so a parallel test could take it. | Each broker gets a random loopback IP address. | `TestBrokerCanBindItsAddressAfterAnotherSocketTookThePort` fails without the fix. |
| 14 property tests could fail | Each run drew other cases. | `.ci/run` sets `RAPID_SEED`. | No failure was seen: the 9 of the ledger passed 6,000 random cases each, and the other 5 passed 20,000. Two runs of the ledger's with one seed drew the same values. |
| Six checks of `403`, `404` or `412` could pass | Those digits also occur in IDs, ports and temporary paths. | They require the status with its text. | Each fails if the error has the status 500 and those digits elsewhere. |
| `TestBareNameOfATransferredRobotIsAmbiguous` could pass | The robot's name contains `s00`. | It requires the phrase with both sites. | It fails if the error names `s01` twice. |
| The renewal in `TestOperateAFleetWithTheInstalledBinary` could pass | It waited for `2`, which also occurs in the port in an error of `curl`. | It waits for `changed: 2.` | It fails if the TLS certificate is not replaced. |

## What needed no change

- The product matches names and IDs by prefix only with a separator or a fixed width.
- The only X.509 certificate in `testdata` that expires is verified at a fixed time.
- With stable ports disabled, the tests of the device library, the commands, the examples, the API, the bridge, and the operator's and the closure's tests of `e2e` pass.
- Tests passed in the time zones UTC+14 (the commands, the gateway, the devices and the examples) and UTC−11 (the relay and the lab's checker, 20 times).
