# Independent tests of the fixes since 81497b17

Testers who had not written the changes ran the real programs. Each area had finds, and many were made by a fix.

## Finds

| Area | Find | Fixed by |
|---|---|---|
| Copies | A cold spare that had run before did not wait out a frozen copy's move, and relays reclosed after a confirmed fast trip | a873a041 |
| Copies | The agents kept to a copy that could not reach its relays | a873a041 |
| Copies | The same, with one that could read and not write | 48460091 |
| Copies | On a metered link, the copy with no grants kept taking the relay's connection | 22f9745c |
| Upgrade | Agents that were upgraded on full disks saved nothing, so a fast trip failed | 3cf571bd |
| Orders | A step back was granted after the next order for fast trip, and reclosing went on for up to 6.2 s | 01f3839b |
| Ties | A late report of a closed tie outlasted its withdrawal | 675ee79f |
| Devices | `commission` passed a fence on a relay whose moves vary in length | 2d450d8f |
| Speed | A starved leader gave zones to a follower whose disk had hung. Nothing was lost | 01192a82 |
| Later fixes | A new log's shorter wait let a woken node move relays after a confirmed order | 041ee50b, which undid it |
| Later fixes | A remark that was dated in the future outdated a later report of a closed tie | a6f5ae83 |
| Later fixes | A new leader keeps to a copy that cannot reach its relay, and reclosing goes on for 9 s | Open |
| Later fixes | After an outage on a slow link, an idle copy keeps taking the line. The cause was not found | Open |
| Later fixes | `commission` times only one pair of groups | Open |

The open ones are [known issues](../docs/known-issues.md).

## What held

- Takeovers among killed and paused agents and frozen, empty or old disks: 65 faults, 569 orders and 464 changes of writer, with no stale write.
- Two copies under 430 orders, standbys removed and added under 137, and a process for each node under 737.
- An upgrade with standbys and holds, and three kinds of start from old disks.
- A release with no id kept the hold after 21 of 22 visits. The miss needed a mock that withheld events from a reading. With no visit, 6 of 6 lifted it.
- 138 quick reversals of switches had no false stop.
- Withheld epochs, shedding and short steps, under 49 faults, 650 orders, 340 holds and 45,000 statuses, of which a tenth were checked. No zone swung in 120 s, and none moved with all three servers starved.

A node with a lost or old memory now takes about 8 s to reach fast trip, where it took 3 to 4. Unpaired copies often show a false person as they change over.

## Second readings

Most changed tests were found as strict as their rules. These were not:

- The test of abstaining no longer covers a site without its runtime memory.
- One slow write may now delay a resignation for 5.5 s, where it was 1.5. That is the new rule.
- The audit's 0.9 W leaves the last tenth of the bound untested, and the test of turning round slows and checks only the head.
- The checker of `unconfirmed-log` has [since been narrowed](bug-standby-vouches-for-old-disks.md), and an argument that [no fix exists for a dead connection](bug-a-dead-connection-outlasts-the-order.md) was no proof.

Nobody read `protocol/copies_test.go`.

Four planted rules had stopped failing their tests. Three of them rested on stored scenarios, and now have `TestASlowRecloserThatIsReleasedStepsAsideWithinOneAnswer`.
For the fourth, `TestASlowRelayWhoseWritesTakeThreeTripsIsNotWornOut` now also says which relays are leased.
The case of `no-allowance-for-drift` no longer showed a lease that is counted too long, and why was not traced. Its new case shows the same bug in a standby's wait.

## Leads

- A visit during a dropped connection of 400 ms is missed if the controller keeps no events.
- `unconfirmed-log` also follows restarts of one agent at a time, while a field server and an API are down. It shows only as a note.
- A zone can go home to an agent whose disk has hung, as in 81497b17. That is a [known issue](../docs/known-issues.md).
- Sites send their statuses again, which could hide a lost one. Stuck zones could fill the places of `begin`. Copies of the record that outlive a wipe may differ from the new original.
- Under ceaseless orders on a loaded machine, the record's copy was over 8 s late in 2 of 7 runs, and in 1 of 3 of 81497b17. Starving of the machine is not ruled out. 3a7acae5 has since put a copy off for 3 s at most.
- Not tried: takeovers on slow links or with five agents, a site's facts beside its socket, a replayed `SecondNode`, leased rests, exact names, visits with an election, a person's choice on real processes, and the speed-ups with commissioned leases, standbys or several loops.
