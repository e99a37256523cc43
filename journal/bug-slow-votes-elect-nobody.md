# A quick candidate never waited for a slow voter

Found under load: statuses stood still after a leader's death, while syncs took 3 s. [An earlier look](one-way-to-order.md#elections-on-disks-that-take-seconds) gave every disk the same speed, and saw nothing.

It takes unequal disks. A candidate timed its campaigns by its own disk, and backed off to about 3.2 s at most. It gave each campaign up before the vote was stored, and the next one cost the voter another write.
With syncs of 3 s the first epoch took up to 49 s, and with 3.5 s none came in 90 s.

A candidate now also goes by the slowest vote that it has had since there was a leader. And an agent ignores a request for a pre-vote while its own vote waits for the disk, since both would leave together and the rival would depose the winner.
The worst of 80 mixes of disks now takes about five syncs. No message is added. A vote that a pause has delayed can put the next campaign but one off by up to 5 s.

The test is `TestALeaderIsElectedThoughTheVotesThatItNeedsTakeSecondsToStore`.

## Votes that take over 5 s

An independent test of that fix found no leader at all with syncs of 6 s. A candidate counted votes for only 5 s from asking, and recovery relies on that limit.
But recovery needs only that a vote wins nothing 5 s after its voter has restarted. So each vote now counts for 5 s from its sending. The candidate keeps its votes from Raft until a majority are that recent, and asks again for the old ones.

Two more limits of 5 s had to go: how long a campaign waits, and what a leader counts as its disk's usual pace. With the second left in, a slow leader made way for a quick heir that never waited for its vote.
Each now doubles whenever it has proved too short, so one pause cannot make it long.

On sound disks no message or wait is added. The tests are `TestALeaderIsElectedThoughItsOnlyVoterTakesSixSecondsToStore`, `TestALeaderIsElectedOnAnyMixOfSlowDisks` and `TestAVoteThatHasGrownOldIsAskedForAgain`. The rules are in `models/ballot`.
