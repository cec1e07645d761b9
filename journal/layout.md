# The directory layout

**Problem.** Ten of the top-level directories were test or benchmark tools, and `cluster` held both the operator's commands and the link emulator.

The tools are now under `testing/` and `benchmarks/`. The module `admin` has the operator's commands, and `testing/local-cluster` the local cluster with its emulator.

Elsewhere a module's package has the module's name. `admin` keeps packages under `dev.currant.cluster`, because the documented `LocalCluster` has `NodeStatus` and `ReshardTarget` in its signatures.
For the same reason `testing/local-cluster` keeps the artifact id `currant-cluster`. Moving only the emulator would have left the operator's commands depending on it through `LocalCluster`.
