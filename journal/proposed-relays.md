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

## Fitting to the planner

**Problem.** Once pickups had to ride through cold load and wait for service transformers' links, the rule above failed on
ckt24, J1 and the 8500-node feeder. Its chains of six, built so that every backup reaches, were the cause: each relay in series adds
about 110 A of imbalance to the ground pickups before it, and takes 0.3 s from those beyond.

| Option | 8500-node | J1 | ckt24 |
|---|---|---|---|
| The planner's search, one change at a time | Not finished in 60 s | None found, 28 s | None found, 63 s |
| From the head alone, adding a relay where faults fall out of reach | None: each new relay raised the head's pickup, and called for another | None | Not needed |
| The same, moving a relay in place of adding one | None in 40 s | None | Not needed |
| The rule's relays, thinned to four in series, then mended from the gaps (chosen) | 43 relays, 8 tries | 43 relays, 8 tries | 53 relays |
| The same, sparing relays that a gap had called for | Not run | With its solar, still none | Not run |

Only the chosen one was committed. The planner's own search still serves grids of up to 300 buses.

**What is given up.** Remote backup cannot be had on the long feeders with these pickups, so it is given up by name, relay by
relay, before any resistance is lowered: a fault that no relay sees is worse than one that only its primary sees. For the same
reason a second more comes before a lower resistance. This reverses the decision above not to lower the resistance until a plan
exists; it is now the last step, and the note gives the value that failed. A user's own relays keep their backup unless not even a
bolted fault can have it.

**A bound in tries, not seconds,** keeps the result the same on every machine.

## Trying moves, and local backup

**Problem.** Mending from the gaps went round in circles: on the 8500-node feeder with storage it moved one relay a line at a time,
and thinning took out the one that had helped. That feeder and J1 with its solar were proven only at far lower resistances. And a third of
the public scripts that were proven had `no_backup` somewhere.

| Option | Result |
|---|---|
| Place relays from a model of the pickups | Not built. On J1 a pickup was held up by a ratio of 1.33 from capacitors, a service link's curve and the margins below it. A model that had those would be the planner |
| From the nearest miss, try a dozen moves round the worst gap on the planner itself, and keep the best (chosen) | At 2 s both stall, 4% and one late fault short. At 3 s both have a plan at the rule's resistances. It takes minutes on the 8500-node feeder, so it comes only after the quick repairs |
| With a grounding bank, the head on the feeder's first switch (chosen) | The 123-node feeder with two stiff banks has a plan. With a jumper behind it, the head had to ride through 1,551 A that the banks feed into a fault there |
| A second relay on a switch just before one that lacks backup | It adds no imbalance, which is what sank the chains of six. Alone it removed 3 of ckt24's 11 acceptances: behind a step-down bank the switch itself is out of reach |
| A relay on the line that feeds the bank | 8 of 11. That line often carries the trunk too |
| A switch before the bank, the one before the relay, or both (chosen) | All 11, and all of J1's and the 34-node feeder's |

Four stay on the 8500-node feeder. Each twin there is one more margin in series, and the head then misses its 2 s.

A twin is a recloser to be bought, and `no_backup` costs nothing. The proposal prefers the twin because an engineer who deletes a
relay sees the proof fail, while an acceptance is easy to overlook.

## Switched capacitors

Proving each controlled capacitor both in and out cost the long feeders some backup. Before (commit 3ee89e3), the 8500-node feeder had 45 relays, 4 of them with
no backup, and J1 47 with none, or 59 with 14 with its solar. [Public feeders](public-feeders.md#all-35-models) has the present figures. No script that was proven was lost,
but the first attempt lost J1 with its solar: the search compared tries that had been judged with the switching against tries that had been judged without.

That earlier count was 124 of 136, with 13 scripts set aside as meshed. It kept no list of them, and the recount found 12.
