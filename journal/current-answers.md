# What the API and the record may call true

## Problem

A reading was `live` if any leader had answered in the last 1.5 s. So it could lack an epoch that the API had just confirmed,
and a deposed leader passed. The record took silence for "nothing changed", and dated a fallback from when a frozen gateway woke.

## Readings

| Option | Cost | |
|---|---|---|
| Remember the epochs that this API confirmed | None | Misses those that sites with devices were told, and any from before a restart |
| Trust the leader for a lease | None | Elections here take 25 ms, and would have to wait the lease out |
| An epoch for each reading | A sync and signatures | Moves the epoch that is being read |
| **Answer after a heartbeat that followed the question** | One round trip among the agents | Chosen. Stamps already use this evidence |

The polls that feed the events wait for the next ordinary heartbeat, and so cost no more messages. Only a reader hurries one.
A reading of 1,200 zones is paced. At 50 zones each 10 ms the console's first page took 356 ms, and at 120 it takes 274; with the old cached
readings it took 173, in an earlier run.

Orders also had to take effect once. Each was repeated until confirmed, so a hold and a release could alternate, and
readers saw more changes than there were orders. The log now has the last order's number, and a zone gets one order at a time.

`TestReadsAndOrdersAreLinearizable` has 15 clients on real processes, through pauses, partitions, deposed leaders and kills, and
gives porcupine seven registers. It runs no relays: their groups are reports, and not registers. One run had about 2,800 confirmed orders
and 2,300 live readings, and all seven passed. The same test on af57824 (`-linear.program`, `-linear.example`) fails six; only the
site's own node passes.

A wrong guess: orders that failed were first left open for ever, and the checker did not finish. They now end at the next confirmed order,
and are dropped if no reading can have seen them. Both make the check stricter.

## The record

The first release listed reasons for doubt, and a case that was not on the list had none. Now there is doubt unless a node vouches.
Only the node knows when it last read its device and last pulsed it, so it reports its last two stays, each with a date and
the span that it vouches for. A leader's own bounds on the lease were the alternative, but a new leader has none.

The price is about 50 bytes in each report, and a line every 5 s in an idle zone's record. The old list stays for old files.

A search read three days of every copy, twice at each agent, and an agent dropped a question that came during another. Searches now
queue, six to a zone, and find their lines by bisecting on time. An index in memory was the alternative, but a cold one has to
parse all 90 days on the processor that also renews leases. A test compares the excerpts' answers with those of whole files.
