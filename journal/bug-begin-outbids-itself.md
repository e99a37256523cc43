# A zone with long holds could not be begun on a bad link

**Found by** following a lead from an independent test of the log.

**Showed as** a zone that stayed `unbegun`, with 80 KB of holds and 100 ms of jitter, or links of 256 kbit/s. On those it also had 113 leaders in five minutes of virtual time.

| Cause | Fix |
|---|---|
| A founding fetches the log two or three times, which took a minute. Each new order, and each timeout within one, outbid it | An agent says while it has a part in a founding that can still succeed, and is given no order meanwhile |
| The order, with every hold, went to every agent four times a second | It goes to the founder alone, once for each word that it is still lacking |
| Its question had no mark, so the new leader sent every hold with each answer | It has one, and gets a page |

A founder gives up once an agent can no longer promise its base, and its next question tells the others. So some agent always asks for a new order, if one is needed.
Agents still take any order, so the rules of safety, and the model, are the same. An earlier release says nothing, and is outbid as before.

A longer timeout was rejected: each repeat of `ctl begin` starts it afresh.

**Cost.** A second `begin` that comes during a founding finds that one's log, with its mode and its bypassed relay, as it would have a moment later.
On real processes it was begun after 43 s, and before not in 150. In virtual time such a zone takes 65 s with that jitter, and 4 minutes with 2 s of it. A plain restart takes 20 s and 92 s.

**Tests.** `TestAZoneWithLongHoldsIsBegunOnBadLinksByAnOrderThatIsRepeated`, `TestABeginningThatARestartSpoilsMakesWayForTheNext`.
