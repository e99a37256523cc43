# Readers understated load with no word

**Found by** an independent test of importing and planning.

**How it showed.** A model saved for a light-load study was proven with a pickup of 24 A, under a stated load of 43 A. A CYME load with 6,000 kVA and no kW yet vanished. Relays tripped on the inrush of transformers that `xfkVA` or `ConnectedKVA` stated.

**Cause.** The readers took the scaled power as the peak, and a grid's load had no place for its transformers' rating.

**Fix.** The stated power counts beside any factor below 1, which lowers `min_load`. A load has `connected_kva`, from all three readers. An unallocated load draws anything up to that. Refusing it would refuse most real exports, which have idle transformers. `faults` on a model keeps the model's own case.

**Cost.** Such models get higher pickups, and may be proven to fewer ohms. They must be imported and planned again.

**Test.** `facts_test.go` in the importer, and `TestRelaysRideTheInrushOfALoadsConnectedKVA`.
