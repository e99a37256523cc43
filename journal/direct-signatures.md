# Followers sign straight to the relays that move

## Problem

A move took four hops: site to leader, leader to follower, back, and leader to relay. The third only
carries a signature that the relay could have had directly. An earlier costing put the price at twice the
notices, which is true only if every relay is told.

## Options

| Option | Outcome |
|---|---|
| The leader collects, then grants | Four hops |
| **The leader grants ahead with its own signature, and followers send theirs to the relays that move** (780f3ec) | Three hops, for up to 1% more messages |
| Followers grant | Not built. Only the leader knows what each relay may be on, so they could not order the waves |
| The same shortcut for notices | Not built. Notices are two thirds of the traffic at 500 changes a second, and it would double them |

Larkspur in `sim`, before (cba5ffd) and after (654e6ce). Times are `settle_ms.switching` in ms.

| Line | Seeds | Median before | After | p99 before | After | Messages a second before | After |
|---|---|---|---|---|---|---|---|
| Storm | 7111-7113 | 10.4 | 7.8 | 16.0, 16.5, 16.5 | 13.5, 14.0, 13.8 | 26,500 | 26,600 |
| 500 a second | 7211-7213 | 10.6 | 8.0 | 18.8, 20.3, 19.1 | 16.3, 18.4, 16.3 | 90,300 | 91,200 |
| LTE | 7311-7313 | 159 | 119 | 317, 375, 307 | 287, 281, 317 | 40,200 | 40,300 |

`settle_ms.all` did not move, since notices still take four hops. On real processes, packed by 250, on a
32-core machine that was busy with other work (cba5ffd and fb6a940, seeds 8201-8203):

| Line | Median before | After | p99 before | After |
|---|---|---|---|---|
| Storm | 12.3, 12.4, 13.2 | 9.0, 8.8, 9.6 | 19.5, 18.1, 22.3 | 16.3, 14.6, 16.6 |
| Loopback | 2.3, 2.4, 3.0 | 1.8, 2.5, 2.1 | 7.9, 7.2, 15.1 | 11.2, 12.9, 7.4 |

The loopback p99 is that machine's noise. It was kept for a quarter off the median and about a seventh off
the p99, wherever links have a delay.

## Why it is safe

The rule never depended on the certificate: a grant widens what a relay may be on when it is sent, and one
that waits at the relay is only a late message. So the switching model needed no change. The relay still
checks a whole certificate before it moves.

What is new is that a relay can hold an epoch that its leader does not. If it then restarts, the leader's
certificate is older than the epoch of its last life. The leader therefore names no epoch to such a relay
until it has caught up; `ahead_test.go` fails without that.

The recovery model did need a change, since it counted signatures only while their leader led. A relay goes on
counting after the leader has restarted. With three agents the entry is still never lost, but only because the
link drops what an earlier boot sent. With five it can be: the leader and one follower sign and lose their
disks, that follower recovers, and only then does the entry reach a third. Nothing was acknowledged, and the
next leader's empty entry takes that number, so no promise is broken. `ahead_test.go` plays it.

No number gets two contents that way. A leader sends its signature ahead only once it has a certificate of its own term, and has one entry in flight. So the entry
before the lost one is committed, and every later leader has it. Any other entry at the lost index is therefore the first of its term, which is empty, and is no epoch.

## What it costs

- The history needed a `completed` record. Without it, 66 seeds of 3,000 failed P3: the leader had failed
  before it could record a certificate that a relay had used. Both checkers now test a relay's certificate for
  signatures, disks and one content. With it, none of 5,000 failed, nor of 1,200 with a procedure under way.
- The retained record has the same gap, and names another epoch for that group, or none.
- Relays follow more of the short-lived epochs: 6% more group changes on LTE, and 9% on radio.

## Wrong guesses

- A grant that went ahead was taken to be either answered or repeated. If the signatures were lost and a new
  wish barred the move, it was neither, and the relay counted as possibly moved until its next renewal.
- A renewal voids a grant that waits, so at first renewals were held back meanwhile. On radio that caused
  13 fallbacks in 30 runs of a minute, against none before. Renewing regardless costs one hop now and then,
  and no fallback; it also made an exception for slow chains (fceb4ea) unnecessary.
- A move of 115 ms looked like this change's fault, but was older. A relay that was still blind refused, and
  its report that it was free overtook the report that it was busy. The leader took that for a lasting refusal,
  and waited a quarter period. It now waits only after a second refusal.
