# What was proven was not what is entered or installed

An independent test of the protection engineer's commands found each.

| What went wrong | Cause | Fix |
|---|---|---|
| A fixed relay was proven as directional, though the file's `default_type` is not | The default was given only to relays that the planner sets | It takes the type. One with no CTs takes the type's flat point and want of direction, so that older files still open and no hydraulic recloser is credited with an instant reset |
| A disk tripped in the third shot of a recloser two levels down | Shots were added up only for the next device | Each device that is slow to reset is paired with every recloser beyond it, in the modes too |
| A 347 A transformer was graded against a 200K link | The table of links ends there | Above it, the link is that of the whole amps |
| A row with 111 A, and 100 A as its secondary amps, was proven | The two could differ by 0.006 A secondary, whatever the value | They must agree to 0.5% too, and the secondary amps are proven |
| A table's timers were not those of the plan beside it | Both columns were ignored | `verify` fails on them, unless it writes a new table |
| A fast trip was said to give up reclosing, and a recloser with one group still reclosed | The list was fixed text | It follows the groups, and the recloser is named |

The tests are in `testbed/trial/states_test.go` and `commands/proof_test.go`.
