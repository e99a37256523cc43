# Each election started a takeover's wait again

**Found by** [runs at full size](central-at-full-size.md#what-limits-each-missed-goal). With a centre cut off, the slowest zones had a second election, and their relays reclosed for 5 s longer.

## Causes

1. A leader resigned over one slow write. With a centre lost that could not help, since any heir needed the same disk for its majority.
2. A new leader knew only that the last one might have given rights until the election.

## The first fix: who resigns

| The leader's write | Before | Now |
|---|---|---|
| Fails | At once | At once |
| Lags a majority, at rest | 300 ms | 300 ms if the last write lagged too or the next one waits, and otherwise 1 s |
| Lags a majority, in a change of mode | 1 s | 5 s, and the same while a takeover waits |
| Holds an entry up, and a majority of the others show signs of life | 1 s | 1 s |
| Holds an entry up, and they do not | 1 s | 6 s |

The last row still ends, since the third agent may hear its leader and not be heard. A lagging disk holds nothing up, so the longer waits delay no move.
`TestOneSlowWriteCostsNoLeaderInMidChange` had the 1 s. It now requires that a write of 4 s costs no leader, and that a hung one does within 5.6 s.

**The counts that prompted this were wrong.** A frozen centre seemed to cause 3,460 elections at 3,600 feeders, a dead one 1,200, and `ctl history` 757.
The example took one API's count from the other's whenever the operator changed desks. An API that has been cut off also sees that time's elections late.
On 600 feeders it printed 205, 0 and 775 for a centre dead, cut off and frozen, where the servers had logged 204, 218 and 240. Those that it put down to `history` were zones going home, 10 s after the centre's return.
It now counts the servers' logs. So needless elections are rarer than we thought, and come only when a disk stalls.

## The second fix: the log withholds rights

An entry can say that a relay's node gets no more rights, and how long those that it has can still last. No leader gives it one from that entry's proposal until an entry without it is certified.
A new leader counts what is left from when its own agent got the entry. A node is listed once it has failed and its spare has answered, or once it is silent and has not spoken in the term.

Old disks may have such an entry, and have lost the one that allowed rights again. So each vote says when its agent last recovered, and the leader also waits for a whole right from then.

| Option | Why not |
|---|---|
| Log what is left every second, and count from the election, as for side steps | An epoch a second in every zone of a lost centre, and each election still loses up to a second and its own length |
| Keep the count in the agent's memory | It helps only an agent that is elected twice in a row |
| List a node as soon as it is silent for 300 ms | On full cores sound nodes are that late, and each would then need two more epochs before its move |
| Count from when the voters last followed the old leader | A follower's process vouches for it until it campaigns, so this gains only the election's two round trips |
| Void the count on hearing of any restart | With five agents, a voter can finish its recovery unheard by the candidate |

## Cost

One more epoch in each zone that loses a node, or a few if its nodes fail at different moments. A node that returns during the wait moves its relay one epoch later, which delays a move towards more protection by a round trip among the agents and a write.
An agent that gets the entry late counts from then. An election in the first 300 ms of a term, or within a right of a restart, still costs the whole wait.

Not covered, as before: old disks that have lost a rise in the length of rights.

## Tests

`TestASlowWriteDoesNotStartATakeoversWaitAgain`, `TestOneSlowWriteStartsNoElection`, `TestElectionsDoNotStartATakeoversWaitAgain` and `TestOldDisksDoNotShortenATakeoversWait`. The model is `withheld`, with five rules.
The search at first missed both planted bugs, since its killed leaders restart, and that voids the count. With a plot that only cuts leaders off, it finds both at seed 280.
