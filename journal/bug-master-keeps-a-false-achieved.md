# A SCADA master kept a false "achieved"

**Found by** an independent test of the outstation, with a master that lives on events.

**How it showed.** After one dropped connection, or a restart of the outstation, the master got no more events, and kept fast trip with good quality.
An operate that was repeated on a new connection got "no select", though it had been carried out. A retry of events had a new number, so they were listed twice.

**Cause.** The application layer's state belonged to the connection, and nothing announced a restart.

**Fix.** The subscription, the unconfirmed response and the last operate now belong to the master's seat. A select still ends with its connection.
A restart is announced by an empty unsolicited response, which holds up no read. opendnp3's source keeps the subscription, retries and announces likewise. Its master was not run.
It announces at once. We first give the master 0.5 s to ask, since any answer has the indication. So one that polls as it connects sees no change.

**Cost.** None.

**Tests.** Those in `dnp3/seat_test.go`.
