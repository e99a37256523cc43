# Ten times Larkspur under `serve`

## The question

Does one order move every fire-risk feeder of 1,200 with a p99 of 150 ms, at 5,000 changes a second, on 400 one-core machines? Are elections rare there, and is anything confirmed lost when one machine in 50 loses power?
That needs about 75 cores and 400 disks, so one machine cannot tell.

Zones share nothing, so size alone adds no work to a machine. Skew does: the busiest site makes about 700 changes a second. A slice comes first, to find the bottlenecks:
120 feeders on 40 machines, with a site as busy as that.

## The slice

332300c, at 2,600 changes a second with a skew of 1.3, gave a `feeder` median of 101 ms and a p99 of 313. Most agents' machines were nearly full, and over half of that was in the kernel, the machines' tunnels included.

## The runs

They are of fc0a296, and [the manual](figures-not-repeated.md#ten-times-larkspur) has the method. Both grids that I generated had one feeder with no safe plan, which f9ef0a8 refuses too in the one that I tried.
I took out the one relay that `plan` named, so there are 47,999.

| | `feeder` median / p99 | Saving | Elections in 20 s |
|---|---|---|---|
| With [idle epochs spaced](an-order-on-real-processes.md) | 97 / 332, 103 / 301, 99 / 328 | 31 / 221, 34 / 224, 31 / 140 | 72, 74, 94 |
| Without, in turn with those | 101 / 315, 101 / 346 | 28 / 185, 28 / 245 | 72, 89 |
| 90 s, in which four agents' machines and four of the field lost power | 101 / 295 | 33 / 274 | 149 in all |

- **The spacing gained nothing,** and was taken out.
- **The plan was harder than the benchmark's.** I gave it every group, so in 47% of samples some relay moves twice. The others have 78 / 280.
- **The tail is mostly stalls.** Of the worst 33 samples of one run, 24 met a stall of over 50 ms. The 158 samples whose machines lost least time to their hosts have 74 / 160.
- **Four elections in five were our own fault.** They fell 1.4 to 2 s after the first order. The operator had been silent, and never echoed the leader's answer, so a follower seemed better reached by it.
  I first blamed a pause of 20 s that ends at about the same time. A leader now asks back. About 13 others in each run sit beside stalls, where the aim allows four.
- **Power.** No promise was broken. The checker left 1,218 of 2.6 million checks of P2 undecided, and 29,492 of 49 million of P3.

A process for each node was not run. By [Larkspur's run](larkspur-on-90-machines.md) it would need about 900 such machines, and 200 GiB in all, for a p99 of 400 to 500 ms.

## The second question

Those runs had a harder plan than the benchmark's, and most of their elections had a cause that is gone. What is the p99 on the benchmark's kind of plan, are elections now rare, and does a loss of power still lose nothing?
The same 400 machines answer that, so that the figures compare, with one more to merge the histories.

At febebc6, on the same grid with `--scheme leases`, the `feeder` medians and p99s were 70 / 171, 70 / 188 and 72 / 204. Saving had p99s of 241, 104 and 93, and there were 8, 9 and 0 elections.
No promise was broken. **The aim of 150 is still missed.** The plan, the code and the machines all changed, so the gain cannot be shared out among them. Time ran out before the loss of power, which was not repeated.
