# A second look at crossings, cancellings and the checks' excuses

The [direct crossing](direct-crossing.md) was played with reversed orders, killed and paused nodes, failing writes, people and lost logs: 147 scenarios in `sim`, and six on real processes.
The checker excuses reclosing amid failures, so each history was also read for any move to a group that recloses. There was none. The same reading found them on the plans of cc2ab66.

**Those plans keep the old bug**, with ignored writes and with held ones. A stored plan has no grid to prove another way on, so its test is marked. `plan --keep` mended the one tried, with no relay to load.

**One new bug.** An API whose disk had refused its cancellings tried again after a minute, but not when it stopped. It now does.

Four checks had become looser than they needed to be.

| Check | It let pass | Now |
|---|---|---|
| An island that a tie bars | A return and an open tie that never overlapped | They must hold at once |
| A relay ahead of its leader | The start of an order whose cancelling had been answered | That is no cause |
| Metered knocks | Any gap at one of many peers, since the test had one | Ten peers get one every 28 s |
| Three tests of silence in a crossing | Anything on the way through normal, since their plan had become direct | They run on both plans |

The search now draws no plan that crosses through normal, so only such tests cover that way.

**A wrong guess.** Relays that people had moved seemed never to be put back. The script had not handed control back, as the API's answer said.
