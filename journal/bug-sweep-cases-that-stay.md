# Failing seeds that are still open

Their shrunk cases are in `internal/testbed/search/testdata/open`. Neither cause has been traced.

**Metered nodes behind NAT.** Eight seeds broke convergence, or left an island unfollowed: 110071649, 110073560, 110080918, 110083700, 110107802, 110123077, 110128485 and 110144878.
Each has such nodes, and agents that were cut off or lost their disks. We ran the first three with only NAT and with only metering, and all then passed.
Our guess is that the leader has no route to the node, which tries only one peer every 4.6 s.

**Fast trip after late writes.** In seed 110131798, writes to three relays of a feeder land late, after an order for fast trip has been taken back. Fast trip is ordered again 21 s later, and the head relay still recloses after 5 s.
The feeder does not log that it is in fast trip.
