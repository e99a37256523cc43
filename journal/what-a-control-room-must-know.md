# What a control room must know on a day of fire risk

A control room could not say that a feeder was switched abnormally, list the lines that a fast trip had not reached, or see a crew's hot-line tag.
Each console also read every zone for itself. Except where a time is given, the options were weighed by reading the code.

## Readers share a round

A cache would answer with a reading from before an order that the reader had seen confirmed, against P7. So a reader joins only a round that has yet to begin.
Rounds rest 1 ms for each zone, and at most 250 ms. Beyond 480 zones a round rides on the polling, and hurries no leader.

`bench/orders -feeders 900 -rounds 3 -plain-only -consoles 100` ran once for each side, with everything on four cores of a busy machine:

| With 100 readers | a74d78d6 | 24b4328d |
|---|---|---|
| An order for all, of six | 3.5 to 4.3 s | 1.9 to 3.4 s |
| A reading, median | 0.73 s | 0.56 s |
| A reading, 99th percentile | 1.48 s | 1.07 s |
| One reading with no others | 0.08 s | 0.35 s |

The last row is the price. Other changes lie between those commits, so the gain is not that of the rounds alone. At 300 feeders no gain was shown.

Pages were timed five times each in Chromium, on 3,600 feeders with stand-in agents, where every feeder had a warning and was short of its fast trip.
The medians were 0.74 s to open a feeder, 0.86 s for the unprotected lines, and 1.18 s for the utility, which misses the aim of a second.
Most of that was the layout of two lists with a row for each feeder that is held up. The first page now cuts them at 100, and links to the rest.
With every feeder stalled under a standing order, the median of nine openings fell from 1.43 s to 0.85, on four cores of a crowded machine. The API takes 0.43 s of that.
Beside 100 readers, a reading of the utility took 1.4 s.

## Abnormal is a note, and no hold

A hold keeps a fast trip on and stops a switch that is under way. Both are wrong for abnormal switching: it may last for weeks, and to stop a transfer leaves its load dark.
So it is another subject of the notes that holds use, with their ids, authors, release and recovery, and with its own effects.

Switchgear shows whether a transfer has begun. But an operator opens a section before asking for its tie, so there a request counts as new if the tie has rested since the declaration.
An operator who opens the section after the declaration is declined, and must close it again.

The checker of this rule at first could not fail. It dated a declaration by its epoch, and a leader declines before that is certified. A planted bug showed it.

## A tag is a note that the leader writes

If the tag were only in a relay's reports, a node that restarted beside an unreadable relay would drop it, and reclosing would return under a crew.
In the log it outlasts that and any election, and goes through the rule that keeps a held feeder in its mode. It stops no switch, since the relay itself enforces the tag.
That was too simple. A hand-operated tie that was asked for on the way back from fast trip took a tagged feeder through normal, and it reclosed. So a tag now stops a switch whose mode lies beyond normal, while the relays are still in the mode that the tag keeps.

## A bypass at rest

A change that went on without a relay already ended at rest with that relay out. So allowing the declaration at rest adds no state, and asks only that the present mode spares the relay.
When the simulated operator always asked at rest, the case of a planted bug in the middle of a change no longer showed it. Now only a `planned` bypass does so.

Neither abnormal feeders nor tags have a model in Spin. They have planted bugs, and chapters in the audit.

## Lists of ties

`ctl positions` sends one request for each tie of its list. A route for a whole list would need its own rules for repeats and for partial failure, which each tie's request has already.
