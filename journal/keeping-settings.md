# `plan --after` keeps what is still proven

**Problem.** On an unchanged grid `--after` refused at 120 feeders, and on 2 of 32 small grids. Where it succeeded it changed up to 80 of 160 relays, each of which takes a crew.

**Cause.** It designed every default again, to trail the primaries' old defaults as well as their new ones, and without the slower search. A feeder with no room to spare then had no plan, though the running one was still proven.

| Option | Result |
|---|---|
| Copy each substation whose description is unchanged, as `amend` does | It would carry an earlier version's false proof into a plan that is called proven |
| Only prove the running groups again, as `verify` does | No relay changes, but the plan does. The verifier finds other orders of moves, and loses the reasons for refusals |
| Only keep relays one by one, as `amend` does | It starts from a new design, so it fails where that does |

Each substation now tries these in turn (`keep.go`):

1. If it is unchanged, plan it alone. Planning is repeatable, so that usually gives the running plan, byte for byte.
2. Design defaults that can follow the running ones, and give them only to the relays that the proof blames.
3. Prove all the running groups, those of modes too. They are kept unless step 2 offers another transfer or mode, or a fast trip that takes under 80% of the time.

Kept settings may be slower than a lighter grid needs, so `--afresh` has the old behaviour. Scenarios use it, since their rollouts are there to move relays.

**Measured.** The mixed utility of 120 feeders and seed 4177 gives the same five files again. That took 244 s of processor time against 167 s for `plan`, since the order of change is proven too.
A plan of 12 feeders from f9ef0a8 fails [today's proof](mid-fault.md). Following it changed 100 of 480 relays, and following that result changed nothing.

**A wrong guess.** We expected that 1% less load could change nothing. One head's pickup had to rise from 294 to 300 A, since load between two relays offsets what export can hide. Settings had no [headroom](headroom.md) then.

**Tests.** `planner/keep_test.go`.
