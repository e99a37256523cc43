# A tie was slow to follow its request on a lossy network

It cost time. No check of safety failed.

**Found by** the audit's `switch follows`, at 758dff8 with seed 1183207130. Its rough network loses or damages a fifth of all datagrams, and delays the rest by up to 60 ms.

**How it showed.** A withdrawn tie opened after 10.5 s, and was home 10.2 s after its controller had stopped refusing writes. Of 72 such requests in six runs, only this one took over 10 s. The next took 8.8 s, and half took about 3 s or less. The check failed once more at 02475698, with seed 77970617.

**Cause.** The first 0.9 s went on a roll and the write that was refused. After that:

1. A relay that owes an answer for about three tries counts as silent. With ten relays on this network, that befell one of them about once a second.
2. A silent relay blocks the way home, so the switch goes from `Returning` to `Barred`, and back once the relay is heard.
3. The new course must be logged before the tie opens, which took up to 1 s. The answer to the last roll has run out by then, so every relay is asked again, and another may fall silent.

The switch's node reported ten changes in those seconds, which suggests five rounds.

These rules are older than this round. Two of its fixes come near them: 88520c93 asks more relays only for a tie from fast trip, and cf358983 gives a relay up sooner only if its write bound is over 150 ms. Neither applied here. The earlier release was not measured.

## Fix

A return is some twenty exchanges, one after another. Each waited out a loss for a patience that then doubled, as if the node were overloaded or dead. The false silences followed from that.

A link now knows that it is lossy, if two separate runs are missing among the last 32 datagrams from its peer. One outage is a single run, and does not count.
These are the seconds to get home at 40% loss, in the test's zone, with 200 or 600 seeds. Each row adds to the one before.

| Rule | Median | Longest | Over 10 s |
|---|---|---|---|
| A closed tie logs `Barred` only after 2 s | 4.6 | 31 | 11% |
| What a whole feeder waits for goes twice on a lossy link, as it did on a slow one | 2.3 | 17 | 1.7% |
| A repeat to a relay goes twice too | 2.3 | 15 | 0.8% |
| **The first twelve repeats do not slow down** | 2.1 | 5.9 | None |
| A relay on such a link is silent only after 1.5 s | 2.1 | 6.8 | None |

The last row was dropped, since it gains nothing and would show a dead link later. At 20% loss the median fell from 1.5 s to 1.1, and the longest from 4.9 to 2.9.

Sending every datagram twice was not tried. It would double the load on a link that loses them because it is full.

The test is `TestAWithdrawnTieIsSoonHomeOnALossyNetwork`.
