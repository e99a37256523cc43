# Keeping a person's choice

[Later](bug-write-on-an-old-reading.md) nodes got a memory, and the wait between selections was put back.

## Problem

A group that a person chose must stay until an operator releases that relay. Seeds 10956 and 11127793 broke that, and the docs listed three more cases as caveats.

## A release that outlives its visit

In both seeds the operator released a relay while its zone could certify nothing. The order was repeated for 3 and 8 s. Meanwhile the next person came and went, and a
new leader applied the release to their choice. Reading then showed two more ways: a release stood in the leader for 7 s, and its grant could be late.

| Option | Result |
|---|---|
| The release names the group | Misses a person who chooses the same group again |
| The release names a choice from the operator's view | The API would have to read first, and a read that waits for a leader sees the later choice too |
| The node compares the release's time with the choice's | Two bounds between clocks, which could void a release that was given just after the API showed the choice |
| **The leader compares the release's time with when it heard of the choice, and the grant names the node's count of choices** | Chosen. A release that is given before the present leader has heard of the choice must be repeated, and the API lists the relay as unconfirmed |

Seeds aimed at people then found a node that was frozen from one visit into the next. It now counts any gap in its watch as a choice.

## A node and its leader both restart

A node has no disk, and a device remembers only its group. In an open change, which a person stalls for as long as they like, a new leader accepted any group on the relay's path.

| Option | Result |
|---|---|
| Ask for a release whenever both have restarted in an open change | Two restarts would need a person to finish a change |
| Log the steps that each relay may be on | Most paths have one move, so the bounds cover both groups. It also costs an epoch for each wave |
| **Log the choice** | Chosen. One epoch for each choice, and no bytes otherwise |

The first version logged a person who changed nothing, and one aimed seed in 3,000 then waited for a release that nobody had reason to give.
Another did so since its node had restarted on a person's group, and took their return to the right one for a choice. The leader now takes a relay back unasked if that moves nothing.
A third found a node that started during a visit, saw the person choose again, and so no longer said that it could not vouch for the group. Now only a grant ends that doubt.

What is left is a node that dies before any leader has saved the choice, and starts after the person has gone. Take two runs: in one the last leader moved the relay and died,
and in the other a person moved it to the same group. The device, the node and the log are the same in both, so nothing can tell them apart.

## A person who hides a selection

A selection is slow. A person chooses that very group, and is gone before the next reading, all within W. The node takes the selection for done, makes the next, and the device applies the two in the wrong order.
The node's answers and readings are exactly those of a selection that worked. So the only cure is never to select within W of the last selection, which was built and measured in `sim`:

| p99 of a move, in ms | Without the wait | With it |
|---|---|---|
| `storm` | 25.6 | 40.2 |
| `fast-trip` | 45.6 | 95.2 |

That is at a W of 50 ms. At 500 ms every relay that passes through a bridge group would break P4. The wait was left out, and the case is a stated assumption.

## A sound relay that loses its pass

A hidden pickup ends between the node's reading and its write of the default, and the relay falls back by itself. The node sees an accepted write and the default, as it would with a dead watchdog.
Waiting to see whether the device acts would leave a dead one on its group past the stagger, and asking for a second occurrence would lease it again. Both risk P1, where revoking costs only gain.

## The checker

It gave a relay back to its zone a timeout and a stagger after the person had left. In seed 12024278 a pulse from before a visit of 7 ms landed 457 ms after it. No node can recall a write, so
with failing writes the checker now counts from W later. It has become stricter in two ways: the next visit voids a release, and a restart no longer excuses undoing a choice that there was time to log.
