# A relay with no watchdog gets one group

## Problem

A real relay stays where it is when its gateway dies. The first idea was to plan its pairs as
independent, so that it needs no place in the order of fallbacks.

That covers its primaries falling back, and not the grid changing. Its groups are proven for an
envelope. When a zone goes silent, P6 frees every site within 15 s, and the stranded group must then be
right at nameplate and under every transfer.

## Options

| Option | P1 | P6 | Gain at that relay |
|---|---|---|---|
| Independent pairs, all groups | Broken once sites rise | Broken: it is not on the fixed setting | Most |
| The same, and no permits while it is silent | Broken once the promises run out, after 13 s | Broken | Most |
| Only the groups that are valid at nameplate | Holds | Broken | Almost none |
| **Only its default** | Holds | Holds | None |

In the storm scenario's grid (4,800 relays), planned with independent pairs throughout, 27 of the
3,060 groups below a default are valid with every site and transfer at its top. So the third option
keeps 0.9% of them, and is not worth a third kind of relay.

## The watchdog is a countdown

A heartbeat with a fixed timeout falls back that long after the gateway dies. The lease ends anywhere
from at once to a whole hold later, and an ordered pair is broken by a primary that is early or a
backup that is late. So the gateway writes the time left. No allowance for drift is added: part of the
lease passes on each of two clocks within 1%, so the whole is within 1%.
