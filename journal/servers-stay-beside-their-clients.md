# The emulators' servers stay beside their clients

The MMS server and the DNP3 `Outstation`, about 760 lines, serve only emulators and tests. They are in `hosting/devices`, and we tried to move them to the test bed.

A program that follows the types exported every name that they use, and qualified those uses. That changed 700 lines in 27 files.

| | MMS | DNP3 |
|---|---|---|
| Private names to be exported | 40: the BER helpers, the association and the tags of services | 63: the link, the parser, its fields, and most of the constants |

So the drivers' packages would show their whole framing, half of each block of constants would be exported, and the clients' own tests could no longer both use a server and look inside the client.
A third package for each protocol's framing would keep the drivers' packages small, but would put a qualifier on most lines of both clients and of the SCADA outstation. That was not built.

The move was given up there, before it compiled. It would change no program, since the linker already leaves both servers out of `epochrelay-node`.
