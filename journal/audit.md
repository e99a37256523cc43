# The audit

## Its own devices

Polling the shipped emulators would read a primary and its backup at different moments, and a wrong
order of two switches lasts about a millisecond. So the audit is the relays and inverters itself, and
writes every change under one lock. The cost is that it shares their fate on a busy machine, which is
why it records its own stalls.

## Can it fail?

Four of the search's planted bugs were built into the program, two at a time, and deployed. Three were
caught at once: a primary that slows first, one zone that permits alone, and a restarted site taken for
a duplicate. An agent that keeps its own log on recovery was not, since random wipes never left an epoch
on one disk. The `strand` failure does that, and then two contents for one epoch appeared.

Thirteen more were planted, in two builds, for the checks of the API, monitoring, replays and the record:
among them a site's hold ignored, `Last-Event-ID` ignored, one day too few kept, a failed write
acknowledged, and a link that ignores the receiver's boot. One whole live run caught each.

## One wider cluster

Five agents, TLS and `ctl` could each have had a run of their own. They were put into the one live cluster
instead, so every old check covers them too, and `all` grew from 3 min 45 s to 4 min 53 s. Stolen keys
stay with the protocol's tests: speaking as a node needs the wire format, and a second copy of that would
be longer than the rest of the audit. Failures one at a time found nothing new. The hold, the record,
the late event and the 504 below each needed two at once, which is why `late order` and `gale` exist.

## What it found

| Finding | Outcome |
|---|---|
| A hold was confirmed while a grant was on its way, and two relays then left their defaults for up to 3 ms. One live run in about six showed it | The leader now says whether a relay is settled. A protocol test covers that; the live audit meets the race only by luck |
| A release that was delayed on its way to a follower undid a later, confirmed hold once that agent led. The relay left its default within 0.1 s. The link's rule that only the newest message counts was not enough, since that agent never heard the hold | An order counts only if sent in the leader's term, and needs an epoch of its own. Numbering orders in the log would also do, but boots of the API have no order |
| A gateway died just after a move, with its report lost. The record gave the old group with no doubt until the relay was pinned. It showed once in 1,100 answers under `gale` | The query doubts a group that was assigned and never reported. Doubting every assigned move was simpler, but would doubt each pickup, which is when the record is asked |
| A view that waited 0.7 s for a paused API put a switch's event 0.7 s late | The API keeps each agent's clock by its least delayed view. Keeping only the leader's failed again when a new leader's first two views were both late |
| After a stall, the API measured a round trip of over 5 s to two sites and repeated nothing for that long. Statuses that were saved in 2 ms got 504, 16 s after the last failure | Repeats are at most 250 ms apart |
| A reload with a bad token file took the new keys, and logged `not reloaded`. `RelayInactive` was said to cover a relay that cannot be read, which is silent instead. Nothing tested dwell times or budgets. These were found by reading | Fixed; corrected; now audited, and they held |
| A relay that was 100 ms late recorded its own pause, which excused it and took its samples out of the percentiles | Removed |
| Behind a late breaker, a backup could trip far ahead of its curve and pass | The excuse needs a trip no earlier than its settings give |
| With loads in grounded wye, on three utilities of 8 feeders, 16 of 24 transfers were refused and the gain fell from 6.0-7.2% to 0.4-2.4% | The figures for such loads stand beside the others |
| Samples held up by a pickup are left out of the percentiles. In a simulated storm the 99th was 17 ms without them and 409 ms with them | The audit shows both |

## Its own false alarms

On 1,400 seeds of the search it differed from the checker only where it was wrong itself. It took a
relay that came into service in mid-fault for a working primary, and asked for adaptation where the
table allowed none. Elsewhere it expected a released site's limit to be its nameplate, where it is its
wish, and an answer to a request that waited 1 ms. It also wanted a deaf relay shown as silent, though such
a relay still reports its own fallback, truly, and no silent relay in a calm zone, though a gateway is silent
through a pickup that comes between a grant and its write.

The last audit raised two more. It wanted a change of 3 thousandths reported, inside the documented deadband. And on
240 machines it wanted the last report of a site acknowledged, though the site's machine was lost for good
in that instant. Each check was corrected, and then read by someone else.
