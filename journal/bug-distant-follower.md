# A distant follower kept a zone without a leader for 50 s

**Found by** earlier tests of the log. It was a known issue with no test.

**Showed as** no epoch for 50 s after a leader's death. A follower 400 ms away had been left behind by 100 long orders a second. The election took 3 s.

**Cause.** The new leader's only follower needed the whole state, 170 KB. That went at most 4 KB to a round trip. On a link that had just grown long it went 1 KB at a time, with a rest, since the length passed for a queue.

**Fix.** A piece is timed against the link's round trip from just before the first. If it adds under 30 ms, the next is twice as large and follows at once, up to 16 KB and to a datagram for each 20 ms of that trip.
Otherwise it is halved, down to the old portion. One datagram takes longer than that on 256 kbit/s, so narrow links are treated as before. Recovery's pieces grow in the same way.

**Cost.** That case still takes 15 s. On real processes the next order was confirmed after 20 s, for 54. Relays are on their defaults meanwhile.

**Test.** `TestADistantFollowerThatAStreamOfLongHoldsLeftBehindSoonServesANewLeader`.
