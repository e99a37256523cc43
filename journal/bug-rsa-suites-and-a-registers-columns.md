# A device with only RSA suites is never reached, and a register's other columns are read

**Found by** independent tests.

**TLS.** Go offers only suites with ECDHE, and IEEE 1815 requires one with RSA key exchange. Those are now offered last. A key to allow them lost, since the default would still reach nothing.
A device that prefers one has no forward secrecy. Test: `TestTheStandardsSuiteIsOfferedAfterThoseWithForwardSecrecy`.

**Registers.** An export's own "Port" and "Unit" were taken for the device's, though `columns` did not name them. With `columns`, those two are now read only if it does.
`profile` and `ied` are read as before: a wrong one is refused, and dropping one would silently change a relay's profile. Test: `TestAnExportsOwnPortAndUnitAreIgnored`.
