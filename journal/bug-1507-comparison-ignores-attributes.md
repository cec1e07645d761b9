# Bug 1507: `import --compare-only` ignored deadlines and sequence numbers

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** "0 of 3 rows differ", although the file had a deadline, a passed deadline and a sequence number that the keys lacked.

**Cause.** `ClusterReader` compared the type and the value. No read of a key returned its sequence number.

**Fix.** Reads with `WITHMETADATA` return all attributes, and the comparison names the one that differs. A line also says if the key's last change was an atomic update, and gives the time of the last write for an expired key. A scan would have needed no new option, but reads the whole cluster for a file of any size.
Nodes of 0.3.0 refuse the option. The tool then compares the deadlines, and stops with an error at a row with a sequence number.

**Cost.** About 60 more bytes per key in the tool's replies. Stores that each got a relative TTL have different deadlines, which now count as differences.

**Test.** `AttributesEndToEndTest.comparisonReportsDeadlinesAndSequenceNumbers`.
