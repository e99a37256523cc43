# Two switches were allowed at once

**Found by** an independent test of modes, and one of clients.

**How it showed.** `ctl rejoin` gave leave to close a line that a restoration held open. Switchgear closed a tie on a feeder that had another transfer in force. An island that the plan refuses blocked nothing, and raised
no alarm. A repeat of a waiting transfer was refused as a conflict with itself. A transfer on feeders without modes freed itself over a person's relay while the API was down.

**Cause.** Every switch but the one served had a permit for home, and a withdrawal answered from the position that it found. Only the API kept a transfer without logged permits apart from the others, and took a declined one back.

**Fix.** A zone bars a section from closing while another switch may need it open, and each withdrawal needs its own leave. The zone counts every transfer and island, proven or not, with logged permits or not, and a
transfer's own node keeps its refusal. The API's claim knows whose it is.

The first version of that refusal stood for any transfer, so one that was in force when its node restarted could never be switched back. Seeds 540 and 553 showed it.

**Tests.** `TestASectionStaysOpenWhileAnotherSwitchNeedsIt`, `TestEachWithdrawalNeedsItsOwnLeaveToClose`, `TestATransferWithoutLoggedPermitsKeepsASwitchOut`, `TestASwitchWithNoModeIsUncoveredUntilItHasItsPermit`,
`TestARepeatOfATransferWaitsWithTheFirst`, `TestATransferDoesNotFreeItselfOverAPersonWhileTheAPIIsDown`.
