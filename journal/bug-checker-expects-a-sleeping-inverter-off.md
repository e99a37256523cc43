# The checker asked for a group that needs an inverter to stay off

**Found by** `scripts/real-clock`, in the `add_site` run of `TestOperationsOnRealProcesses`: 9 of 28 moves "missed" P4's 500 ms, always from 7.000 s.

**Cause.** A mass trip takes three inverters off the grid at that moment. Since nothing is disconnected any more, a gateway holds its inverter's lowest band, as it may wake at any time.
The zone rightly stayed on the groups for that band. The checker's oracle still counted the sites as off, and asked for groups that would have been unsafe.

**Wrong guesses.** That the amendment disturbed a zone which it leaves alone, and that the emulated devices were slow.

**Fix.** A history's header says `wakeful`, and the checker then takes such an inverter's "off" for "connected, with no output". Older histories are judged as before.
A group that needs the inverter to be off still breaks P1. `TestAnInverterThatMayWakeIsJudgedAtItsLowestBand` shows both.

**The same mistake elsewhere.** `sim` and `run` still let a node keep its modelled inverter off, and so showed gain that no deployment gets. Their inverters now ask for the lowest band too:
`TestASimulatedInverterKeepsItsLowestBandAsARealOneDoes`. The search at first, its stored cases and the audit's scenarios set `kept_off`, so that each plays exactly as it did and still shows its bug. Their relays move more that way, never less.
Without it the audit's `failures.toml` has 54 calm moves for 339, too few to judge the 500 ms.
