# After a sign-out, the next person was signed in as the last

An independent test found this, and the faults below, with Dex, oidc-provider and stand-ins of its own. "Sign out" cleared only the tab, and the provider still had the last person's session.

Every sign-in now sends `prompt=login`. We thought of sending it only after a sign-out. But the mark would have to reach new tabs and the other centre's console, and people also leave by closing the tab.
So there is no mark, and the cost is that people enter their credentials at each sign-in. A sign-out also reaches that person's other tabs of the same console.

The renewal token is dropped, and not revoked at the provider.

| Also seen | Fix |
|---|---|
| A withdrawn key worked until an unknown one came | Keys are fetched again every minute. An outage keeps the old ones |
| A failed fetch of a new key gave 401 | It gives `not_ready`, so a client tries another API |
| `azp` was ignored | Another client's is refused |
| A listed scope was refused for this client | The console tries again with fewer. A key for scopes would have left the default broken |
| Names were only at UserInfo | The access token goes with such an ID token, so any API can ask, once for each token |
| No renewal came, or another sign-in ended it | The console passes through the provider with `prompt=none`, and keeps the result only if it is the same person's. Otherwise it says when the session ends |
| A token of 23 kB looked like a dead API | Headers have room for 60 KiB, and a longer token is refused with its cause |
| A hold could not be released once its owner had a token spelt with capitals | People's names are compared in any letter case |

An independent test of these fixes found two faults in them. Keys were first fetched when a request found them old, so a silent provider held a fast trip up for 3 s. A timer now does that.
And a sign-out was broadcast, which a tab on another page did not hear: "Back" there gave the next person the session. The browser now stores a count of each person's sign-outs.

With oidc-provider 8 at its defaults and tokens of 14 s, a person signed in through UserInfo, stayed signed in for 32 s with no renewal token, and signed out. The next person was asked who they were.

`prompt=consent` would have got a renewal from providers that follow the standard strictly. We did not send it, since it would put a page of consent into every sign-in at every provider.

Tests: `TestASignOutEndsASessionThatATabComesBackWith`, `TestAfterASignOutTheProviderAsksWhoIsThere`, `TestAKeyThatTheProviderHasWithdrawnIsRefusedWithinMinutes`, `TestKeysOutlastTheProvidersOutageAndDelayNoOrder`, `TestOrdinaryProvidersLetPeopleIn`, `TestAThinTokenTakesOnlyItsOwnersName`, `TestATokenThatIsTooLongToSendIsRefusedWithItsCause`, `TestAConsoleWithNoRenewalGoesThroughTheProviderAndStaysTheSamePersons` and `TestAHoldStaysAPersonsWhenTheirOwnTokenSpellsThemOtherwise`.
