# A sound zone on slow links showed as leaderless

`TestHoldsDoNotLoadALink` failed 2 times in 160, at its last readings, on links of 200 to 300 ms each way. The test is unchanged. I suspected the parts of long views, which overtake each other there. Traces showed two other causes.

**The leader went home.** The jump in delay had cost an election, and the new leader later handed the zone back. That takes some four round trips, and no leader answered for over the 1.5 s after which a zone is stale.
An even load is not worth that, so a leader now stays if its round trip to a majority exceeds 150 ms. It still makes way for an agent that reaches more of the field. With this alone the test failed 2 times in 740.

**A late answer put off the next question.** The API left a zone out of a round if a view had just come. On such links a view answers a question of a second ago, so a run of late answers emptied the line, and the next came over 1.5 s later.
A zone is now also asked if it has not been for a round, or for as many as it may rest. With both changes the test passed 454 times in a row. That is weak evidence for the second, whose failure was rare. At 0fea66f6 it passed 240 more.

I rejected a longer wait before a zone is stale, without building it: that would hide real outages too.

The model `homing` has the bound, and found no flaw. The search meets it in 2 seeds of 1,200, but no promise rests on who leads, so its planted bug is held by a test.

An idle reading takes two round trips, so on still slower links a sound zone can show as stale.

Tests: `TestNoLeaderGoesHomeWhileAnElectionWouldTakeLong` and `TestALateAnswerPutsOffNoQuestion`.
