# A client that stops sending may still wait

**Problem.** HTTP lets a client close its sending half and wait for the answer (RFC 9112, 9.6). The API took that for a request that was given up. Of four such holds on real processes, three got 409 and one got 504.

**Cause.** `net/http` ends a request's context at the end of its input, and the gate wanted the socket to be established.

| Option | Why it lost |
|---|---|
| Ignore the end of the input | An order that arrives together with its connection's end has been given up, and must be dropped |
| Count an acknowledged byte as proof that the client waits | A proxy that relays TCP passes on its client's close as a half close, and still acknowledges. That order could then follow a later one |

**Chosen.** At the end of the input the API sends one byte of the answer. A closed socket resets, and the request ends. One that acknowledges is served, but proves nothing, so its order gets `late` if another has come since its ticket.

**Tests.** Those of `api/half_closed_test.go`.
