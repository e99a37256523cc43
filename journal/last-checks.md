# The last checks after the bug fixes

**The search of orders** passed seeds 100000 to 119999: about the first 12,600 at 2a6f330f, and the rest at 02475698. Neither has d48917fa.

**The sweep** of 4279bee played 200,000 seeds from 990000000, and 70 failed. None is fixed. Many of the first 85,000 were shrunk and have marked tests. Most later ones were not looked at.

| Check | Seeds |
|---|---|
| P4 | 990007550, 990010655, 990021786, 990023509, 990027563, 990035234, 990057413, 990062241, 990096211, 990097793, 990107423, 990129894, 990131863, 990138453, 990138472, 990167406, 990187568, 990197569 |
| Stale | 990009768, 990016357, 990092225, 990107658, 990118372, 990122589, 990142168, 990143892, 990161686 |
| Convergence | 990014942, 990052452, 990073305, 990074949, 990104948, 990106493, 990128321, 990134949, 990159846, 990164942, 990184933 |
| Misplaced | 990015308, 990093054, 990105754, 990135604, 990165304, 990191940 |
| Undone | 990034025 |
| Uncovered | 990043125, 990048089, 990048613, 990063745, 990068613, 990076745, 990079506, 990083729, 990098545, 990122617, 990155693, 990186509 |
| Unfollowed | 990046428, 990169447, 990176427 |
| Unproven | 990053669 |
| Held | 990071628 |
| Reclosing | 990096284, 990104854, 990136148, 990145008, 990146654, 990162698, 990184936, 990194942 |

**Left with no marked test.**

- An independent test of upkeep removed a leader's machine cleanly, and 3 to 6 s of its record stayed unknown. That is not traced.
- The kept scenario `transfer-comes-to-need-a-mode` no longer withholds a transfer.
- Restorations with no unbacked relay fell from 57.8% at febebc6 to 47.2%, on seed 2901. Leading solar explains under one point, and the rest is not traced.
