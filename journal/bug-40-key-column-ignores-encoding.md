# Bug 40: `--key-column` ignored the encoding of keys

**Found by** a model tester of import and backup. `delete EXPORT --key-column key` left the keys that the export had encoded, with exit code 0.

**Cause.** With a key column, neither reader looked at the field `encoding`. `import` likewise stored such rows under `base64:...`.

**Fix.** Both decode the key if that field is `base64`. Any other content stays data there, such as a product's `mp3`.

**Test.** `TextFormatTest.decodesTheKeyColumnOfAnExport`.

**Cost.** None.
