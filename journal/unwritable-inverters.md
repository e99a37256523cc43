# An inverter that can be read but not written

**The problem** stood in the docs as a limit. Some inverters restart their revert timer on any request, and the gateway assumes so by default. If such a one stopped taking
writes, the gateway's polls and retries kept its limit in force for ever, coordinator or none. That is P6 broken by the product's own reads.

| Option | Freed, without a coordinator | Why not |
|---|---|---|
| Go silent when the promise ends | After up to 28 s | The timer starts again at the last read |
| Go silent after three failures, until the timer has run out | After 15 s | Failures that pass in a second would cost 15 s of blindness, with the zones running |
| **After three failures, one try for each renewal** | After 15 s | Chosen. A site whose writes work again is back at the next renewal, in about 3 s |

Only the last was built. Silence is always safe, since the node promises nothing that its death would break. While the zones run the limit stays, and `SiteUnbound` says so.

## Tries take time

The audit of 5c864df found such inverters freed at 15.1 and 15.5 s. At five requests a second a write, with the readings around it, takes 1.4 s, and each request restarts the timer.
The search could not see that: its inverter answers in 5 ms, and its checker excused P6 during bad writes. The checker no longer does.

`pacedPlant` in `internal/protocol/inverter_test.go` has the gateway's timing, with three requests to a reading. It showed a worse case than the audit's: writes that begin to fail
after the agents have gone, when three tries follow the last moment that the timer allows.

"Freed" is the latest of 40 moments of losing the agents, with writes refused or lost from 8 s before to 9 s after. "At nameplate" is the share of 200 s for which a sound, steady
site is counted so because its renewal is late, at 200, 230 and 250 ms a request.

| Option | Freed | At nameplate |
|---|---|---|
| One try for each renewal, alone | 19.5 s | 0, 4, 20% |
| Tries only just after a renewal, and promises of at most 11 s | 14.7 s | 50% at 200 ms |
| The same, counted from a renewal's first arrival and not its repeats | 14.7 s | 16% at 200 ms |
| That, with no poll on a new connection, and a leader that renews slow sites sooner | 13.7 s | 46% at 200 ms: each renewal finds a write under way |
| **Tries only in the second after a renewal, no poll on a new connection, and promises of at most 12 s** | 14.7 s | 0, 4, 20% |

The promise is shortened, and not only the revert time, so no write takes back what a report has given. Both margins are thin at the default rate, because a gateway that keeps a
restarting timer short is writing nearly all the time. A higher `requests_per_s`, or `reads_restart = false` where that is true, widens both.

A rest must also end. The audit's `inverters follow` found a gateway blind for 14 s after the agents came back: a failed write had left it no reading, so it sent no report, and the
new leader had no stamp to renew it with. A leader's request for a report now counts as a renewal does, and a rest that runs out ends in a reading, not a write.

## A node that restarts with no agents

A starting node assumes that its last life promised 13 s. If writes begin to fail meanwhile, the inverter is freed up to 15.6 s after the start: 6 of 600 random schedules of cuts,
restarts and failed writes. Assuming 12 s gave none, and 14.84 s at worst. It was not taken. A last life of af57824, or with `reads_restart` off, did promise 13 s, so the
limit could end a second before its zones expect, and P1 comes before P6. Rewriting the timer more often gains nothing, since a write takes about as long as the second to which it is rounded.
That left four known faults, which the next section closes.

## One rule in place of the tries

All four faults had one cause: freeing the inverter in time needed a write to work, or to fail quickly. The node kept shortening the timer so that its own polls could go on, and each
allowance for a failed try (`tryAllowance`, `tryWindow`, `overrun`, one try for each renewal) was fitted to five requests a second.

Now a limited inverter is sent a request only within 1.75 s of a leader's word, timed from the site's own datagram that the word answers, and the driver checks this before every request. No revert time is over 13 s, so the
timer ends within 14.75 s whatever becomes of any write. A node that starts is silent until it hears a leader, so a restart prolongs nothing, and the checker no longer excuses one.

| Tried | Result |
|---|---|
| A promise of 11 s, so that the 2.6 to 3.2 s between renewals fit in the window | A steady site counted at nameplate a third of the time, in a zone whose leases and staggers reach 6 s |
| 11.75 s, with a repeated renewal extending it as before | Two writes for each renewal, and the report waited for the second: at nameplate for 0.3 s in 15 |
| **11.75 s from a renewal's first arrival, and the site asks for a word before its window shuts** | Never at nameplate in 60 s. One write in 2.6 s, where there was one in 1.4 |
| A leader that renews every 1.5 s | Not built: it costs every site traffic and writes, where asking costs only those that are limited and restart on reads |

Timing the word from its sending failed one seed in 159,000 (74098514, freed at 15.85 s): a leader that could not hear the site kept talking to it.

The price is a report and its answer about every 1.35 s for such a site. Where a round trip is over a second the window is shut for part of the time, and the site may count at nameplate.
`TestNoRequestKeepsAnInverterPastFifteenSeconds` has the four cases.
