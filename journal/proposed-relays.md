# Where to propose relays, and what they must see

**Problem.** With relays placed only to cut interrupted load, and limits of 2 and 20 ohms, the 13-, 123- and
8500-node feeders were all refused. At 4.16 kV, 20 ohms draw 120 A. On the 8500-node feeder even bolted faults were
beyond three backups.

**Fault resistance.** One option was to lower it until a plan exists. That always passes, so it states no
requirement. The limit is a rule instead: the resistance that draws six times the load. The planner's refusal says
which lower value would do, and the engineer decides.

**Placement.** Relays are first added where a fault is under an estimated pickup, a multiple of the load and
capacitor current. On the 8500-node feeder:

| Placement | Highest ground resistance with a plan |
|---|---|
| By interrupted load alone | None |
| By reach, greedy, multiple 4, shortfall squared | None |
| The same, with each choice made again in turn | 0.7 ohm |
| As the last, shortfall not squared, multiple 3.6 | 0.15 ohm |
| As the third, multiples 2.3 to 3.6 | None, or bolted only |

None reached the rule's 2.33 ohms: with six relays in series, one stretch of trunk misses by about 5%. The multiple
of 4 was tuned on that feeder and on EPRI's J1, which is also refused. On the 13-node feeder it put a relay on every
line, and the mean operate time went from 325 to 495 ms. So 2.5 is tried first, and 4 only if that needs 20 relays.

EPRI's ckt5, ckt7, K1 and M1, and the European low-voltage feeder, were not tuned to, and have plans.

Placement by load alone is the parent of commit cde46dc, and the greedy one that of 4b004a2. The other rows changed a
constant, and were never committed.
