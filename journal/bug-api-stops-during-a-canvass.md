# A leader made way for an API that stopped during the canvass

Found while testing [the fix before](bug-leader-makes-way-for-a-stopped-api.md), whose test failed if the API spoke for 200 ms and not 40. The API then lives to answer the first question of the canvass, which was all that a follower asked of it.

An heir that is named for its APIs now hears them again before it agrees. That costs such a handover one round trip to the API.
An API that stops within the next round trip among the agents still costs one election. No rule can see that in time.

`TestALeaderStaysForAnAPIThatFallsSilentBeforeItsEcho` has both lengths.
