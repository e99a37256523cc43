# A leader made way for an API that had stopped

Found by a review of what [an earlier fix](bug-leaders-make-way-for-a-quiet-api.md) had left. An API that missed the leader's answers and then fell silent cost the zone an election.

Followers counted it for 3 s after its last echo. A follower now asks each API during the canvass, and counts only those that answer. That costs up to six small datagrams for each API.

`TestALeaderStaysForAnAPIThatFallsSilentBeforeItsEcho` shows it.
