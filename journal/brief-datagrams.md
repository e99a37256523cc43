# Brief datagrams

## Problem

A relay's link carried 17 MB a day in `idle` and 57 MB in `lte`, against targets of 5 and 15. Counting the datagrams of `sim` by kind showed why.

- An exchange of a grant and its report took 221 bytes, of which 136 were the two headers and tags. Terms and epochs, which count from the time of day, took 8 bytes each.
- On LTE over half of all renewals carried a certificate, which was 40% of the bytes. The leader sent one whenever a relay's last report had an older
  epoch, and on a slow link that report is nearly always older than the last notice.
- The 8% of relays in ordered pairs are renewed four times a second, and made half of the idle traffic.

## Options

Figures are MB a relay a day in `sim`, payload both ways, with the shipped seeds.

| Design | `idle` | `lte` |
|---|---|---|
| Before | 17.0 | 56.9 |
| Brief headers and bodies; a certificate only once a notice is shown lost; the full form whenever an answer is owed | 4.9 | 19.4 |
| The full form only when that answer is late | 4.9 | 15.1 |
| **And a relay with no lease is asked every 3 s in a storm too, not every second** | 4.9 | 12.5 |

Not built:

- Asking less often. To reach 5 MB that way a lease would have to outlast P4's 5 s.
- Sessions, with a short number in place of the boots. That needs a new argument for replays across restarts.
- Each body as its difference from an earlier one. Both ends would keep several bodies for each peer, and nanoseconds do not compress.

## Why it is safe

The tag is computed over the whole header, as IPsec does with the high bits of its sequence numbers. The receiver guesses what was left out, and a wrong guess is only
a lost datagram, of which the protocol assumes any number. So the link's guarantees, and the models, stand as they were. Times are rounded towards the safe side: leases
and assurances down, what remains up. That costs a lease at most 2 ms.

## Price

A lost notice is now repaired at the next renewal, up to 3 s later. On four seeds of `lte` the p99 of `all` went from 313-328 ms to 328-334, and its longest sample from 2.3 s to 3.3.
`switching` did not change. Headers of UDP and IP, 28 bytes each, are now nearly as much again as the payload, so further cuts must come from fewer datagrams.

## Spending a little again, on moves

On LTE a restoration's permit had a median of 0.7 s and a p99 of 2. It waits for some 140 datagrams in about eight rounds, so at 1% loss most restorations lost one, and each loss costs
two round trips. On a link slower than 30 ms, a step of a change and the answer to a certified grant now go twice. In `sim`, with 8 restorations a second under the storm's churn, on four seeds:

| p99, ms | Once | **Twice** |
|---|---|---|
| A restoration's permit | 1,704 to 2,359 | 848 to 877 |
| A whole feeder | 1,303 to 1,810 | 655 to 660 |

The test bed loses each datagram independently. A real link loses them in bursts, and will gain less. Asking again sooner, under a new number, was not built: the
leader would then wait for the later answer in every wave.
