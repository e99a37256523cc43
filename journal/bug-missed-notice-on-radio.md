# A relay on a radio link was never told of an epoch that it missed

Found by playing `radio-mesh`, which broke convergence: three relays lacked the newest epoch for as long as their zones were quiet.

A lost notice was sent again only when a relay answered its newest grant with an older epoch. Where renewals go out more often than a round trip, a newer grant is always on its way.
Now an answer to any grant since the notice counts. `TestARelayOnARadioLinkIsToldAgainOfAnEpochThatItMissed` shows it.

The moves that "never end" in that scenario are another matter. Each is the oracle's, to a group whose lease does not fit the link, so the zone never certifies it.
In a trace of that run no relay waited 5 s for a certified move down. A lease must end within P4's 5 s with its staggers, and be renewed within two round trips, so such a relay stays on its default.
