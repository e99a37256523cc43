# On slow links SCADA had sound feeders as stale, and refused their fast trip

**Found by** an independent test. With 0.3 s on each link, half of the feeders were always stale, and a latch on got status 18. The API's alarm said that they took no order, and they took one at the first try.

**Cause.** A reading is live only if a majority confirms it within its wait, which takes two round trips. SCADA and the console waited a second. Views came all the time, each in answer to an earlier reading.

**Fix.** A reading with `recent=true` goes by a view that came in the last 1.5 s, and SCADA and the console ask for that. No default could be right, since any other reader is promised all that was confirmed before it asked.
The view may have been at most 0.5 s slower than its link's quickest of late, so that one which waited in an overloaded API's socket does not pass. A latch on is always tried. The alarm says when a leader answers, but late.

**What lost.** A wait that grows with the delay would let one slow zone hold up the reading of all, and a lost API would show later.

**Cost.** After a sudden rise in delay, a feeder is stale for ten times the rise in its round trip, less 5 s. Where delays are random and long, it is stale now and then.

Two smaller faults went with it. `short` stayed off on a feeder that a standing order left out, and `standing` stayed on while only a hold kept the mode.

Tests: `TestSCADAReadsAndOrdersASoundFeederOnSlowLinks`, `TestASoundFeederOnSlowLinksIsLiveInTheConsole`, `TestAWatcherGoesByAViewFromASlowLinkAndNotFromAQueue` and `TestOnlyAWholeFastTripIsAchieved`.
