# A failed reload, a damaged list or an interruption stopped a machine's nodes

**Found by** a review of the guards, and an independent test of the operator's tools, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A reload onto a port that was in use stopped every node of the machine | The address was first tried after the stop | It is bound for a moment before |
| `serve` did not start with an empty `SOCKET.stopped` | Any damage to it was fatal | It is logged, and every node starts, as after a reboot |
| An interrupted `amend`, given again, left links that a copy turned into missing files | Only a write tidied the folder | So do the commands that may only print |
| A caller with no token wrote 51 MB of log in 6 s | Each refusal had a line | 100 in 10 s have, and the rest are counted |

**Cost.** None on the path of a move.

**Left.** An interrupted `users add` still needs another `--out`, as its error says. The file that is there might be another deployment's token.

**Tests.** `TestANodeIsNotStoppedForAnAddressThatIsInUse`, `TestADamagedListOfStoppedNodesStopsNoMachine`, `TestAnAmendmentThatIsGivenAgainLeavesNoLinks`, `TestACallerWithNoTokenCannotFillTheLog`.
