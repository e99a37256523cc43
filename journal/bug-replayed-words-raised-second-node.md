# Replayed words raised the alarm of a second node

**Found by** an independent test, and [left open](bug-late-packets-invent-trouble.md) at first.

**How it showed.** A machine's presences were recorded, and replayed after it had restarted. The API raised `SecondNode`.

**Cause.** A presence went one way, so nothing dated it.

**Fix.** While two processes list one node, the API replies to each with a token, and counts only a process that has quoted a recent one. The token is the API's own clock, added to a number drawn in each of its lives.
So it needs no state for each process, and no time of day, which a forgotten server may have wrong. The alarm already needed two words of each process, so it comes no later.

**Cost.** A reply to each presence for 45 s after a restart. A second machine that no reply reaches is not named.
A process of 08fc99c9 cannot answer, and a forgotten machine is the likeliest to run an old version. So its words still count unproven, and a recording from before the upgrade can still raise the alarm.

**Tests.** `TestWordsThatAreReplayedAfterARestartAreNoSecondNode` and the three after it. The tests' processes now quote tokens, as real ones do.
