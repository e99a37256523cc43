# Settings have headroom

**Problem.** Every setting sat on its bound. With each load moved by up to 2%, the mixed utility failed 722 checks, and a replan changed 1,603 of its 4,800 relays.

| Option | Result |
|---|---|
| Plan with `max_load = 1.05` | It cut 45 failures only to 23. Less load raises some bounds, and a stage fails when a fault's current gains one amp |
| Widen the solved bounds, design for those, and prove on the true ones | Chosen. It needs no second solution of the network, and cannot make a proof wrong |

On 24 plain feeders, the defaults' mean time was 354 ms with 0 or 3%, and 356 ms with 11%. With 10% more load on one feeder of each substation, 3% left 43 failures, 11% under transfers alone left 15, and 11% everywhere left none.
So normal gets 13%, since 10% more load can add nearly 12% to a bound. A feeder that cannot have that gets 3%, then 3% on its laterals alone, and then none.

**What went wrong on the way.**

- A leased group failed with *less* load. The bound on a directional element changes form once export is half of the load. Duties near that edge are now marked, and designed as if past it.
- Weak faults were first taken to be 1% fainter. Restorations still failed, since load takes up to half of such a fault's residual.
- One fast trip of 36 took six waves. Headroom is now first reduced before a relay may outwait its neighbours' faults, and a feeder whose fast trip is still blunt is tried without any.
- A fast trip lost a backup to 3%. A mode now gives up ample headroom for any one backup, and the last 3% only if it then has them all. Modes name 33 relays as unbacked on 24 mixed feeders, where they named 26, and 216 on 120, where they named 281.
- We expected fast trips to need more bridges. The two feeders that were our examples of two bridges now take one, and three waves in place of up to five and six.

**Keeping.** A replan used to give a relay a whole new ladder, which moved its backups, and designed all of a substation's modes again. Now each default is kept by itself, and each mode is first proven on its running groups and then mended relay by relay.

**`selective`** is not a start for the plan, since it does not have the plan's duties. `plan` says which it gives up, and `--compare` prints its time.

| 120 feeders, seed 7 | Plain, before | After | Mixed, before | After |
|---|---|---|---|---|
| Mean operate time of the defaults, ms | 340 | 342 | 269 | 271 |
| The same, adaptive | 329 | 330 | 268 | 271 |
| A feeder's longest time in normal, mean, s | 1.80 | 1.80 | 1.53 | 1.51 |
| Fast trips of three waves, 0.34 s and 40 ohm | | | 36 of 36 | 36 of 36 |
| Relays to load, with each load moved at random by up to 2% | | 0 | | 46 |

With every load 2% higher, 3 plain relays must be loaded, on two tied feeders that have no room. An earlier build needed 208 mixed ones, mostly for restorations that only just have a proof.
With 10% more on one feeder in each of 30 plain substations, an earlier build changed 18 relays, and 6 of those were on two neighbours. The mixed utility was then refused for one feeder, since kept plans do not use the slower search.
One small fused feeder's longest time in normal rose from under 0.9 s to 1.08 s, with the same mean.

**Tests.** `planner/headroom_test.go` and `TestKeepListsTheRelaysToLoadAndWhy`.

## A little for the tightest

With loads moved at random by up to 2%, one draw reloaded 40 mixed relays. All but four were in modes. The restorations that we traced had no headroom on any relay, because one chain could not have 3%.

| Tried | Result |
|---|---|
| A level of 1% before none, and then 3% for all relays that can have it, at once | One substation went to no reloads. Another kept 14, since one bad relay voided the rest. The new level also cost a design for every restoration with an unbacked relay |
| Relay by relay, proving the whole change each time, and 1% only for a restoration that would be refused | 14 became 1 on that draw, but the first substation reloaded again at +2% |
| The same, with 1% tried wherever no headroom has won. Chosen | 40 became 24 on the whole utility, with the same 229 modes, 216 unbacked relays and 14 refusals. On the plain utility, with 1% in normal too, every load 2% higher reloads none, where it reloaded 3 |
| Let a kept plan use the slower search | F48 with 10% more load then has settings, but no safe order of loading them, and 60 relays would change. It was taken out |

The 24 are in five substations. Fourteen belong to one restoration that is refused with even 1% of headroom, so keeping those still would mean giving it up.
With 10% on one feeder of each plain substation, 28 relays change where 62 did, and 12 are on four tied neighbours, whose trunks carry the grown load under a transfer.
A kept mode may lose backups and reload nothing: 216 unbacked relays became 226, and the plan names them.

Test: `TestARestorationWithOneTightChainHasHeadroomOnTheOthers`.

## Relays that are reloaded

| Relays of 4,800 that `plan --keep` reloads, on seed 7 | Plain utility | Mixed |
|---|---|---|
| Each load moved at random by up to 2% | None | 24 |
| Every load 2% higher | None | Not measured |
| 10% more on one feeder in each of 30 substations | 28, of which 12 are on four neighbours that can take its load | Not measured. A feeder with no room, such as F48, can be refused |
