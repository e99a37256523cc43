# Islands: machines, returning live, and forming by themselves

## A machine that feeds on

On seeds 501 to 505, 4 of 597 faults in islands were missed. The battery tripped after 1 s, no breaker opened, and a machine fed the fault for 2 s more. The
plan had checked the battery's trips alone. The test bed hid part of it: it struck only lines behind a relay, so never the third of the trunk next to the battery.

| Option | Result |
|---|---|
| A trunk relay as the primary, allowed 2 s and not 0.7 | On 16 feeders with a machine (seed 31) its slowest fault took 0.74 to 3.5 s, and 11 fitted. But the machine runs on for 2 s behind an open breaker too, so only the report would gain. Nothing helps next to the battery |
| Faster trips for the battery | Any time plus 2 s is over 2 s |
| The zone withholds the machine's permit | P6 frees it 15 s after the agents go, and an island must outlast them |
| Refuse the island | Safe, and loses a tenth of islands |
| **The island's switchgear sheds the machine** | The longest fault is 1.00 s, with or without agents |

Shedding is wiring or an operator's step, as starting the battery is. The product names the machine and raises an alarm if it is connected; it cannot switch it. So margins are still proven with the machine on.

## The corners

The least currents are 0.85 of the least at eight corners. A descent over load, voltage, fault resistance, each site and an open breaker found 0.893 at worst, in 240 islands.
What did break was elsewhere, and random grids found it. The battery tripped on residual current with one switch open, and at light load with one phase's solar alone. And its limit turned a machine's
backfeed into a relay's forward sector: 92 A against a bound of 88. A relay with a machine beyond it now rides through all of that backfeed.

Random islands were less kind: in about 1 in 12 some element saw less than was claimed, down to 0.57 of it. Machines beyond a relay blind it while those before it help, and
all ran together. Loads in wye ground an island, and no corner had a device open. `corners.go` adds both, and single-phase sites by leg. The generated utilities keep their plans.
Of 647 fresh islands, 6 still had such a state; `bug-island-corners.md` has those. The limit is not linear, so no list of corners is a bound,
and a bound by superposition loses half of the current and most islands with it.

An island that was refused for want of a group, though the normal defaults suit it, now keeps those: `verify` had proven what `plan` refused.

## Returning live

| Option | For | Against |
|---|---|---|
| Always through an outage | Two waves, and the fewest groups | An outage each way |
| Go back to normal's groups in the island, and close on those | No further groups | A new state in the protocol, and normal's groups are not proven to see an island's faults |
| **Prove the island's groups and their order on the grid too** | It is a supplier's change in a restoration, so the protocol has it already. The boundary may close with no agent | A third wave, and groups on the head |

With every feeder an island (seeds 31 to 33, 48 feeders), 4 were live without bridges, and 22 with them. Most others have no order: a lateral's pickup must rise for the island, above what the
trunk's normal groups allow for. Three rural ones needed five waves to keep a trunk relay tripping, and keep that relay instead.

## Without a permit

Normal's groups kept their margins in 14 of 16 islands with a machine, as they were. The other two were short by 11 ms. So the island's pairs are added to the proof afterwards, and only a part that fails is planned again.
The design also gives normal's groups reverse elements. That was not built: they would serve for the few tens of milliseconds until the move, and the battery's trips clear the trunk anyway in 29 islands of 32.
Back-fed reclosers were first taken to be safe, having no element that looks their way. On about one random grid in 500 one picked up forwards, on a current that the limit had turned. Their margins are now named as given up.

A boundary that closes by itself showed two faults in the protocol. A zone could take its switch to be locked out after hearing it at home. And the search lost a log at that moment, after
which the zone stayed on the island's groups for ever, since no proven state had them. It now takes them back to normal.
