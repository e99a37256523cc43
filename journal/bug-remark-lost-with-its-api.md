# The record lost who had worked a switch

**Found by** the work on the record's names.

**How it showed.** Only the API's log had the name, if that API restarted, or reached no leader for a minute.

**Cause.** The API held its remark in memory, for a minute.

**Fix.** It keeps up to 1,000 on its disk, until their zones have recorded them. To send them through the switch's node would have let that node's key put any person's name in the record.

**Cost.** Two or three writes at the API for each named order, which no move waits for. An API that never returns, or is killed before that write, still leaves the name in its log alone: `TestTheRecordNamesWhoWorkedASwitchThoughItsAPINeverReturns`. Nothing more was tried. An API that reaches no agent could only refuse the order, or trust the switch's node with the name.

**Test.** `TestTheRecordNamesWhoWorkedASwitchThoughItsAPIStops`.
