# Sound devices that were refused for their form

**Found by** running the drivers against other programs, and reading their sources. Each fault made a sound relay unreadable or unwritable. None gave a wrong answer.

| Fault | Its whole kind | Checked against | Test |
|---|---|---|---|
| An MMS control with `operTm` answered `type-inconsistent` | A request must have the members of the control's own type. `ctlNum` may be missing too, and `T` may be the first edition's. The type is now read once in each association | libiec61850's client, read. Its example server, run: 4 of its 8 controls could be operated before, and now all 8 | `TestAControlIsSentTheMembersThatItHas` |
| One double-bit input failed a reading of class 0 | Class 0 has whatever the outstation has. Objects of a known size are passed over, and one of any other size ends the reading there | The sizes in Step Function's DNP3 library, read | `TestClassZeroIsReadBesideOtherKindsOfPoint`, `TestAnObjectOfUnknownSizeHidesOnlyWhatFollowsIt` |
| A counter's ROLLOVER put the relay in doubt | DISCONTINUITY too says only that two values cannot be subtracted, and no driver subtracts them. On other kinds of point those bits are faults still | The flags of that library, read | `TestOnlyACounterMayHaveRolledOverOrBeenReset` |

| Rejected | Why |
|---|---|
| Try seven members once six are refused | It finds out with a write, and behind a converter a refusal costs 30 s |
| Only stop at the first object that is not ours | Groups come in order, so double-bit inputs (3) would hide counters (20) and analogs (30) |
| Add the other sizes to the table that the outstations use too | They would then take requests for such objects as understood |

**Cost.** One more request before the first use of each MMS control on a connection. No server with the first edition's `T`, or without `ctlNum`, was run but our own.
