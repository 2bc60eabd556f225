# `verify` accepted a round whose text had been altered to a broken character

## How it showed

A tester of the clients' fixes followed this lead. A post had the character U+FFFD. In a saved round it was replaced by `\ud800`, or by a byte that is not UTF-8. `verify` accepted the file.

## Cause

Go's JSON parser reads both as U+FFFD. Other parsers show something else, or fail.

## Fix

A round in JSON must be valid UTF-8, and may escape surrogates only in pairs.

## Cost

Two more passes over the file.

## Test

`TestJSONWithABrokenCharacterIsRefused` fails without the fix.
