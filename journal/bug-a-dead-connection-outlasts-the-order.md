# A quiet recloser whose connection has died misses the 5 s

**Found by** an independent test. It is [what was left](bug-slow-relays-wait-behind-polls.md) once an urgent reading gave its connection up sooner. It is shorter now, and still open on the slowest links.

**Cause.** Call an answer's time *a*. The node waits 1.9 s and *a* for the reading. It then dialled, turned events off, turned them on, polled, read, selected and operated. With a second to switch, that is 2.9 s + 7.5*a*.

**Fix.** The connection that follows such a reading turns events on with its first request, and the node's reading serves as the poll. An outstation may take a first request for a repeat,
so a reading asks for events again after 5 s. That leaves 2.9 s + 5.5*a*, which fits while answers take up to 0.38 s, where it was 0.28 s. These are sums: the test's dial takes no time.

## Why it cannot be fixed for every link

1. A modem that sleeps answers 1.3 s + *a* after a request, and a dead connection never does. Until then the two look alike.
2. A node that dials again sooner cuts off sound relays, since many take only one connection, and drop the old for the new. Each of those would stop reclosing at least a round trip later, at every order.
3. After the dial, no selection may leave without a reading, or it could undo a person's choice. It then needs its select, half a round trip and a second to switch.
4. That is 2.3 s + 4.5*a* even if no packet is lost, and so over 5 s from answers of 0.6 s. A relay that keeps its oldest connection cannot be reached at all until it gives that up.

Only finding the connection dead before the order would do. Probes some seconds apart would keep the modem awake, and use up the 25 MB a month.

**Not built.** Sending no request ahead of the reading would reach 0.46 s. A standby may have used the relay meanwhile, so the node cannot know which number passes for a repeat, and its reading could be a stored one.

**Cost.** One more request after such a dial.

**Tests.** `TestASlowRecloserWhoseConnectionHasDiedStopsInFiveSeconds`, and the marked `TestAVerySlowRecloserWhoseConnectionHasDiedStopsInFiveSeconds`.
