# Planted bugs on shrunk cases

Searching for each bug from seed 0 took about 140 minutes of processor time in every check, and more after each widening of the draws.

| Option | Why not, or why |
|---|---|
| Keep each bug's first seed | A seed stands for another scenario as soon as the draws change |
| Keep its shrunk scenario, and play it once | One more datagram anywhere deals every later delay anew, so a sound change would fail the check |
| Play it under up to 200 seeds, and then search | Chosen. A stale case costs time, never a failure, and `-rewrite` renews it |
| Build the whole program for each | 15 s of processor time each, against about 4 for `planted/hunt` |

A case shows that the checker catches the bug, and not that the draws still reach it. `-search` shows that, and is for whoever changes them.

## Shrinking

An event's random draws came from its place in the file, so dropping one changed all the later ones. The key `draw` pins them.
The run keeps its length, since convergence is judged only after a healed phase, and idle time costs little.

Shrinking on one seed keeps whatever luck that seed had. After an afternoon of fixes to the protocol, five such cases showed their bug on none of 200 seeds,
though each bug was as real as before. They, and four that had grown rare, were replaced by cases that show it on about a quarter of their seeds or more: written by hand
with the failure repeated, or shrunk only as far as several seeds still broke.

## Holes that this found

| Bug | Why the search missed it | Widened by |
|---|---|---|
| A tie served under an island | The tie withdrew within a second, and any fault excuses a slow island | Ties that last, after the faults have stopped |
| A hold answered before its switch | No switch had a permit that it could not yet use | Writes refused, and then the switch cut off |
| `begin` leaving fast trip | Zones were seldom at rest when their disks went | A loss after the storm |
| A restore over a later choice | A grant now names the group that it starts from, which hides it unless two people choose alike | They do, and the delay begins once the release is logged |
| A zone resumed with a switch unheard | It now also waits while a relay is a person's, and the operator's crew had been what made it unsafe | It is planted with that guard out too |
| Four mistakes in recovery | A zone now waits when a relay's node knows more than the disks | They are planted with that guard out too |
| A logged choice that is forgotten | A node now stores its place, and tells a person's group by that | The node loses its memory too |
| A fallback that passes for a selection | No selection now leaves while the last may land, unless the device showed that one within 50 ms. That leaves a tenth of the window | It is planted with that guard out too. With only the guard out, its case passes on 60 seeds |
| A switch permitted without a stamp | The plot restarted the node as it moved, and kept its stored term. An island that isolates now moves only once a new leader has answered its call | The old leader misses the whole return, and the node mostly loses its memory. Seed 140 finds it |

An agent that keeps its blank log cannot join a founding, and floods most runs at their launch. `keep-own-log-on-recovery` therefore spares a founding.

## All bugs in one build

After a day of changes to the plans, the protocol and the draws, 10 of 170 cases showed their bug on none of 200 seeds (36cfe9b). The search found each again.
The test of `AGREEING_MEMORY_DECIDES` passed without its rule, since a leader no longer sends a step to a relay that it knows to be silent.
`TestAChoiceMadeWhileTheNodeWasDownStaysInAnOpenChange` now also gives the order with no lease to wait out.

A whole `-search` did not fit the time on a crowded machine. Two short cuts did, and neither is kept.

| Short cut | Gain | Why it is not kept |
|---|---|---|
| One program has every bug's version of each function, behind a number | About 60 cases a minute, against about 15 with a build for each | It is no longer the source with one line changed, and two bugs change constants |
| Of seeds 91,000,000 to 91,009,999, play first those whose events are most like the bug's case | Most bugs showed within 30 seeds | It needs the case, and gives only an upper bound on the first seed that finds the bug |

Each bug was found by a seed of that range that passes without it, so the draws were not widened. Four were found only once the seeds were picked by hand, by their plots:
`switch-again-on-a-fast-clock` by 91,000,655, `serve-a-tie-under-an-island` by 91,002,231, `no-allowance-for-a-slow-clock` by 91,003,699 and `close-on-a-refused-request` by 91,007,036.

A scenario that the search had found would not shrink. The hunt had replaced every `seed` on a line of its own, and so the grid's too.
`-search` without `-rewrite` had therefore checked another grid for failing without the bug. `TestAnotherSeedLeavesTheGridAsItIs` holds the fix.

## Listing the stale cases

`go test ./planted -plant -seeds 1 -run TheSearchFinds` gives the search one seed, so a stale case fails at once. It costs about 2,700 s of processor time.

After armed steps, standbys, quiet relays and the beat (7738b9e3), 1 of 234 cases was stale, and each of 468 rules was still missed by its test.
The stale one was `step-ahead-out-of-turn`, whose one island was turned back after 200 ms. The search still finds it, at seed 878, after 200 s.
Its new case is written by hand: eight islands, each turned back 10 ms later than the last. It shows the bug on 5 of 8 seeds, and passes on 40 without it.

The rarest cases are `failed-selection-renews`, `honour-a-void-permit` and `relays-need-the-leaders-signature`, which took 56, 52 and 46 of their 200 seeds.

## After the servers' last changes

At a18a4408, each of 243 bugs was caught by its case, and none was stale. Each of the 528 rules that 2aa0537f has was missed by its test: 360 there, and the rest at a18a4408.

The search was then given the 57 bugs that are new since 4cca65ba, with no case. To save time it played only those of seeds 0 to 19,999 that have the kinds of event in the bug's case, and at most 500 of them.
So a seed that finds a bug is one that the whole search plays too, but a miss proves less. It found 49, and 36 of those within the first 600 seeds. The last came at seed 14,628.

It did not find these eight. None of their cases came from those seeds, and four were aimed or written by hand. Their cases still catch them.

| Bugs | What they need |
|---|---|
| `put-back-among-relays-out-of-order`, `count-on-a-persons-move-beside-a-silent-relay`, `released-relay-overtakes-a-persons`, `released-relay-waits-on-a-reclosing-group`, `report-the-old-group-beside-a-person`, `undo-a-return-to-the-group-that-was-found` | People at relays amid other failures. This is where the draws are thinnest |
| `vouch-for-an-old-reading` | A person's move whose one report is lost |
| `put-off-a-limit-by-a-trip-across-a-pause` | A pause while sites change |

The 186 older bugs were played only on their cases.

## After the fixes to devices, standbys and orders

Two bugs had stopped being bugs, since a new rule guards the same thing a second time. No checker had become more lenient about either. Each now changes both lines.

| Bug | The second guard | Its case |
|---|---|---|
| `armed-step-never-lapses` | Every granted move now has a right, which ends after about 5 s on a fast network. The checker allows 6.2 s | New, by hand: steps are armed behind relays that ignore writes, and the nodes are then cut off for 9 s |
| `new-log-clears-the-memory` | A node that was told to forget a bypass would still keep it as the lost log's | Unchanged |
