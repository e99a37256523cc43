# How long a follower waits for a late leader

**Problem.** On real processes an election took 200 to 270 ms from the death, against 40 in `sim`. A follower waited five times the longest queue that it had seen, and halved that every 10 s.

I logged every late word at each follower, in `feeder-kill` on 30 feeders with a process each. Both followers had one over 30 ms late 48 times in the first second, while 1,640 processes started, and never again.
So the launch made every follower patient for most of a run. It is probably one reason why a run's first kills were its slowest: each kill replaces one follower that remembers the launch. The other is that the first order has leases to end.
On two crowded cores, by contrast, words were 100 to 400 ms late in every second.

**Chosen: once is an accident, and twice is a habit.** A spell of lateness is allowed for while it lasts. Only lateness that comes back, or that has cost an election, is remembered.
Counting probes, and the warning before a long answer, are as they were. The count of alerts is gone.

| Try | Result |
|---|---|
| 12 ms, unless a live leader has been deposed (an earlier prototype) | Needless elections on thin links |
| Spells and habits alone | Real elections took 30 to 39 at the median. But a leader that was deposed alive earned its successor nothing, which the story `slow-leader` showed |
| The greater of the round trips and twice the lateness | One needless election at 256 kbit/s: small queues showed 12 ms, and a view then took 28. Adding the two is calmer there, and quicker after long delays |
| A first probe at half the gap | Its heartbeats slowed a reader at 128 kbit/s by one page |
| Every needless election makes a habit | One at launch kept a zone at 150 ms for the whole run. A term's first second now makes none, unless it costs an election twice |
| Nothing in place of the count of alerts | A mass trip cost one zone of 30 its leader, in two trips of two. With 1 ms for each change in an entry it cost none, in six |

Three smaller changes were not measured alone. The pre-vote goes with the last probe. A follower keeps a pre-vote that comes before it has given up, where dropping it cost a second campaign.
A heartbeat that nothing waits for may be 40 ms late, so a stall matters only while there is work.

| Needless elections, 30 zones | Length | 0c0f3fb | Now |
|---|---|---|---|
| `sim`: LTE with orders and in a storm, radio, 10% loss, 20 ms of jitter | 120 s each | 0 | 0 |
| Real, 90 agents and their field on two cores. Pacing changed in between too | 30 s | 22 | 0 |
| Real, a process each, orders | 60 s | | 0 |
| Real, a process each, a storm, before the last try | 74 s | | 3, of which 2 in mass trips |
| The same with six mass trips, after it | 48 s | | 0 |

One zone with a reader had none at 128, 256 or 512 kbit/s, in 25 phases of 10 s each.

The aim is one a minute for 100 zones. These runs are too short to show that on real processes: the first stall of over 15 ms that meets work still costs a calm zone its leader.

Tests: `TestOneSpellOfLatenessIsAllowedForOnlyWhileItLasts`, `TestLatenessThatComesBackIsAllowedForBetweenSpellsAndThenFades`, `TestTheLatenessOfANewTermMakesNoHabit`, `TestALeaderWithManySitesToAnswerIsGivenLongerForAMoment`.

Since [the beat](the-beat.md), probes and lateness are those of a pair of processes, and no longer of each zone.
