# Ties on a fire day

## The problem

A feeder in fast trip declined every transfer. A utility keeps most feeders there for months, so it could restore a section only by ordering both feeders to normal, where they reclose.

## The options

| Design | Why not, or why |
|---|---|
| Go through normal, with a one-shot copy of every group on the way | Each recloser would need copies of its default, its bridge and its end. Most have one group left at best |
| Turn reclosing off in the ordinary restorations of feeders with fire risk | It changes every other day, and the way there still leads through normal |
| One more mode for the pair of feeders, which both agree on | The switch would have to carry the choice to zones that it asks in turn, and keep it through restarts |
| **A mode for each feeder that starts from fast trip** | Most relays stay where they are, and the median change moves two or three. Each zone chooses by its own log |

Only the last was built. Each feeder's mode is proven beside both of the other's, so no margin rests on the two agreeing.

We first took that to mean that they need not agree at all. That was wrong. The tie's recloser belongs to one of the feeders, and in half of the transfers it is the supplier's device that clears
the first lines of the other. So each zone tells the switch whether it serves it from fast trip, and the switch refuses a supplier that does not, if the feeder to be fed does.

## What it gives

These are for 60 mixed feeders of six relays, all with fire risk and six groups (grid seed 11). They have 42 restorations.

| | Have the mode | Median longest time, s | The ordinary restoration's, s |
|---|---|---|---|
| Suppliers | 10 | 1.71 | 1.92 |
| Feeders that are fed | 8 | 1.55 | 1.55 |

So it does not reclose, but it is hardly faster than any restoration. The supplier's pickups must be above two feeders' load, and it must trail the other feeder's ordinary groups too.

Groups are the limit. Of the 32 suppliers with no such mode, 26 ended on a relay that would need a seventh group. 35 of the feeders that are fed had room, but that is of no use without their suppliers.
Letting the supplier's reclosers rest, on a group that they often have already, took the suppliers from 8 to 10. Giving up `fast-trip-head` would free a group on most heads. That was not
tried, for the reason in [side steps](side-steps.md). On generated feeders in general, six groups are enough for a fifth to a third of the restorations, and eight for nine in ten.

## Tests

`models/fireday` has the zones' and the switch's rules. The search gives most seeds of each grid that has such a mode a long order with ties under it, beside their other plots. It found the two planted bugs after 7 and 243 seeds.
Those draws also showed a false alarm of the checker's (seed 10958). An island that is withdrawn, and that an open tie keeps from returning, was called unfollowed though every relay was on its group for it.

## What a second reader found

With three sites on each of those 60 feeders in place of four, six groups give 14 of 41 restorations the mode on both feeders, and eight give 37. Three more then have it on the supplier alone.

Real processes with and without switchgear met holds, lockouts, bypasses, ends of orders, killed agents and lost logs. The faults were in code that still took normal for the only mode that another can start from.

| Fault | Test |
|---|---|
| After a lost log, `begin --mode F2-to-F1` counted as an order for normal. Unless a log remembered a standing order, both feeders reclosed once the tie was returned, though they were held. The API itself advised that name | `TestBeginningAZoneWithItsTiesNameEndsNoFastTrip` |
| With one relay off its group, the remedy was to set the others to the ordinary restoration's, which reclose | `TestNobodyIsToldToSetGroupsThatRecloseUnderATieOnAFireDay` |
| A silent relay kept switchgear at home, and the tie was blamed. Its bypass was judged by what fast trip spares, and not by what the restoration does | `TestARelayThatKeepsSwitchgearAtHomeOnAFireDayIsNamed` |
