# An import's blind time outranked a type that was given later

**Found by** [following the manual](following-the-manual.md): import first, and describe the real relays afterwards.

**How it showed.** The imported IEEE 123-node feeder was given a `default_type` with `blind = "800ms"`. It was proven, with a fast trip. A relay that is blind for so long should not change mode at all.

**Cause.** `import` wrote `switch_time = '4ms'` on every relay, though nobody had stated it. A relay's own key outranks its type's.

**Options.**

- Refusing a `switch_time` below the type's would break grids that state one on purpose.
- Leaving the key out of every grid's text would change each grid's digest, which stored plans hold.
- Chosen: an imported grid's file leaves out a time that is only its type's. The digest stays, and a grid written by hand must still state a time or a type.

**Earlier grids** have the key, which cannot be told from a stated one. A new import drops it where the type is slower, and every proof names a `switch_time` below its type's.
`groups` is still written. A type with fewer is refused, and one with more has only that many used.
