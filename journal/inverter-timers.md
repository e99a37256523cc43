# Believing an inverter's revert timer

[Later](bug-inverters-and-their-owners.md) the trial was reordered, and disconnection taken out.

**The problem.** A site's promise rests on a timer that the gateway had only read back as a number. On mocks of reported behaviours, one that restarts only when the limit
changes gave full output under a 30% cap for 2.2 s after its gateway died. One that reverts nothing, or whose limit does not read back, stayed at 30% in full sun. An owner's
`WSetPct` outranked the limit. Model 123 has no point that shows the timer at all.

| Option | Why, or why not |
|---|---|
| Believe `WMaxLimPctRvrtRem` | Kept, as a check of each write. Only model 704 has it, and it does not show what the timer reverts |
| Make each renewal change the limit by one step | Cures one behaviour of three, and costs yield |
| A commissioning command, with a pass in the log | Every released deployment's sites would count at nameplate until somebody ran it, and a swapped inverter would keep its pass |
| **The gateway tests the timer before its first limit** | Chosen. No step for anyone, and it needs no disk. It costs 11 s at nameplate, and one step of output, after a start |

The trial is the least limit that can be set. It is written for 6 s, written again at 3 s, looked for at 7.5 s, and then written for 2 s and left alone. The disconnection's timer is a
separate point, and is tried in the same way when the inverter is next off by itself, since a producing plant must not be tripped for a test.

A gateway that starts under a limit does not test that timer until the limit has ended: a promise rests on it, and its last life did the test. The first life after an upgrade did not, so the changelog has gateways stopped for 15 s.

Two more rules came from the same reading. Each write's revert time differs from the one that it replaces, or an ignored renewal, or a converter's stored answer, reads back like a good one.
And an output above a limit that was obeyed raises the reported cap at once, whatever the points say.

The search does not draw these behaviours by name, since its sites have no driver. The driver turns each into one that it does draw: a refused write, a write of unknown fate, or an owner's control.
