# A new import dropped edits with no word

**Found by** an independent test of importing and planning.

**How it showed.** A fixed relay lost its type, and the next plan's true margin was 0.188 s. `default_type` went, so a new relay was planned with curves that it lacked. A 4 MVA generator that had been added by hand vanished behind "and 2 more". A type from `--types` that was given to one more relay made the import fail.

**Cause.** Only listed keys were marked, so any other edit was invisible. Notes were cut to three items. Types were told apart by pointer, and `default_type` was folded into the relays before the import saw it.

**Fix.** Every key of a relay or a site is kept, and so are added sites, sources, feeders, types and curves. Such an edit that has no place refuses the import. All else is marked from the file's own text, so a new key is covered at once, and a lost edit is named in full. A relay's groups and blind time follow its type, where they used to pass for edits.

The first marks do not cover everything. With those, the larger `kva` stands, and a type, a curve or a fixed device's key that differs is refused.

**Cost.** The marks grow by 18 bytes for each entry of the network. To remove an edited relay, take it out of the grid as well as the list.

**Test.** `again_test.go` in the importer. `TestNoEditOfAnyFieldVanishes` changes each field of the grid in turn.
