# A quiet recloser whose connection has died misses the 5 s

**Found by** an independent test. It is [what was left](bug-slow-relays-wait-behind-polls.md) once an urgent reading gave its connection up sooner. It is shorter now, and still open on the slowest links.

**Cause.** Call an answer's time *a*. The node waits 1.9 s and *a* for the reading. It then dialled, turned events off, turned them on, polled, read, selected and operated. With a second to switch, that is 2.9 s + 7.5*a*.

**Fix.** The connection that follows such a reading turns events on with its first request, and the node's reading serves as the poll. An outstation may take a first request for a repeat,
so a reading asks for events again after 5 s. That leaves 2.9 s + 5.5*a*, which fits while answers take up to 0.38 s, where it was 0.28 s. These are sums: the test's dial takes no time.

## What is left to try

1. A modem that sleeps answers 1.3 s + *a* after a request, and a dead connection never does. Until then the two look alike.
2. After a dial, no selection may leave without a reading, or it could undo a person's choice. It then needs its select, half a round trip and a second to switch.
3. So a node that waits to tell them apart needs 2.3 s + 4.5*a*, even if no packet is lost. That is over 5 s from answers of 0.6 s.

This entry first took that for a proof that no fix exists above 0.6 s. A second reader showed that it is none, since the node need not wait.

**The next thing to try is to dial a quiet relay again at every order for fire.** The dial itself then wakes the modem. By the same terms that costs 2.3 s + 3.5*a*, which fits answers of up to 0.77 s without TLS.
It is a sum, and has not been built or measured. It has these limits:

- Many relays take only one connection, and drop the old for the new. A sound one would stop reclosing a round trip later, at every order. So dial at once only where the measured answers leave room for that.
- The sum has no request ahead of the reading. With today's one, it fits up to 0.6 s. Each round trip of a TLS handshake adds another *a*.
- A relay that keeps its oldest connection cannot be reached at all until it gives that up.

Above that, only finding the connection dead before the order is known to help. Probes some seconds apart would keep the modem awake, and use up the 25 MB a month.

**Not built.** Sending no request ahead of the reading would reach 0.46 s. A standby may have used the relay meanwhile, so the node cannot know which number passes for a repeat, and its reading could be a stored one.

**Cost.** One more request after such a dial.

**Tests.** `TestASlowRecloserWhoseConnectionHasDiedStopsInFiveSeconds`, and the marked `TestAVerySlowRecloserWhoseConnectionHasDiedStopsInFiveSeconds`.
