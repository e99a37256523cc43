# Slow relays and dead connections hold up a fast trip

**Found by** independent tests.

| What showed | Cause | Fix |
|---|---|---|
| Modbus reclosers with readings of 1.8 s took up to 7.3 s, and looked silent | Each command waited behind a poll, and a selection made another | If a reading takes over 100 ms, the node makes the polls itself. The one under way then serves a move for fire |
| A dead TLS handshake cost 47 s | It had eight timeouts in all | It also ends once nothing has come for 6 s |
| A quiet relay's connection that died in silence cost up to 11 s | Its reading had 6 s | The first reading after an order for fire has about 2 s, or somewhat more than the slowest so far |
| A silence just after a write showed after 5 s | The node said nothing until it had waited out W | It says that the relay is overdue |
| A read that crossed an event timed out | An outstation answers none until the event is confirmed | Its time starts again, once |
| A quiet recloser that had just moved waited out W | A person might have chosen that group unseen | Its events rule that out, unless some were lost |

Having a poll give way between its requests lost: the wait for one request still took a reading past the 2 s of silence.

**Cost.** A modem that is suddenly much slower than ever is dialled again once, at an order. After a dead connection, reclosing can still outlast 5 s on a slow link, since dialling takes about seven round trips.

**Tests.** Those in `awkward_test.go` and `handshake_test.go`, `TestASilenceJustAfterAWriteIsShownOnceItsReadingHasFailed` and `TestAQuietRecloserThatHasReportedNobodyIsTurnedRoundAtOnce`.
