# Bugs 1508 and 1582: hashes and attributes in text files

**Found by** model testers, on real processes.

## 1508: a field that started with `base64:` was decoded

**Symptom.** A hash with the field `base64:c2VjcmV0LWtleQ==` was stored as `secret-key`, although its row lacked the encoding word. Application keys of some web frameworks have that form.

**Cause.** `HashText` always decoded, because the export never added the word for a hash.

**Fix.** The export adds the word, and the import decodes only with it. 0.3.0 reads the new files.

That leaves the files of 0.3.0, which have no version mark.

| Option | Verdict |
| --- | --- |
| An option for old files | An old export would be misread, or refused, unless the operator knew of it. |
| Decode whatever gives binary data | Misreads every random key. |
| **Decode only a row that is exactly as 0.3.0 wrote it** | Chosen (`UnmarkedHashParser`). |

Such a row has the export's layout or header, compact JSON, sorted names, and canonical base64 only of data that is no plain text. A row that meets all of that by chance equals an old export byte for byte, so no reader can tell. It gets a warning that says how to store the text. So does an edited old export, whose fields are stored as text.

The first version knew only the layout of a full export. A model tester found that it stored the binary fields of `export --since` as text (1683); that layout now counts too.

**Cost.** The export decodes each hash twice. Not timed.

## 1582: an exported hash was refused

A field name of over 50,000 characters, or thousands of colliding names, met the default limits of the JSON library. Only the parser of a CSV cell lifted them. The JSON readers now share its settings.

## A last CSV row with attributes and no line ending

It was refused, because an [interrupted export](bug-38-truncated-export-is-imported.md) can end within `deadline=N`. An export ends its lines with CRLF, so a file with other line endings is now accepted. With CRLF the two cases are identical, and the error names the remedy.

**Tests.** `HashFormatTest`.
