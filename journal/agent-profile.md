# Keeping the seal: where an agent's time goes

**Problem.** A saved status costs about three times its floor in processor time. The hand-made seal on datagrams was one suspect, and a library's cipher is faster on long ones.

One run was profiled: six feeders with a process for each node, 52 epochs a second, two cores of a busy machine, and the data in memory. Beyond idling, an epoch cost the agents 2.6 ms and the relays 3.2.

| Share of the agents' time, idling included | % |
|---|---|
| Sending, in the kernel | 21 |
| The runtime's scheduler and monitor | 14 |
| Allocation, wherever it is done | 6.5 |
| Signing and verifying | 6.3 |
| Writing the state, of which checking that the files are still in place is 2 | 5.2 |
| Copying the record | 3.5 |
| MACs, for seals and vouchers | 3.0 |
| Reading the record's context again before each round of copies | 2.7 |
| Decoding Raft's messages | 1.9 |

**Decision.** The seal stays. Another cipher could save about one part in a hundred. A node could also no longer authenticate another release's datagram, and so not say why it refuses it.
No other part was changed, since none would take more than a few hundredths off a status. The large part is each epoch's notices: the agents' sending, and all that the relays spend.
