# Side steps: one dead modem must not leave a feeder reclosing

## The problem

A fast trip moves the head last. In a plan of 120 feeders, 4,758 of 4,800 relays could keep their head on normal's group by being silent, and that group recloses twice.
With 1% of the relays out of reach, a third of 40-relay feeders would go on reclosing through a fire day.

## The group

Each recloser whose first move waits for another gets a copy of its normal default with one shot. That shot is the default's last, and the proof of normal
already holds each shot against each shot. So the copy is the default as far as any order of moves is concerned, and `verify` accepts nothing but such a copy.
A fast trip's bridges used to reclose, and a relay can stall on one too. They no longer do, which takes no group.

## When it is taken

These are from `go run ./bench -sim -feeders 12 -moves 300 -seed 9100`, each on a fresh plan. They are the p50 and the p99 in ms, until the whole feeder has moved.

| | Fibre | LTE | Relays that take 1 s |
|---|---|---|---|
| No side steps | 39, 40 | 282, 353 | 3,041, 3,041 |
| Always, along with the first wave (`side-steps-always.patch`, on 36a4c33) | 43, 50 | 308, 420 | 3,041, 3,149 |
| **Only once the change is held up** | 39, 40 | 286, 360 | 3,041, 3,041 |

The first and the last p99 on LTE are each the worst of 60 samples, with intervals of 316 to 353 and 311 to 360.

We had guessed that taking it always would cost slow relays a whole switch. It does not, since only relays that must wait have one, and they take it while the first wave moves.
But each then needs one more epoch to name its next group, which costs a quarter of the p99 on fibre and a fifth on LTE. It also adds a write to each such recloser for every order.

A change is held up after 0.5 s if it waits for a silent relay. Silence alone would not do: on a busy machine a relay can seem silent after 300 ms, and side steps would add to the load.
A fixed time would not do either, since relays that take 1 s would pass it. So a relay that answers and does not move gets the devices' own bounds, and 2 s more.

A mode of its own was ruled out without building it. One mode leads to another only through normal, so the feeder would reclose again on its way to fast trip.

### On slow and quiet relays

A fixed wait of 2.5 s broke the promised 5 s with no failure at all. An independent test used reclosers that switch in 1 s, and they stopped after 5.0 s with answers of 500 ms, and up to 6.05 s with slower ones.
The wait is now what is left of 4.5 s after the switching and four answers. The same test then gave 2.7 to 3.5 s on polled relays, and 1.2 to 2.8 s on quiet ones.

A quiet relay's answer counts as a second, so it takes its side step with the first wave. That is also faster. Four in five of the central example's feeders took the step anyway, at 2.5 s, and their next move then had to wait for W.
That wait now passes beside the earlier waves. These are two orders each, on 450 feeders and four shared cores:

| | After 2.5 s | With the first wave |
|---|---|---|
| Half and 90% of the feeders are shown in fast trip, s | 6.6 to 6.7, 7.8 to 8.0 | 5.8 to 5.9, 6.7 to 6.9 |
| Reclosing has stopped beside dead modems, s | 3.8 to 4.9 | 3.1 to 3.3 |
| Side steps and bridges for each feeder | 1.0 | 1.4 |

The shorter wait hid a planted bug, which counts from the change's opening and not from the order: with slow answers both were now in time. It is planted with the fixed 2.5 s again, which is the same faulty program as before.

The price is those writes. A quiet relay that switches quickly but was planned with a long W also ends its change later, though it stops reclosing sooner.

## Which groups it may take

With six groups, 7 of 90 generated feeders had a recloser with none left. All seven had spent one on `fast-trip-head`.
Giving that mode up for a side step was built (`side-steps-before-head.patch`, on 36a4c33). But a grid that is planned again would then lose a mode that its operators may order.
So a side step takes only what is left, and `plan` names the rest.

## Two more ways to go on reclosing, or not to go back

- An order for `fast-trip-head` took a stalled feeder back through normal, where it stalled again. A zone now keeps its mode for fire while a relay that must move is silent.
- The leader granted a move to a relay that it knew to be silent. After a cancelling, all that came before that relay then had to stay. It now grants none.
  That cut a silent relay's traffic from 39 kB a minute to 17, which was less than that of one whose writes fail. Each of that one's tries was sent three times while its write ran out, so the leader now waits for that.
  A new leader still cannot know that a silent relay has not moved.

## Left

A new leader waits out the lease of a silent relay afresh, so the 10 s count from its election. No side step is taken while a person has a relay of the feeder, or its mode is unknown.

## Tests

`models/aside` has the rules. The checker requires the 5 s and the 10 s in every simulated run, and the search draws `modemsDie` and `turnsAtASideStep`.
It found the three planted bugs after 1, 305 and 905 seeds. Its first form forgot that a gateway with no fence may wait out a lost write for 37 s (seed 17798).
`TestWhicheverRelayIsSilentTheOthersStopReclosing` tries each relay on LTE, and `TestADeadModemLeavesNoOtherDeviceReclosing` uses real processes in both layouts.
