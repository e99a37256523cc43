# A relay may beat a large fuse, in a named band

**Problem.** All three public feeders with many line fuses had no plan. A relay had to trail each fuse at every current, so behind a 140T link its ground pickup was 776 A,
and the link itself took 87 s over a fault that had to be cleared in 2 s. One remedy had 73 changes, and the smallest was to take the fuse out.

| Option | Result |
|---|---|
| Give up line fuses in normal, as a fast trip does | Not built. Every lateral's fault would trip the trunk, even where the link is quick |
| Drop the margin below some current | Not built. What is asked of the relay would rise with the current, and the staircase that compares two curves needs it to fall. The relay's current is not the fuse's either |
| A key on the fuse | Not built. Such feeders would still be refused by default |
| Cap the time that a relay waits | Chosen. The need is the lesser of the fuse's time and the wait, plus 0.12 s. It still falls, and the band is just where the fuse takes longer than the wait |

**What had rested on trailing the fuse,** and is now asked of the relay itself: the margin to relays, fuses and service links beyond it, the clearing of the fuse's weak faults, their backup, and the wires' damage.
A recloser that beats the fuse heats the wire once for each shot. In a mode, the relay that shares a fuse's lines is the first that trips, in every state on the way. If there is none, the fuse must do it all.

**Choosing the band.** The network is bounded once with every line fuse yielding. Those duties cover any narrower band, so each further try only fits settings.
Each relay takes back its fuses from the smallest up, and each feeder then lengthens its wait. A longer wait narrows the band and slows the relay: the small case clears in 1.62 s, where the shortest wait would allow far less.
We chose the narrow band, since the limits on time are the user's own, and selectivity is what is being given up.

**`verify`** cannot take the band from the table alone, or any table that beats its fuses would pass. It allows one only where the planner finds no plan without.

**Checked.** The family `linked` puts large links on random trunks and laterals. [The table of public feeders](public-feeders.md) has its sweeps.

**Tests.** `commands/bands_test.go`, `TestTheTrialHoldsARelayToTheBand`, `TestFeedersWithLargeFusesHoldOnTheTrueGrid`, `TestARelayMayBeatAFuseOnlyInItsBand`, and the audit's history of a fuse with a band.
