# SCADA stayed with an API that could not hear a feeder

**Found by** an independent test of the clients.

**How it showed.** The first of two APIs was parted from one feeder. The outstation showed that feeder as stale and refused its fast trip, for as long as that lasted.

**Cause.** A client left an API only when an order timed out there. The outstation gives a stale feeder no order.

**Fix.** While a feeder is stale, the outstation goes over to the API that hears the most. A select for a stale feeder goes over to one that hears it, which a test of the first fix found to be needed.
Any client also repeats a request for a site or a switch at an API that reaches its node.

**Cost.** One more request to each API every 3 s, while a feeder is stale.

**Tests.** `TestSCADAGoesToTheAPIThatHearsItsFeeder`, `TestSCADAControlsFeedersThatDifferentAPIsHear`, `TestAClientGoesToTheAPIThatHearsItsSwitch`.
