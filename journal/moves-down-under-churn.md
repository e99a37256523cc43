# Moves down that starve

## Problem

Seeds 11029105 and 11159333 missed P4 for 2% of their moves, by up to 188 ms. Their inverters take 100 ms to obey, and each site changed about every 40 ms. A site counts at its old level until
it has obeyed a fall, and could rise again under that cap without asking. So one site or another was always above its wish, and a relay waited.

## Options

Measured on 1,200 seeds with such inverters, 20 to 160 more changes a second, and no failures.

| Option | Moves over 250 ms | The slowest | |
|---|---|---|---|
| None | 2,751 | Over 500 ms, 11 times | |
| Hold back permits once a relay has waited 120 ms | 1,984 | 527 ms | A site that has yet to obey needs no permit to rise again |
| **That, and have sites give up caps above their wishes** | 839 | 423 ms | Chosen |
| Always give up the cap at a fall | Not built | | Every flicker would wait for the inverter, which takes seconds on real ones |
| Assign groups for the caps, and not the wishes | Not built | | The relay would hold a new epoch sooner, but be no faster |

A rise may now wait up to 360 ms longer. No figure of `sim storm` changes, since no relay waits so long there.

## A late pulse

Seed 11228722 had another cause. A move that a relay refused in a pickup was counted as its renewal, so the next was skipped. With W at 500 ms the following pulse came too near the timeout
to count at once, and a move waited behind it. A move now counts as a renewal only once it has been made.
