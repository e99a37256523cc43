# A quick candidate never waited for a slow voter

Found under load: statuses stood still after a leader's death, while syncs took 3 s. [An earlier look](one-way-to-order.md#elections-on-disks-that-take-seconds) gave every disk the same speed, and saw nothing.

It takes unequal disks. A candidate timed its campaigns by its own disk, and backed off to about 3.2 s at most. It gave each campaign up before the vote was stored, and the next one cost the voter another write.
With syncs of 3 s the first epoch took up to 49 s, and with 3.5 s none came in 90 s.

A candidate now also goes by the slowest vote that it has had since there was a leader. And an agent ignores a request for a pre-vote while its own vote waits for the disk, since both would leave together and the rival would depose the winner.
The worst of 80 mixes of disks now takes about five syncs. No message is added. A vote that a pause has delayed can put the next campaign but one off by up to 5 s.

The test is `TestALeaderIsElectedThoughTheVotesThatItNeedsTakeSecondsToStore`.
