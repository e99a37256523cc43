# An island that formed between waves stopped a rollout

**Found by** an independent test of the operator's tools.

**How it showed.** After the first `load-relays` a live island formed by itself. Its gateway would not close without agents, since the feeder had ties. The next step waited for it, and `abandon` was past.

**Cause.** Each plan keeps its margins in an island that has formed, but no mixture of two was proven there, so the step had to refuse. That was no formality: in 2 of 13 generated rollouts no order kept them.

**Fix.** The route is arranged with the islands' margins too, where it can be, and lists those islands as borne. Past the turning point they stop no step, and no island stops `change-sites`.
`--after` and `amend` design the defaults for it, unless that costs a transfer or fails on the running grid. All 39 generated rollouts with islands then had such an order.

**Not done.** Letting the gateway close alone: it cannot know that no other switch has locked the line out. Starting the agents: no groups but the defaults are proven in a mixture.
So a route that is not proven in the island still waits for a person to close it, and the refusal says so.

**Cost.** A substation with islands has its modes planned again for each proof of an order, and its defaults designed twice.

**Tests.** `TestAnIslandThatFormsBetweenWavesStopsNoStep`, `TestAnIslandStopsAWaveThatIsNotProvenInIt`.
