# Searches and passphrases compared bytes

## How it showed

A decomposed é matched no composed one, in a passphrase or a search. The site missed Straße, corrupción, أخفت and minister’s when they were typed plainly.

## Fix

`sanitize.Fold` decomposes, folds case, drops accents and invisible characters, and composes again. It keeps the vowel signs of Indic scripts and Thai, which a rule of "drop all marks" loses.
It does without `x/text/cases`, to keep its tables out of browsers, and a test compares the two on every character below U+20000.

| For a post of 160 bytes, on a busy machine, one run | French | Arabic | U+FDFA, repeated |
| --- | --- | --- | --- |
| NFKD of the whole text, then each character | 13 µs | 16 µs | 126 µs |
| A table below U+0800, and long ligatures left whole | 0.6 µs | 3 µs | 9 µs |

One search reads up to 50,000 posts, so the first would have let hostile posts cost it 6 s.

A passphrase is sealed in NFC. Opening tries NFC, the bytes as given, and NFD, so a folder that was locked before still opens, and the file's format is unchanged.
A wrong passphrase with accents costs two or three runs of Argon2 in place of one.

## Tests

`TestFold`, `TestASearchFindsAWordHoweverItIsSpelled` and `TestAPassphraseOpensInEitherUnicodeForm`.
