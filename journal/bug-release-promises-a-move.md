# A release promised a move that could not come

**Showed as** the answer "WILL MOVE as soon as it can", after a lost log, for a relay that then stayed.

**Cause.** A zone that does not know its mode moves nothing, and a person's group can be the very reason that it does not. The leader named no relay to wait for, and the API took that to mean no obstacle.
I played 18 beginnings: from two modes, with three sets of relays moved, and with either mode stated or none. The 8 that ended in `mode_unknown` all gave that answer. The other 10 put every relay back.
The leader also moves no released relay that is declared out, and the API had no case for that either.

**Fix.** The answer says that the relay will not move, and what a person must do first. Moving it would mean guessing the mode.
`put_back` stays `waiting`, since the release stands and acts once the mode is known. `refused` promises that it never acts.

**Tests.** `TestAReleaseSaysThatItsRelayStaysWhileTheModeIsUnknown` and `TestAReleaseSaysThatABypassedRelayStays`.
