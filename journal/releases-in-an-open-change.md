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
The search records that grant as `taken_back`, so a notice of the same epoch excuses nothing there. Any other history still cannot tell the two apart.
Asking for a release after every visit to a new node would have satisfied the checker too, but would hold up fast trips.

## A person who chose what the zone was granting

The checker took such a choice for a release. The nodes have needed one there since a person's choice of any other default is logged, so `Undone` could not see them lose that rule. The excuse is gone, and a story holds the checker to that.

## Through normal without reclosing

In seed 749001928, people put five relays of a feeder in `fast-trip-head` on normal's groups. The two that they left alone were on groups that the island shares, so the state lay on the island's order.
The rule took those two back to normal's default, and one of them reclosed until its turn came. Quick relays hid that, since the whole way took them milliseconds.

| Option | Result |
|---|---|
| Go straight while the zone is in fast trip | Not built. It gives up the margin in a state that has it |
| Go back to the one-shot copy of the default | Built, and mends the seed. The copy has the same curves, so it lies on the same orders |
| Also leave a relay on a copy that the other order shares | Built. The planner often gives an island that very group, and the first rule alone would draw the relay off it |

A relay still passes through normal's default if the plan has no copy for it, or if the other order has its copy after another relay's move. The planner has not been seen to make the second.
`models/release` has one group for a default and its copy, so it is unchanged.

## A tie that its operator had yet to close

Seed 748000586 broke `Misplaced`, and the checker was at fault. A tie with no switchgear had been given leave to close, in fast trip. People then put every relay on normal's groups, and were released before its operator closed it.
The checker saw an open tie, and so a state on fast trip's order. The zone cannot see that: the operator may close on any answer that has reached them, and the node's report said `Away`. With the tie closed, fast trip's order is not proven.
So the zone went straight, as [was decided](bug-released-below-a-ties-base.md).

The checker now asks for no turn while the log permits a hand-operated switch to close, and the groups are off that mode's order. A tie with switchgear, or one that has only asked, excuses nothing.
The margin can still be short in that state, and is reported as exposure to local control. Asking the operator whether the tie is open would close the gap, but a release would then wait for a person.

## Side steps need no turn

In seed 750578, people visited relays that answer in a second, while a fast trip was being entered and a leader was replaced. The reclosers went on reclosing for up to 1.2 s past the promised 5.
Each was first taken back where it stood, after any other's move had been answered, and only then took its side step. Each of those grants took 2 s.

| Rule | Seeds that fail, of 30 with the election at 0.2 to 5.1 s |
|---|---|
| As it was | 29 |
| A relay that must wait is taken back on its side step, and such steps go together | 14. A relay whose turn had come still waited for another's move |
| Every released relay on normal's default takes its side step first, and such steps go together | 0 |

The price is one more write for a recloser that could have moved at once. `models/overtake` has that step. In `models/release` no change is open, so relays still move one at a time.

Those people had changed nothing, and with no election the relays need no release. A new leader cannot tell such a visit from a choice that a restarted node has forgotten, until a grant has moved the relay in that boot (`expects`).
That errs towards the person, and was left. The node would have to report that its boot had the group as the zone's before the visit.

## What about 1,400 aimed scenarios showed

They had slow relays in a fast trip, with people, and in the later ones a kill or a cut. The first seed's fault came twice in about 170 before its fix, and not again.

- Twice, a relay of the zone's own was drawn, went straight to the first step that fitted, and that was normal's default. It now goes to the one-shot copy (`straight-in-fast-trip-head.toml`).
- Once, a relay that answers in a second was cut off before its zone had heard that the person had left. Releases were refused until it had, and the relay stopped reclosing 5.4 s after the cut had healed.
  That is a known issue. The checker counts from the healing, since the group is unchanged, whereas the node needs a release, since the person overtook a selection.
- Once, such a relay's release met an election. That is in the same known issue, and was not traced further. It fails without these fixes too.

Both were [mended later](reclosing-beside-slow-leases.md#two-readings-that-gained-nothing), by sparing a reading. The release is still refused until the zone has heard that the person has left.

## Quiet relays that are slow too

Seed 1300044488 was the one failure in 50,400. Its relays were quiet and took a second to answer. People visited them as a fast trip was being entered, and an election made those visits need a release, as above.
A trace showed two waits, and a first guess, that the cut leader lost the time, was wrong.

- **Every released relay waited until all the quiet ones had been read,** since its turn depends on their groups. Each repeat of the release had some of them read again, and a slow relay rests between readings. That took 4 s.
- **The node saw the person leave 2.9 s late.** The event came while a reading was under way, and the node took that reading for the newer. It still showed the person, and a quiet relay's next one comes ever later.
  The drivers keep events and readings in order, so this is the simulator's doing. But a lost event is within the assumptions, and the node's cure is one reading, so the simulator was left as it is.

The table counts failures in 1,200 scenarios like that seed's, on 16 grids, with answers in 0.4 to 1 s. Three in four cut or killed a leader, and most had quiet relays. No polled relay failed.

| Rules | Failures |
|---|---|
| Before | 13 |
| A: a side step does not wait for those readings, since it needs no turn | 3 |
| A, and B: an event is always followed by a new reading while a person has the relay | 0 |
| A, and C: on the way into a mode for fire, a move replaces a mere question on which the node is at work | 3 |
| B and C | 1 |
| **A, B and C** | 0 |

With the checker's limit cut to 4 s, A and B still passed all of 800 more. At 3 s, 19 of 500 failed, and 13 with C as well. So C was left out at first, which was wrong.
Of 1,500 scenarios that also killed relays' nodes, one then failed. A release has its relay read at once, and the move that followed a few milliseconds later waited for that relay's rest and its answer. C mends it.
The models let a leader replace any grant at any time, so C needs no change there.
A is the side step that `models/overtake` already allows whatever the others are on. A released relay that changes its curves still waits for every reading, and repeats of its release can still put that off by some seconds.

A wider sweep of 2,000 had visits as short as 0.2 s. Three broke `Undone`, and in each the whole visit lay between a reading and its selection, which the promises assume away. Two of them fail without these rules too.

With all three rules, 2 of 1,200 more scenarios of the first kind failed, and none of 2,500 of the wider. Both fail without the rules too, and are a known issue.
Their recloser has no group for a side step, so `plan` names it, and it must wait until every visited relay is back. The checker counts from when the people left, since they changed nothing.
The cause is the release that a new leader [needlessly asks for](#side-steps-need-no-turn), so the cure is the one named there. It was [built later](bug-an-idle-visit-needs-a-release.md).
