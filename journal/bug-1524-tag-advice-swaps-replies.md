# Bug 1524: the guide's advice gave shoppers each other's replies

**Found by** the tester of the catalog guide, a model, at 94ced6fb. **Fixed in the manual.**

**How it showed.** With `TAG 1` on one ioredis connection, as the guide advised, 1,600 of 2,000 reads returned another item's price, and a sold-out item was reported as sold.

**Cause.** Tagged replies come out of order, which is their purpose. Redis clients match replies to callers by order. Three pages advised `TAG` to their users without saying so.

**Rejected: keep replies with equal ids in order.** That would have repaired a program that sends nothing but `TAG 1`. But its tagged replies would still overtake the connection's untagged ones, such as a plain `HSET` or the client's own `INFO`, so the swaps would become rare instead of ending. A node cannot see how a client matches replies.

**Fix.** The pages now permit `TAG` from a Redis client only with one outstanding command on a connection, as with a pool, and the changelog has the step for existing programs.

**Check.** The new text was followed on two shards, with redis-py 4.3.4 and 20 threads on one pool: all 1,000 replies to `CMGET` and `CINCRBY` reached their own callers. The tester's control covers ioredis without `TAG`. No test in CI can tell the old advice from the new.

**Cost.** A client with one shared connection has no way to keep shoppers' tokens apart.
