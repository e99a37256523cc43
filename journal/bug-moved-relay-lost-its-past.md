# A relay that was removed or moved lost its past

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** `ctl record` gave `not_found` for a relay that an amendment had removed. Once it was added again, the record was said to hold nothing.

**Cause.** The roster kept the names of a removed feeder's relays, but forgot that of a relay which left alone.

**Fix.** The roster lists former relays. A search asks for every node that has had the name, and takes the one that vouches for the time, or else the last to be recorded by then.

**Cost.** One more search for each earlier node of that name.

**Left.** An earlier version has forgotten the names that it removed. `epochrelay record` still reads those by their nodes' names.

**Test.** `TestARelaysPastFollowsItsName`.
