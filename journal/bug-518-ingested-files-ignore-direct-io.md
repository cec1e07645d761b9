# Bug 518: ingested files ignored `direct_io`

**How it showed.** By reading. With `direct_io=true`, the sorted files of bulk loads and snapshots still passed through the page cache, which is what the setting is meant to avoid.

**Cause.** `RocksSettings.createFileWriter` builds its own `EnvOptions`, and an `SstFileWriter` takes the mode from those, not from the database's options.

**Fix.** It sets `useDirectWrites` from the database's option.

**Test.** `DirectIoTest` reads the flags of the open file from `/proc`, and fails without the fix. `CatchUpTest.rowsSurviveACatchUpAndARestartWithDirectIo` reads such files back.

**Cost.** Not measured. The default, `direct_io=false`, is unchanged.
