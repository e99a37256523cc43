# With 2 s of delay, a head reclosed for 11 s or more

A review of what the checker excuses found it: reclosing is not timed with over 150 ms a hop. With 1 to 2 s a hop and a silent relay, a head took its side step 11 s after the order.

That is six hops and a wait. The order reaches the leader, an epoch opens the change, the change is found to be held up, a second epoch names the side step, and the grant travels.

No rule with a leader can keep the 5 s at that delay. A relay moves only on a majority's signatures. So the order must reach the leader, its entry a follower, and that one's signature the relay, which takes 6 s.
Two hops would need each agent to sign on the API's word alone. Agents that heard two orders, or an order and a site's change, in different sequences would sign different epochs, and need the third hop after all.
Over 2.5 s of delay even two hops are too many, and the promise assumes nothing of delay.

So the promise allows for four hops on a network that is too slow for 5 s, and the leader keeps to that. If its round trip to the other agents is 1 s or more, the change would outlast the 2.5 s after which it counts as held up.
The epoch that opens it then names the side steps too. Naming them whenever a relay is known to be silent was the first idea, but would not help beside one that fails just then.

| Each hop | 150 ms | 450 ms | 1 s | 2 s |
|---|---|---|---|---|
| The head stops reclosing, in the worst of four failures | 2.7 s | 4.3 s | 3.1 s | 8.1 s |

At first the promise added the four hops from 150 ms, and 450 ms took 5.2 s. That was only because the 2.5 s counted from the change's opening. They now count from the order, so the 5 s hold up to 1.2 s a hop, and the checker times them up to 500 ms.
With hops of 2 s it was 12 s. Up to 1 s the followers send their signatures straight to the relay, which saves the fourth hop. The price is one more write for a waiting recloser, in a change that would have needed it anyway.

The test is `TestReclosingStopsInFiveSecondsOrFourHops`. The one before it asked for 5 s, from an API that had yet to greet the zone, which takes two hops more.
