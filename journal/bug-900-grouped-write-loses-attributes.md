# Bug 900: a grouped write loses its attributes

A tester (a model) pipelined `INCR key` and `CSET key value ATTRIBUTES "deadline=... sequence=9"`. The write was acknowledged, but stored without its deadline and its sequence number.

`UpdateGroup` turns a plain write behind an update into `Update.Replace`, and copied only the value and the option `EX`. `ATTRIBUTES` was added later, in a field that the conversion did not know.
`Update.Replace` cannot hold a hash or an unconditional sequence number, so such a write now ends the group and runs by itself.
`UpdateCommandsTest.writeBehindAnUpdateKeepsItsAttributes` fails without that.

[grouped_write_loses_attributes.py](../testing/reproductions/grouped_write_loses_attributes.py) checks this on real processes.
