# Corporate sign-on

## The problem

Tokens never expired, and removing a leaver meant running `users remove` beside every private key. A utility's security review asks for its own provider.

## What was chosen

**The API takes the provider's ID token as a bearer token,** through `go-oidc`. A session of our own would have needed a key that all APIs share, and a list of ended sessions.
With the provider's token, any API can check any request alone, and a restart forgets nothing.

**The console uses the code flow with PKCE, and the API redeems the code.** The page may then still talk only to its own origin, and a client's secret stays on the server. The tab keeps the state and the verifier.
It renews its token halfway through its life, since some providers' tokens last five minutes and a control room's shift lasts twelve hours.

**The provider is first called when somebody needs it.** Local tokens are compared before that, so they never wait for it. A token that was issued before an outage works until it expires, unless the API restarts.

**Groups do not add up to more than each gives.** The highest role over all their zones would have made a supervisor of F3 one of F2 too, where they only operate.

Scopes are those of `profile`, `email`, `groups` and `offline_access` that the provider lists. So there is no option for them.
A request to a public path no longer looks at its token. An operator's requests are logged with their bodies, and a renewal's body is a secret.

## The trial

The tests have a small provider of their own, in virtual time. By hand, the five-machine example ran on real processes with Dex at ab64ed77 and Chromium, and with tokens that lasted 8 s.
A person in no known group was refused, with the cause. An operator stayed signed in for 25 s, held a feeder with `ctl` under their own name, and was refused on another.
They were signed out when their token expired after Dex was stopped. The API's log had no token in it.

That commit of Dex hangs on every renewal: it reads its storage inside a transaction of its own, as its stacks showed. Our copy skipped that read. No other provider was tried.

An independent trial with the same provider found rights, names, expiry, streams and new keys right, and three lesser faults, now mended. Addresses with `'` or `+` were refused.
A reload forgot the keys, which locked people out while the provider was down. A supervisor of one feeder was told that another, where they operate, was not theirs.

## Limits

- `ctl` does not sign in by itself, and the link to another API's console asks for a new sign-in.
- A name of over 50 characters is refused. Choose another `name_claim` there.
- A provider that leaves the groups out of a token, as some do past a few hundred, gets that person refused.

Tests: `TestEachOfAProvidersGroupsGivesItsRoleOnlyInItsOwnZones`, `TestAProvidersTokenIsRefusedWithItsCause`, `TestTokensWorkWhileTheProviderHangs` and `TestTheConsoleSignsInThroughTheProviderAndStaysSignedIn`.
