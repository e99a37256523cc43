# With 2 s of delay, a head recloses for 11 s or more

This is open. A review of what the checker excuses found it: reclosing is not timed with over 150 ms a hop. With 1 to 2 s a hop and a silent relay, a head took its side step 11 s after the order.

That is six hops and a wait. The order reaches the leader, an epoch opens the change, the change is found to be held up, a second epoch names the side step, and the grant travels.

No rule with a leader can keep the 5 s at that delay. A relay moves only on a majority's signatures. So the order must reach the leader, its entry a follower, and that one's signature the relay, which takes 6 s.
Two hops would need each agent to sign on the API's word alone. Agents that heard two orders, or an order and a site's change, in different sequences would sign different epochs, and need the third hop after all.
Over 2.5 s of delay even two hops are too many, and the promise assumes nothing of delay.

Naming the side step in the first epoch, when a relay is already known to be silent, would save two hops. It was not built, since it would not close the bug.

`TestReclosingStopsInTimeThoughEachMessageTakesTwoSeconds` is expected to fail.
