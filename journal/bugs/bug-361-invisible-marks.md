# Marks that nobody sees were published

`sanitize.Prepare` now removes them from a post, and says what it did.

## How it showed

A pasted sentence with U+200B and U+2060 in it was published with them. So were a byte-order mark and CRLF. Copies of a memo can be told apart by such marks.
The opposite happened too: Hebrew with U+200F was shown with a literal `<U+200F>`, whose first letter made the line run from left to right.

## Options

- Remove every default-ignorable character. That breaks Persian, the Indic scripts and many emoji.
- Keep every joiner, as the display did. Then any English sentence can carry a pattern of them.
- Keep one only where it can change how its neighbours look, and at most one in a place. This was chosen. The rules for joiners follow RFC 5892.

Spacing and the composing of accents can carry a pattern too, so they are made plain. Selectors for variants of Chinese characters are removed, though some names use them:
each can carry about a byte.

## What failed

One pass, with NFC before and after, was not stable. A property test found an accent, U+200F, a virama and U+200C: the removal let NFC reorder the marks, and
a second pass then removed the joiner. The text that was confirmed could differ from the one sent. It now repeats until nothing changes, and 2,000,000 random texts were stable.

## What is left

A joiner or selector in a place where one is plausible stays, and so does its absence: about a bit for each emoji or virama. The author is told how many stay.
Look-alike letters and changed words are not found.

## Cost and tests

With bugs 362 and 364, the browser's client grew from 2,958,102 to 3,026,630 bytes (`gzip -9`), before its page called `Prepare`. The tests are in `prepare_test.go`.
The display's fuzz test now allows the three marks of direction, but only in a text with right-to-left letters.
