# The Java client's CPU time

## Problem
At full size the clients saturate before the nodes. The target is half of release e6180f52's CPU time in one shard's peak mix. **It is missed.**
