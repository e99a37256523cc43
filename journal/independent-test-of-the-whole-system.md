# An independent test of the whole system

## Method

The programs ran unchanged, as real processes, on five shared cores. The tester had written none of the code before the three fixes below.
Clients used both APIs, an outside DNP3 master and a person's token. A checker of the tester's own judged what they sent and got back by the emulators' logs.

Each server had its own ext4 image. A loss of power shut that down with no flush, so unsynced writes were lost.
Servers, centres and all machines together were also killed, frozen, cut off one way or both, or cut off from their devices. Disks hung, filled, or came back old, torn or empty.

There were two kinds of storm:

- **Central** ones had five DNP3 reclosers on each feeder, which took 100 to 850 ms to answer and 1 s to switch. Feeders had orders, holds, tags, declarations, pickups, dead modems, people and bypasses.
- **Leased** ones had four relays on each feeder, which took 30 to 250 ms, and up to 500 sites' changes a second. In most, 16 relays' heartbeat logic was broken.

## The promises, and what judged each

| Promise | Check |
|---|---|
| P1, and the brief's compatible pairs | Every state of the emulators is on a proven order. Leased groups suit each other and the permits. Two selections of a relay land at least W apart |
| P2 | A live reading has the last confirmed status, hold or order, or a later one |
| P3 | No zone's or relay's epoch falls, and an epoch has one content. Each certificate that was shown or recorded has a majority's signatures, verified outside the product |
| P4 | No lease outlasts a lost node or majority by 5 s. With quick devices and no failure, 99% of moves take under 500 ms |
| P5 | No move lands in a pickup. The emulator refuses that too, so this shows little |
| P6 | With all agents dead, no relay is leased after 5 s, and no site is limited after 15 s |
| P7 | Modes, groups, met orders, the unprotected list, events, the history and the record's instants are true, or have a doubt. No person is invented |
| Reclosing stops in 5 s | Judged while no server is in trouble |
| Standing orders, holds, tags and declarations | A feeder rests on its ordered groups, and nothing recloses under a hold or a tag. A declared feeder is `partial`. Every order finishes once all has healed |
| A person's choice | It is not undone before its release |
| Tokens | Her holds are listed under her name, none acts outside her zones, and no other action has her name |
| SCADA | A control that succeeded is in the log. An `achieved` that is online was true within 5 s |
| Switches | No tie closes on the wrong groups, under a hold, or after a lockout with no new order |

**The checker can fail.** Each of the central storms' 21 checks failed on a forged record, with shifted moves, wrong keys, wrong names or dropped holds. So did ten of the leased storms' eleven. The search for panics, the switches' checks and the single stories were not tried on a forgery.

**Not judged:** P8, and the 0.3 s on the true grid, apart from one run under the product's own checker. Nor were TLS, MMS, Modbus, inverters, islands, wrong clocks or rollouts tried.

## What was found

Each repeated on real processes, and has a test that failed before its fix.

| Find | Cause | Now |
|---|---|---|
| After standbys were added or removed, both APIs showed old groups as current. It befell 30 of 60 relays | With only some agents reloaded, a node began afresh twice in one boot, and numbered its stays from 1 again. The API dropped those as old news | The numbers never fall. `TestANodeThatStartsAfreshUsesNoStaysNumberAgain` |
| A `switched` event was up to 3.5 s late, with no doubt | A person's move was dated to the arrival of a slow answer. The driver also holds events back for a second after one that changed nothing | Both have a doubt. `TestAChangeInASlowAnswerIsNotDatedToItsArrival`, `TestAMoveWhoseEventWasHeldBackIsUnseenMeanwhile` |
| The record had a relay on its lease, with no doubt, 0.3 s after it had fallen back. That was 568 of 1,131 answers | The node vouched for a lease until T after its last pulse. This relay ignored pulses, and was read too slowly for that to show | Only a reading vouches. 0 of 1,218. `TestOnlyAReadingVouchesForALease` |

I first dated the second from the node's own word of the event. That changed nothing, since it was the driver that had held it back. My first fix of the third left 3 of 1,203, because a selection vouched in the same way.

## The last storms

These ran under `serve`, except where they give a count of processes. Every flag is listed.

| Commit | Storm | Zones | Failures | Moves | Flags |
|---|---|---|---|---|---|
| a18a4408 | Central, quiet relays, standbys, single nodes stopped | 300 | 13 | 12,897 | A late event (1) |
| | Central, polled relays, standbys, datagrams delayed by up to 2 s | 300 | 9 | 12,208 | None |
| | Central, standbys added and removed by reloads | 300 | 12 | 12,522 | None |
| | Central, no failure | 300 | 0 | 8,370 | None. All 1,007 reclosers that were timed stopped in 5 s |
| | Central, no standbys | 500 | 12 | 21,903 | A person's choice (2) |
| | Central, behind front ends | 200 | 6 | 6,958 | Three late reclosers (3) |
| | Central, standbys, 783 processes | 60 | 10 | 3,116 | None |
| | Leased | 200 | 19 | 17,153 | An old reading (4) |
| | Leased, five agents | 200 | 24 | 11,043 | None |
| | Leased, 726 processes | 90 | 21 | 6,201 | **The third find** |
| | Leased, orders that overtake statuses | 200 | 22 | 5,436 | None. 177 of 192 statuses were saved two epochs on |
| | 50 slow ties | 70 | 10 | 446 of ties | None |
| 8aeca8d9 | Leased | 200 | 19 | 16,625 | None |
| | Leased, 726 processes | 90 | 16 | 5,654 | An old reading (4) |
| | Central, standbys, single nodes stopped, datagrams delayed | 300 | 12 | | Not judged. My client repeated a forbidden release for ever |
| | The same seed, with that client mended. One more start was stopped for the mend | 300 | 9 | 12,581 | A late event (1) |

None of the four counts as a bug:

1. A person's move was dated 3.6 s late, and once 1.9 s, with no doubt. The modem had been dead for about that long, and TCP then delivered the relay's event. The API allows for a link's delay, and the history was right.
2. A person chose the very group that the node had just selected, and handed control back. The change then went on, since that group was expected.
3. Their nodes had restarted, and waited out a write for 35 s. The promise allows 41 s there.
4. A slow relay was shown on a lease 1.1 s, and once 1.3 s, after it had fallen back. The checker allows 1 s, but only about 3 s is promised.

A process for each node took up to 5,400 threads, so that layout had under a hundred zones.

## Single rules

| Rule | Commits | What was done | Result |
|---|---|---|---|
| A new log's mode | 54e837c7, f356cf23, 8aeca8d9 | 680 feeders lost their logs at rest, in mid-change or on side steps | No mode was shown falsely, nothing moved unasked, and every later order finished |
| Removing standbys | 54e837c7 | Six random sequences of reloads, on 200 feeders, with orders and failures between | No person was invented |
| Early steps | 54e837c7, 8aeca8d9 | Agents lost power 4 to 40 ms after an order for 24 feeders of 40 relays, 27 times. Nine more times, only one disk could write | Every feeder that had moved kept its order, and none moved on one disk |
| `can-stop` | 54e837c7, 8aeca8d9 | 27 questions on 260 zones, each beside some trouble. After each yes, that server was killed and an order given | Eight of nine orders finished. In the other, one thread of a second server was frozen, and no zone certified |
| The API's failover | f356cf23 | Eight kinds of failure, on 300 idle zones | Holds took 0.2 to 0.8 s, and all zones were live in 1.3 s |
| Going home | 54e837c7 | Six reasons to make way, in turn, on 210 zones | Every order finished. After three of them, 1 to 13 leaders were not home in 100 s |
| A paused agent | f356cf23 | `run --serve` on 200 feeders, with 534 pauses | Its own checker passed |
| A hung relay | d3d4757d | 160 links hung, in both layouts | It showed within 3.05 s. None that answered in 900 ms was called silent |
| Turning round | 2aa0537f | Fast trip on the way back, with W of 2 s | 4.8 s at answers of 500 ms, and **6.0 s at 900 ms, a known issue**. One run behind front ends did not start, since my relays answered at its timeout |
| A long write bound | a18a4408 | The same with W of 5 s, for 720 reclosers | All kept W + 4 s |
| Dialling again | a18a4408 | 320 connections broke while servers of agents were down | All were back 2.4 s after the failure. A quiet relay's old reading was shown with its age |
| Bypasses | 2aa0537f to 8aeca8d9 | 100 in normal, through a blackout. On two feeders, fast trip needed the relay, beside holds, people and lost logs | They were `partial`. Nothing reclosed, and no curve changed until it was reinstated |
| P4 and P6 | a18a4408 | 960 moves on 200 zones, and then every agent died | The p99 was 43 ms. Of 381 leases and 200 limits, none was left |

## Earlier storms

Six central storms of 240 or 300 zones, and two leased ones of 200, ran from 54e837c7 to a3993a9d. One showed the first find, and three the second. Three more runs ended early for faults in my scripts, and one because the kernel could not delay packets.
Five flags there and in the stories were faults of mine, and I changed the checker or the client:

- Several clients wrote to one site. With overlapping writes allowed for, none of 13,809 readings was wrong.
- The record says `user:ada`, where I expected `ada`.
- A feeder on its way from `fast-trip` to `fast-trip-head` is protected, and rightly not listed.
- A site's limit never exceeds its wish, so P6 shows only once it wishes to rise.
- The check of reclosing passed on a forgery, since failures had left it only the first seconds. It fails on a forgery of the storm with none.

## Leads that are left

- Just after a leader's server dies, `can-stop` says `no_standby` of sound standbys, since it probes them through that leader. That errs on the safe side.
- `can-stop` counted on the server with a frozen thread. I take it that the process hung only afterwards, but did not show that.
- A relay that answers in 250 ms, with a W of 300, can be leased and fall back every 4 s, for as long as I watched. Its pulses are too late to send. That is safe, but wears it.
- Leaders go home to a disk that keeps stalling, which cost up to five elections in a zone in 50 s.
- Events could take their time from the relay's own stamp, which would cure flag 1.
