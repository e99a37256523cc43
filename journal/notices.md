# Notices carry vouchers, not signatures

## Problem

With a process for each node, Larkspur at 500 changes a second missed 50 ms by a wide margin. Each change
reaches about four zones and each epoch 40 relays, so two thirds of all messages were notices to relays that
stay where they are. Relays used 11.3 of the run's 16.3 cores, and Ed25519 arithmetic led the profile: two
checks a notice, at 51 µs each. Packing hid this, because a pack checks each signature once.

## Making a notice cheap

| Option | A relay's check | Outcome |
|---|---|---|
| The certificate | 102 µs | Before |
| The leader's word alone | None | Not built: one key could raise a relay's epoch past every true certificate |
| Only the followers' signatures, since the link vouches for the leader | 51 µs | Not built: half of too much |
| Check the certificate only when the epoch is next needed | None | Not built: the relay would report an epoch that it had not checked |
| **A MAC from each follower for each relay, carried by the leader** (fd3fc62) | 0.2 µs | Chosen |

Real processes, one for each node, 500 changes a second, seed 4412, on 32 cores shared with other work:

| | p99 ms, switching / all | Cores | A relay's MB a day |
|---|---|---|---|
| Certificates | 87 / 98 | 18.2 | 279 |
| Vouchers | 63 / 61 | 9.8 | 113 |

Making vouchers takes 1.3% of the agents' time. A voucher is 64 bits so that those of 60 relays fit one datagram; a guess
can be tested only by sending it. Moves keep the certificate. They are one message in a hundred, and a
signature can be shown to a third party, which the history and the retained record rely on. A relay used to
remember the group that its epoch named, and would return to it unchecked. It now checks at every move, so a
voucher can never lead to one.

## Pacing

The wait for a paced notice then set both p99s: a switching sample that a later change undoes also ends with a
notice. `sim`, 500 changes a second, seed 501:

| Interval after a burst of 12 | p99 ms, switching / all | Messages a second |
|---|---|---|
| 25 ms | 30.9 / 36.3 | 89,300 |
| 25 ms, and then wait for the epoch in flight | 26.2 / 31.9 | 89,300 |
| 15 ms | 21.1 / 25.4 | 94,500 |
| 15 ms, and then wait for the epoch in flight | 20.6 / 21.5 | 94,500 |
| **10 ms** | 16.8 / 15.4 | 96,600 |
| No pacing | 16.8 / 15.4 | 96,600 |

With vouchers and 10 ms, three runs with a process each on a quiet 32-core machine gave 24/22, 25/22 and 28/28 ms,
on 10 to 11 cores (3374948).

The price comes under overload: at 8,000 changes a second `sim` sends 409,000 messages a second, against 248,000
at 25 ms. Packed by 250 at 16,000 a second on the quiet machine, two seeds:

| Interval | p99 ms, switching / all | Worst zone | Elections |
|---|---|---|---|
| 25 ms | 293/297, 258/257 | 424, 340 | 0, 0 |
| 10 ms | 238/245, 247/254 | 409, 672 | 2, 4 |

The interval grows with the round trip to the relays, which is what holds that down. It was at least twice the
round trip, so an unloaded 7 or 8 ms already paced a hot zone. It is now 10 ms plus twice the excess over 10 ms.
The p99 of `all` at 500 a second:

| | Twice the trip | Twice the excess |
|---|---|---|
| `sim`, 3.5 ms links, seeds 911-913 | 35, 37, 33 | 25, 25, 25 |
| Packed by 250 on the shared machine, seeds 904-906 | 34, 31, 30 | 26, 46, 25 |

## What is left

A wrong guess: the leader walks its whole zone after every message, and that was expected to matter. On real
processes it is a few percent of the agents' time, so it stays, and keeps the leader simple. Sending takes 28%,
the disk 11%, and signatures 10%. A relay's profile is flat: what it pays for now is being woken.
