# A timed end never came

**Found by** the audit's `order timed`, and by an independent test under load.

**How it showed.** The APIs were killed together with two agents of a zone. Its fast trip then outlasted its end until an API was back. With leaders that came and went, an end was 38 s late.

**Causes.** There were four.

1. A winner that had just restarted did not know when the zone last had a leader, and took a gap of 0.4 s for one of any length.
2. The APIs are witnesses. Agents that restart together wait a second for a silent one, so the gap was always over its limit of a second.
3. Each gap began the wait of 10 s for an API again.
4. A leader that had just started listened 5 s for an API's clock before it trusted the time. It now does so only if the log has not seen the APIs go.

Only the first had been foreseen. With that mended, the audit still failed on its seed 2030233556, with a gap of 1.1 s.

**Fix.** In an election, agents tell each other when they last heard a leader, or were followed, and how long they waited for witnesses. That wait is no part of a gap: the agents and some witness hear each other in it, so an API could warn the nodes.
To allow gaps of 2.5 s instead lost, since that would also excuse a real outage.

If the APIs had gone before a gap, the wait for one ends 10 s after the order does, but lasts at least a second. Skipping it lost, since an API that returns with the network needs that time.
An end that is over 10 s late already gets the whole wait, and the manual now says so.

**Cost.** An API that returns from an outage near an order's end may have 1 s, and not 10 s, to be heard.

**Tests.** `TestAShortTimeWithNoLeaderPutsOffNoEndWhoeverWins`, `TestAnOrderEndsThoughTheAPIsAreLostAsMostAgentsRestart` and `TestAnEndIsAtMostElevenSecondsLateThoughLeadersComeAndGo`.
