# Elections hid a silent relay

Found by an independent test of the core. A feeder's head was cut off and put on its normal group while leaders stalled in turn. 45 s later the API still said fast trip.

Each leader counts silence afresh, and until then the API let a relay's last word stand with no limit of age.
While the leader has yet to hear a relay, a word that no leader has vouched for in 3 s, or 60 s if metered, now makes the mode `partial`. The relay is called silent only once leaders have not heard it for 3 s,
since an old reading after an outage says nothing of its link. The record needed no change: it already goes by how far each relay's word reaches.

The same code copied `local` from the API's last view over the log's, so an API that had missed a visit hid that person. It now shows the log's.

After an outage of over 3 s, a feeder is `partial` until its new leader has heard the relays. The tests are `TestElectionsDoNotHideASilentRelay` and `TestAnAPIThatMissedAVisitShowsThePersonThatTheLogHas`.
