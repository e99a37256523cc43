# Rules in place of cases, where people, holds and switches meet

## Problem

Crashes and partitions broke no promise, but operators' acts did where they met. A tie closed on a feeder that had just been held. An island was never
followed while its zone served a tie. `begin` with no mode ended fast trip. Two released relays moved backup first. A release that was answered as failed
acted a moment later. And the code for lost logs had grown a guess for each failing seed.

## A release that fails, and then acts

A release stood in its leader for 7 s, and the API gave up after 7 s too. The leader could not tell a person who had control from one who had left, so it
kept sending the move, and a hand-back in the last few milliseconds let it through.

| Option | Result |
|---|---|
| Let it stand for less time than the API waits | The wait is the client's, and a released relay may have to wait hours for its turn |
| Count the hand-back as a new choice | The leader still could not say at once that the release was void |
| **The node says whether the person has control. A release is then void; otherwise it is logged, and stands** | Chosen. So `refused` never acts, and `waiting` will. The API first gives the zone 1.5 s to hear of a hand-back |

## Released relays

The old code put each relay where the zone's own picture had it, and left people's relays out of that picture. The rule goes by the groups that they are really on.

| Option | Result |
|---|---|
| Take the relay over where it is, and reopen the change | A switch's permit would stand in an open change, and in normal there is no change to reopen |
| Move released relays side by side | Off every order both go straight, but the first to arrive can make the state a proven one, which the second then leaves. The model breaks (`ONE_AT_A_TIME`) |
| **One at a time, each in its turn** | Chosen. It costs about 6 ms a relay in `sim`. A move that is unanswered holds up the other released relays, and the answer names it |

Four things were missed at first.

- After a person's leased group ended, the node went on by itself to the last default that it knew. Seeds aimed at people found that 4 times in 2,500, as a move to a mode
  that a new log had left. It was also out of order, since the head's timer is the shortest. The end of the lease now counts as a release.
- With every relay in normal and one on a person's leased group, a released one set off for its mode. It now waits for that lease, as any change does.
- A person's relay that could not be read was taken to be where it was last seen (seed 73012525). It now may be anywhere, and holds up the released relays next to it in the order.
- That alone let it fit every order (seed 82003596). People left all on `fast-trip` groups in `fast-trip-head`, and one relay died. The others went back to normal, and then set out for `fast-trip-head` beside it.
  A move now also waits if it would leave every order by the last reading (`unread-relay-was-left-in-another-mode.toml`). To require that of every group that it may be on would let one dead relay stop nearly every release.
  The price is that those others wait on normal's groups, as they do for a relay that can be read and is not released.
- Modes share groups. In seed 72033883 people set a feeder in `fast-trip-head` for `fast-trip`, and one relay, whose group is the same in both, stayed the zone's. The first version
  then went straight, from a proven state. The zone's own relay now goes back with the others. The model has no shared groups; `TestReleasesInAnyOrderKeepToProvenStatesAndFinish` has, and passed 100,000 draws.

The rule can only go by what the zone has read. In seed 73035910 a relay was cut off, and then a person moved it with all the others. Its last reading put the groups on no order, so the
rest went straight, from a state that was really proven. To the leader that run is the same as one in which nobody touched that relay, and its node is merely between two reports.

In an open change, a released relay whose next move must wait is taken over where it stands, since the zone's own relays start no move while one is a person's.

Seeds 61169666 and 61185322 were one story: a release that needed no write, and then a visit that changed nothing. The zone took the group for its own, and later moved it.
Teaching the checker that such a release had been used would have passed them too. But the group was a person's both times, so the node now asks for a release after each
visit, until it has itself written to the relay. That costs a release that some operators will not expect. The same goes for a person who comes while a selection
is open (seed 74071337): it may have landed unseen, and then even the old group is their choice.

## Beginning

The old code ranked the modes that the groups might be in, left out people's relays, and allowed for one more whose node had forgotten its person. Seed 61006659 had it choose an order that needed a bypassed relay.

| Option | Result |
|---|---|
| Follow a closed switch unasked, if every relay is in normal | Two people who put a tie's relays on normal's groups look the same |
| As a last resort, go back by an order that a switch is closed against, as a running zone does for an island that returned by itself | Wrong guess. In `people-hide-an-open-ties-mode` two choices made a restoration look like that, and the tie closed Home on its groups |
| Keep a refused mode until it can be reached | It acts when the tie opens, hours after the operator was told that it had failed (`STATEMENT_LAPSES`) |
| **Every group counts as read. Stay in the one mode that all are in, or go to a stated one by an order that no switch is closed against** | Chosen |

The price: if an island forms or returns by itself in mid-change or in another mode, and the log is lost before the zone has followed, a crew must set the relays.
One exception to reading every device stays. A switch whose mode needs moves may be silent in a zone found in normal, or no new deployment could start before each remote tie was told its position.

## Holds and islands

A hold first only revoked the permit of a switch that had not closed. In the model one that had closed tripped, and closed again on the permit that it still held. So no
permit is sent while the zone is held; a switch needs none to stay closed.

"An island is followed at once" cannot be kept together with "no group that fails to cover a tie is granted until it is open". Take a closed tie and an island that forms: the
island's groups do not cover the tie, and its mode is reached through normal, which does not either. The second is P1, so it wins. The tie's node opens it, which it may at any time. Where
there is no switchgear the node cannot know that it is open, so the zone waits for the operator, with an alarm.

While a relay is a person's, an open switch gets no permit to close Home either. That keeps its load dark until the release, but people can leave the relays on an island's groups.

A transfer in a feeder with no modes gets no permit while a relay is a person's. It still frees itself when its promise ends, as P6 says, so the API refuses it too.

## Sweeps

Each was followed by fixes, to the product or to the checker, and none was clean.

| Seeds, and those of operations | Failed | Causes |
|---|---|---|
| 20,000 | 13 | The checker: slow relays at launch |
| 48,000 | 34 | 4 of releases and lost logs; 30 of the checker |
| 110,000 and 30,000 | 43 | Releases; the checker's bands, steps and attended ties |
| 159,000 and 66,250 | 14 | A deaf leader and an unwritable inverter; 4 of people; 9 of the checker |
| 54,000 | 1 | A zone that never healed |
| 200,000 and 50,000, at 6f7b20d | 65 | The checker, nearly all from one narrowing that 5,000 seeds had passed |
| 200,000 and 50,000 | 3 | A late write that was not undone; a probe on an old reading; the checker |
| 150,000 | 2 | A late write behind another; a run too short to judge |
| 200,000 and 50,000, at 561bb8b | 2 | Open: 80047869 and 80031785 |

In 80047869 the zone is leaving `fast-trip-head`, and people have set `fast-trip`. Released relays go back by the second's order, which never needs the one relay whose group the two
share. The zone's own change then moves that relay from a state that is on the other mode's order only. [Both have since been fixed](bug-out-of-turn-after-people.md).
