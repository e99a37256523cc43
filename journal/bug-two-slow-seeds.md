# Two seeds that fail, and are not yet traced

**Found by** a sweep of 7,000 fresh seeds. Both fail on 2909a51 too. Neither breaks a margin or loses anything. Their shrunk cases are in `search/testdata/open`.

**44331233** breaks P4's 500 ms. A site is held at 0.25 s, and a fault strikes in the moves that follow. 4 of 233 moves then take longer. `TestMovesArePromptBesideAHeldSiteAndAFault` is expected to fail.

**44332372** never converges. People take every relay of a feeder, and some are then cut off, and all lose power. Two are released, several seconds apart.
The test bed's operator stops repeating the other three releases at 23 s, and the feeder is still on its defaults at 70 s. It is not known whether those releases were void or are stuck.
`TestAZoneConvergesAfterManyReleasesAndRestarts` is expected to fail.
