# 106: a marker that one start could not update proved an old disk complete

**Found by** the model tester for recorded histories: `QUORUM` returned old values for 100 of 100 keys.

**Cause.** With an unsafe `marker_directory` the node voted without a marker, and left the previous one in place.

**Fix.** It deletes that marker. If the directory exists and the marker can be neither deleted nor shown to be absent, the storage does not open, and says why.

**Test.** `PartlyOldDirectoryTest.markerThatMissedAStartProvesNoOldCopy`.

**Cost.** Such a node only forwards until the directory is repaired.
