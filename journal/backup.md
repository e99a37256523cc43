# Backup and restore

**Problem.** After the loss of every machine, the way back was `tar` of `site` and of every data folder. That file had every private key in the clear, and lacked the inventory.
It brought back revoked keys, and gateways' old memories. For the lost hours the record said that no leader had run, which was false.

| Question | Chosen | Not chosen |
|---|---|---|
| Where the logs and the record come from | Data folders, or copies of them | Fetching them through the API. That needs no `rsync`, but 90 days of record would cross the agents' sockets in pieces of 1,000 bytes, and no backup could be made while a zone is down. Not built |
| How many agents are needed | Most of each zone's, and the newest log among them | Any one. An agent that is out can be days behind |
| How holds return | The log is stored as an old one, and `begin` carries them over, as it does after any loss | A list that is given to `begin`. That is a second way to carry notes, and can be forgotten |
| Secrets | age, with a passphrase. Each block is authenticated, so the same check finds damage | A public key. The nightly job would need no secret, but it can read every key in `site` anyway, and anyone could then forge a backup |
| Keys | All are replaced | Keeping them. Gateways that survive would need no new folder, but a key that was revoked after the backup would work again |
| Gateways' folders | Left out | They would bring back passes that have been struck out since |

**A wrong first draft.** To make the hold `lost-log` name the backup, `restore` wrote that hold into the stored log. A sound majority could then adopt the altered log, so it was given the least term.
That let a surviving disk win even if it was older than the backup. The log now comes back unchanged. The backup's time is in the file that marks it as old, and the agent that begins the zone words the hold.
If that agent's disk survived, or an earlier `lost-log` still stands, the hold keeps its other words.

**Measured** once, with a process for each node of 4 feeders, on overloaded cores. The backup had 45 kB. Three feeders went to fast trip after it. From the start of `restore` to four live zones took 8 s.
No relay moved, none was called a person's, and `mode normal --all` then took 0.15 s. No large record was tried. Each agent has a copy of its fellows' records, so a backup of all three has each day three times.

**Tests.** `TestARestoreOnAFireDayMovesNoRelayAndSaysWhatIsLost`, `TestABackupHasTheHoldsThatALaggingAgentLacks`, `TestALogThatSurvivesWinsOverTheBackup`,
`TestADamagedBackupIsRefusedAndLeavesNothing`, `TestARestoreReplacesEverySecret` and `TestBackupAndRestoreSayWhatIsWrongAndWhatIsLost`.
