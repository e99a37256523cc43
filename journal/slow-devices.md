# A slow device was read without end

## Problem

A trial with reclosers behind links of 40 to 120 ms showed 18 to 20 requests a second to each idle one. A recloser that was released in a fast trip went on reclosing for a minute.

A leader repeats a grant after twice the link's round trip and 25 ms, which ignores the device. Each repeat has a new number, and ends in a reading. So every answer was out of date, and caused another repeat.
A repeat that only asked for a report also replaced a move that was waiting for its reading. The search had never drawn a slow answer.

## Options

The figures are from three relays in virtual time, with W = 50 ms. "Release" is the longest of six.

| Answers take | | 40 ms | 120 ms | 500 ms | 1 s |
|---|---|---|---|---|---|
| As released | Readings a second in fast trip | 24.4 | 8.3 | Never reached | Never reached |
| | Release | Over 60 s | Over 60 s | | |
| The leader times its answers | Readings a second | 1.0 | 1.0 | 1.5 | Never reached |
| | Fast trip | 0.5 s | 1.8 s | 33 s | Over 60 s |
| | Release | 0.05 s | 0.2 s | 6.6 s | |
| **The node says that it waits** | Readings a second | 1.0 | 1.0 | 1.0 | 0.5 |
| | Fast trip | 0.5 s | 1.9 s | 4.1 s | 6.1 s |
| | Release | 0.05 s | 0.2 s | 1.3 s | 3 s |

Timing the answers was tried first, and was on main for a while. It cannot tell a slow device from a lost datagram, so it put repeats off where they were needed: at 40% loss, 30 of 200 returns of a tie took over 10 s, against 23 without it.
It also left a slow relay silent after 300 ms, and a silent relay is granted no move.

A repeat could have kept its number instead. That was not built: a renewal has a newer stamp, so it is no repeat, and would start the loop again.

The node knows how long its device takes. It already had a message for a slow write, `Working`. It now sends that for a slow reading too, with the time, and again until it has the answer.
A quick device costs nothing more, and a slow one a datagram for each grant. If that is lost, the leader asks again as before, at the price of one reading.

## What the search then found

One seed in 25 now has slow answers, and `Overread` is a new invariant. The first 300 such seeds had 41 failures, none of safety.

| Cause | Rule |
|---|---|
| A renewal was due in each sweep, sooner than the device could answer | A relay with no lease gets as long a rest as its reading took, up to 1 s |
| A move that churn kept changing never got past its first reading | A node that is at work is sent nothing, not even another move. It could not start on that any sooner |
| A relay too slow for a lease was granted one again and again, or fell back every few seconds | It is `slow_device` unless three answers fit in T, and in the lease's window |
| A slow link passed for slow writes, which are tried again only after up to 30 s | A write is timed against a reading |

A test found one more. With answers in 1 s, a node thought that it had not been watching its person, counted a new choice with each reading, and so voided every release.

The node first gave the shorter of its last two readings, since the longer may be a frozen node's. But a reading that waits for `alive` takes anything up to one step, so a sound relay was silent now and then, and its fast trip flickered.
It now gives the longest, counting the one under way. Only a gateway's own timeout could then tell a slow answer from none, and with one of 10 s a dead link passed for sound as long. So a reading that has taken 2 s is silence.

A test with real protocols showed that three readings are not the whole measure of a lease. A pulse takes up to four round trips, and a relay at 330 ms fell back and was leased again every 2.5 s, with no alarm.
The leader used to call it silent, and so rested it. Now two writes must fit too. The node tries that again by pulses on the default, which wear nothing, and at once when its readings become twice as quick.

**Leases.** No bound changes, since the rule only sends less. A renewal waits for the answer to the last, which costs one round trip of the link. A head with T = 0.4 s keeps its lease with answers in 120 ms.

The tests are in `protocol/slow_answers_test.go`, and the rule is in `models/slow`.
