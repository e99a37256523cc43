# Three excuses of the search, tightened

A [second reading](second-reading-of-changed-tests.md) found these too loose.

| Was | Is | Shown by |
|---|---|---|
| Each kill, pause, drop-out or loss of power counted two of a relay's `daily_switches` | Only if an epoch had just named another leased group for it, or a move down may be booked as its node dies | `TestAFailureSpendsSwitchesOnlyIfARelayMayHaveMoved` |
| Any slow disk excused `Unfollowed`, and went on doing so for its delay | Only the leader's or a majority's, and only while it lasts. That showed [a bug](bug-election-after-a-slow-write.md) | `TestAZoneChangesModeWhenItMustAndOnlyThen` |
| The operator released each relay five times or more after any visit | With no failure in the last 35 s: once if a person has chosen a default, and otherwise never | The planted bug `every-visit-needs-a-release` |

## Seed 44332372 was the operator's mistake

It never converged. A release stood, waiting for a cut-off relay's lease, and the operator took that for the end of it. The relay then lost power. A node that has lost sight of its relay
cannot rule out another visit, so the release was void, as it must be if it is never to undo a later choice. The zone showed the relay as a person's and not released, and nobody looked.

The operator now goes on until the relay is back. The manual had named only a restart of the node, and now names this too. The case is `search/testdata/many-releases-stall.toml`.

## So was seed 92010120

A person took a relay from its default to a leased group, and back to the default. The manual calls that a choice, the zone showed it as one, and the operator gave no release since the relay stood as it was found.
It now releases after any choice of a default that moved the relay. The case is `search/testdata/person-returns-to-the-default.toml`.
