# A node's own failures stopped it, or were not shown

**Found by** an independent review, and a test of partial failures.

**Showed as** gateways that died of SIGPIPE or waited for their log's reader; agents that were bound to loopback, or waited for a peer, and logged nothing;
and a panic of `deploy` on a feeder of 1,025 relays.

**Cause.** Lines were written on the node's loop. Errors of the socket were dropped. Nothing checked that a plan's nodes can be numbered.

**Fix.** Lines go through a bounded queue, and are counted if dropped. Each failure to send is counted, and logged every 10 s. Recovery says whom it waits for.
`deploy` and the test bed refuse such a feeder.

**Tests.** `hosting/service/log_test.go`, `TestAFeederWithMoreRelaysThanCanBeNumberedIsRefused`.
