# The record is dated by the clocks that agree

## Problem

Entries had the leader's time of day. One that was a minute slow wrote over the minute before, and its later term won, with no doubt.

## Options

These were reasoned, and the last was built.

| Option | Trouble |
|---|---|
| Doubt wherever two words overlap | Misses a fast clock, and turns good answers into doubt. Kept as a last check |
| Date by the steady clock from the term's start | A new leader starts from its wrong clock, and 50 ppm is 4 s a day |
| Doubt unless every clock agrees | One follower's clock would spoil the record for as long as it is wrong |
| A majority of the agents | Two that share a bad time server would be believed |
| **Three clocks outvote one, and the API's is never outvoted** | Two datagrams from each agent every 2 s |

The link already bounds when each message was sent, so a reading needs no exchange of its own. Clocks that agree narrow what is vouched for only by a
difference that is proven. Narrowing by the round trip would have added doubt to every switch on a healthy radio link.

## Found on the way

- A hold was taken as known for as long as its leader wrote anything, which a thawed leader still does. It is now known only while a majority confirmed that leader.
- An epoch that was written late could hide a later hold from a search of a large file.
- 100 clients timed out because each search decoded the same megabyte 18 times: three copies on three agents, on two tours. A larger share of the wait would not have helped.
  Keeping decoded lines took all 100 from 39 failures at 5 s to under 2 s.
- The moves that were left out under loss were missing from the events. The record already had doubt for them.

## A thousand seeds, and what the record costs

    go test ./internal/systemtest/record -run EveryAnswer -v -record.seeds 1000 -timeout 2h

Each seed runs the deployed nodes for about 90 s of virtual time, with holds and modes, up to 50% loss, clocks wrong by 0.15 s to 45 h, full disks, crashes and pauses.
It then asks about each side of every switch and epoch, and other times at random, and compares the answers with the devices and the certificates.
On commit d382832, seeds 0 to 999 had 50,576 switches and 436,080 questions. No answer was false without doubt. The group was checked and sure in 170,503, and the hold and mode in 290,106.

With 300 changes of mode, 1 MB, in the seconds asked about, 100 clients at once were all answered in 1.1 to 1.9 s. Those were three runs of
`EPOCHRELAY_REAL_CLOCK=1 GOMAXPROCS=2 go test ./internal/hosting/api -run BusyRecord -v` on commit 2286b6b, with every node in one process on a busy AMD EPYC.
Thinning took an idle day from 4 to 7 MB down to 4 to 12 KB, which puts an idle year of 1,000 feeders under 30 GB on all agents together.
