# Leases as heartbeats

## The problem

The released gateway wrote the time left on each lease into a countdown in the relay. No manual that we found offers one. The seeds and
the models ran another relay altogether, which stopped with its node. So nothing tested what a utility would deploy: a primary that lost power came up on its
default under a fast backup, and a relay that ignored its countdown was leased all the same.

## What a fixed timer costs

With a countdown, a lease had one deadline. With a timer of fixed length T it has two, and the node can write only in the first part of a
lease (its *window*, the lease less T and W), because a later pulse would outlast the grant. A primary's T must cover its backup's whole lease
and stagger. So each level of a chain costs a window and a W more than before. Two ordered pairs used to fit if their staggers summed to 3.0 s, and now 2.63 s.

| Option | Result |
|---|---|
| One window of 400 ms for all | The simplest. Every chained relay is then renewed about four times a second, and LTE only just fits |
| Give each primary the longest T that its lease allows | The same: the slack goes to backups that do not need it |
| **The widest window that the zone's chains allow, 400 to 1,600 ms** | Chosen. Only zones with two long staggers in series pay the fast renewals |

These were reasoned, and only the last was built. The gain on grid seeds 301 to 305 did not move by 0.1 point.

A first draft allowed for drift at each hand-over: device to node, node to leader, leader to backup, 240 ms in all on a 4 s timer. But a time measured
partly on one clock and partly on another, each within 1% of the truth, is itself within 1%. The node now reports in the device's own time, and only the leader converts.

## When a pulse counts

The design said: when a later read shows the leased group. That is not enough. A relay may acknowledge at once and act W later, so the timer can run out
between the read and the effect; and a pickup hides a timer that has already run out. A pulse now counts at once only if the last one still has more than W to run, and
otherwise only once the relay is still on its group a stagger later. The first version made do with a reading that showed no pickup, and its model agreed; the seeded search then
drew a pickup that the relay did not show (1 seed in 9,000). The model now hides every pickup, and fails without either half (`PULSE_IN_TIME`, `PULSE_OUTSIDE_PICKUP`).

No rule can cover a pulse that is accepted and ignored. Commissioning witnesses that pulses work, and two early fallbacks in a row revoke the pass.

Two more rules came from writing the node down. A grant's deadline must wait for its selection to be confirmed, or a refused move to a slow group lengthens the fast
group's lease. And a reading of the default does not confirm a write of the default, since the relay may have got there by itself with the write still to come.

## A dead watchdog

The design takes the pass away when a relay is seen past its deadline and stagger. Waiting that long to see it would break P1 in the meantime. The node selects the default as soon
as the timer must have run out, and takes the relay's acceptance as the proof: a relay that is still blocked refuses.

## What it costs in time

A move takes the device's 5 ms more for each wave, and a pulse that is in flight can add up to 5 ms. In the three-relay story the last relay moves at 23 ms, against 9.

## Inverters

The released gateway wrote a revert time of 14 s four times a second until the promise ended. A gateway that died just then left the limit for 14 s more: 21.8 s in all was measured. The revert time
is now the rest of the promise, rounded up. Rounding down would let a later write shorten what an earlier one was trusted for. Where any message restarts the timer, the node rewrites it about every 1.3 s, so that it never reaches more
than 1.75 s past the promise.

A fall used to be reported only after the inverter had obeyed. The leader already counted a site at its cap and assigned by its wish, so the two are simply reported apart: the
epoch is saved while the inverter obeys, and only the moves wait. Trusting a low output without waiting was turned down, because the sun can return before the limit is in force.

## Slow links

The first version kept the countdown's test of whether a lease can be kept, which charged two round trips for each ordered pair below a relay. With the head's lease now about 1 s, that
pinned it on LTE: 84 of 1,406 moves never ended, and the gain fell from 7.4% to 3.8%. But each primary's pulse starts a fresh T, so depth no longer adds up. Without that term every move ends, and the gain is
the oracle's (`sim lte`, seeds 1 to 3). On radio mesh no ordered pair fits, and the gain of 3.6% is lost; a plan made with `--scheme independent` has long leases throughout.

## After a person hands back

The node first took "control handed back" to mean "return it", and selected the default. The audit objected: a line crew may choose a fast group with no reclosing and turn the key back to remote, and we would have
slowed that relay in silence. Now only a leased group ends by itself. Any other needs an operator's release of that one relay; an order for a mode, which may go to a thousand feeders, does not count.
