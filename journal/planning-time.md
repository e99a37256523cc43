# Planning the mixed utility in 5 s

**Problem.** On an idle machine with 32 cores it took 7.5 s, and 125 s of processor time. The scheduler's trace showed every core busy
for only a third of that: 20 substations cannot fill 32 cores, and the one with most machines ran on alone for 3 s.

| Step | Seconds, grid seed 101 |
|---|---|
| Before | 7.5 |
| Responses solved only in the rows that are asked for, and each line's current kept; a whole feeder's faults gathered into cells before fitting; a secant in place of bisection for the sensitivities | 5.9 |
| The modes' networks solved while the normal groups are chosen, slowest substation first | 5.9 to 6.3 on a busier host. Islands had meanwhile begun to plan some substations twice, and seed 403 took 10 s in the slower search |
| Those networks solved once; the search's candidates and the study's states side by side; each site's gain kept between faults at one place | 3.8, and 4.1 to 4.9 on seeds 402 to 404 |

On fresh seeds the worst took 5.6 s. Keeping a restoration's last network for a substation that is planned twice saves that seed
1.3 s of work, but on a busier host it took 5.6 s again, and another seed 7.5 s. The aim is missed by the slowest substation's chain of steps.

Only the gathering changes a plan: 268 of 17,650 rows of settings, all in modes, with the same transfers refused.

**Wrong guess.** The profile blamed the sparse solve, at 16%. Solving responses lazily saved under half of that.
The order of the work was worth more than any one function.

**Not taken.** A larger heap target saved 5% of processor time and lost it again in page faults. Solving the last resort of a restoration
in advance would shorten the tail, but on a small grid it doubles the work. Fewer tries for the modes' baseline would
have saved a tenth, but a baseline must get the optimiser's full effort.

## On four shared cores

The mixed utility of seed 7 takes about 36 s on four.
Much of a plan's time on many cores is the wait for the slowest substation, such as one that is planned twice for its island.
