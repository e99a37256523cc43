# Released relays in an open change

## Problem

The model of releases had no open change, and three bugs lay there. A sweep of 200,000 seeds found two, and 1,895 scenarios aimed at people the third.

| What happened | Cause |
|---|---|
| A released head went on reclosing beside a silent relay | A new leader allowed that the silent one had moved, and would not take the head back even where it stood. So it got no side step |
| A backup went into fast trip before its primary | A relay that goes straight ignored every other person's relay |
| A head was put on a group that no order has a place for | Another relay had been taken back beside a silent one, which turned out to be further on. The zone's own relays were then out of order, and left the head no place. It went to the end of its path |

## Rules

1. While a mode is being entered, a relay that has to wait on normal's default is taken back where it stands.
2. A relay that goes straight overtakes no person's.
3. If the zone's own relays leave no place, they move first, one step at a time, starting with the one that is free to go.

For the third, we could have kept the zone's own relays in order always. That needs a released relay to wait for every silent one, which is the first bug again.

## What failed

The first form of rule 1 took a relay back on any group of its path, and that was unsafe. A person had put a relay on its fast group, and its primary was silent on normal's. The change counted on that move, and sped the head up past both.
Two of 2,500 aimed scenarios showed it. That form also applied only on the present order, which left the same wait behind a person.

The first form of rule 2 could wait for ever. Two released relays, one of which passes through a bridge, were each in the other's way. Rule 3 had the same fault, between a released relay and the one that it drew.
No seed showed either, nor did `models/overtake`, which has no bridges. `TestReleasesInAnOpenChangeFinishFromAnyGroups` found each within 20,000 random orders. Where the waits form a ring, a relay now goes straight as it used to, which is exposure for the person's relay that it passes.
Letting it go a single step instead was tried, and was worse: it was then the zone's again on a group that was out of order, and the change counted on that.

The checker took the side step of a relay that had been taken back in place for a move out of order. It changes no curve, so it is now judged as any other side step is.

That count of a side step then showed one more bug, in `normal`. A person had left a relay on its side step, which put the groups on no order, so released relays went straight from a state that was as good as proven.
A person's relay on a one-shot copy of normal's default now lies on every order that the default does (`person-leaves-a-relay-on-its-side-step.toml`).

## A visit that the checker took for a choice

`second-choice-after-a-lost-folder.toml` broke `Undone` under the seed 990034038, and after changes of timing under the seed 6, one of about 140. In that trace, the head is released, and is taken back where it stands at 13.9 s: a print in its node showed that grant.
That node loses its folder at 17 s. Two people then visit the relay and change nothing, and the zone moves it at 22.6 s, as after any such visit. No person's choice is undone.

The checker had not seen the release take effect, since that needed no write and the change stayed open. It now takes a released relay for the zone's once its node has taken an epoch that names its group, and has then restarted.
A visit before that restart, or any change of group, needs a release as before (`idle-visits-to-a-new-node.toml` keeps the seed).
The history cannot tell that grant from a notice of the same epoch. So a release that was still waiting is excused too, if a notice named its group before the restart.
Asking for a release after every visit to a new node would have satisfied the checker too, but would hold up fast trips.

## A person who chose what the zone was granting

The checker took such a choice for a release. The nodes have needed one there since a person's choice of any other default is logged, so `Undone` could not see them lose that rule. The excuse is gone, and a story holds the checker to that.
