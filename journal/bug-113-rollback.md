# 113: an older release opened purged data, and revived deleted keys

**Found by** the model tester for operator procedures: 500 of 500 keys returned after a rollback to 72d2396 with one old directory.

**Cause.** The format version stayed 1 when `purge-state` was added, so that release ignored the file.

**Fix.** The first start raises `format_version` to 2. Earlier releases refuse that, which also protects `rows-token` and the longer `purge-state`.

**Test.** `DataDirectoryTest.upgradesThePreviousFormatSoThatEarlierReleasesRefuseIt`. `refusesNewerFormat` now uses version 3.

**Cost.** There is no rollback after the first start, except from a backup.
