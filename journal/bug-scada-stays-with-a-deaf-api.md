# SCADA stayed with an API that could not hear a feeder

**Found by** an independent test of the clients.

**How it showed.** The first of two APIs was parted from one feeder. The outstation showed that feeder as stale and refused its fast trip, for as long as that lasted.

**Cause.** A client left an API only when an order timed out there. The outstation gives a stale feeder no order.

**Fix.** While a feeder is stale, the outstation goes over to the API that hears the most. If each API misses a different feeder, one of them stays stale, and is shown so.

**Cost.** One more request to each API every 3 s, while a feeder is stale.

**Test.** `TestSCADAGoesToTheAPIThatHearsItsFeeder`.
