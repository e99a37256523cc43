# A switch that had closed without a permit read as permitted

Found by an independent test of the clients. After `ctl island --already`, with a relay silent, the API said `"permitted": true` though no relay had moved.

A switch's limit followed its position alone. Its node now says whether it has had every zone's permit since it was found away.
`TestASwitchThatIsOnlyReportedIsNotPermittedUntilItsRelaysHaveMoved` shows it.
