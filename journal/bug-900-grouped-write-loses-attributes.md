# Bug 900: a write behind an update loses its attributes

A pipeline sends `CINCRBY key 1`, and then `CSET key new ATTRIBUTES "deadline=... sequence=9"`. Both are acknowledged, but `TTL` returns -1, and a write with `SEQUENCE 3` applies.
If the client waits for the first reply, the TTL is 599 and that write gets `CONFLICT`.

The `CSET` joins the update's group, and `UpdateGroup.convertToUpdates` ignores `Operation.attributes`. By the code, a hash would also lose its type.

The script is [grouped_write_loses_attributes.py](../testing/reproductions/grouped_write_loses_attributes.py).
