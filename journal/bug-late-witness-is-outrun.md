# A late witness was outrun, and a hold was lost with no alarm

Found by an independent test of the core. Every agent started from a snapshot that lacked a hold, and the relays' link came up 5 s later.
The zone had made epochs of its own by then. A witness was judged only by whether its numbers were higher, so nothing showed the loss.

An agent that finds no other running now notes where the log ends, and when. A witness shows a loss if it got further in one of that log's terms, or in a term that it met before that time.
The second test matters since the zone uses a lost term's number again. A node also tells how far it had got before its present leader, who may reach it first. It is asked as soon as it is heard.

We also tried having the agents wait for the field when only an API that knows nothing has answered. A zone whose relays were all out of reach then had no leader, and took no order.

That note did not outlast a restart, and has since [moved into the log](bug-late-witness-after-a-restart.md).

It costs a few bytes in a witness's answer. The tests are in `api/late_witness_test.go`.
