# `ctl` and the API gave wrong answers to odd input

**Found by** two independent tests of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `ctl mode` named 20 feeders that had finished, and not the one that had not | Remarks were cut at 20, in the plan's order | Every feeder that is not there is named, first | `TestEveryFeederThatIsNotInItsModeIsNamed` |
| `ctl release --id ""` lifted a hold that it had not named | A flag was dropped by its value | A flag that was given is sent | `TestCtlTakesFeedersToFastTripAndBack` |
| A reason of 25 KB exited with 3 | The server's own 431 is not JSON | It is `too_large`, and exits with 2 | The same |
| `ctl events` ran on with a full disk | The error of a write was ignored | It exits with 3 | `TestEventsThatCannotBeWrittenEndTheCommand` |
| A time with the offset `+24:00` got 500 | Go parses that, and will not write it | It gets 400 | `TestRefusedRequestsChangeNothing` |
