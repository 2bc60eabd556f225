# Search missed some Greek and Turkish words

## How it showed

The review of b1f8cdc found it.

A search for `ΥΠΟΥΡΓΌΣ` did not find `υπουργός`, and `KIRIKKALE` did not find `Kırıkkale`. The API's guide promises a match in any case.

## Cause

Both sides were put in lower case. But Σ has two small forms, and so has I.

## Fix

Each letter is put in upper case, and then in lower case.
A tester of the clients later found the same fault in the search on a source's own page. That now compares in upper case.

## Cost

A search no longer tells ı from i. The time of a search was not measured. Forms of different lengths, such as ß and SS, still do not match.

## Test

`TestASearchFindsAWordInAnyCase`, and a line in [the page's test in a browser](../../internal/ui/page/browser_test.go).
