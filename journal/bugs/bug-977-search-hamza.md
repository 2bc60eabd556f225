# Search missed common Arabic spellings, and some quotation marks

Found by a model that wrote none of the code.

## How it showed

A search for المسئول did not find المسؤول, and plain quotes did not find ‚klein‘.

## Cause

Folding dropped a hamza and kept its seat, and custom differs on the seat before a waw. The quotation marks were listed by hand.

## Fix

Before a waw, ئ and ء count as ؤ. A lone hamza is dropped too. Quotation marks come from Unicode's own list.

Folding every seat to one letter was rejected: مؤتمر would then not match موتمر, as it is typed in haste. For that reason هيئة and هيأة still differ.

## Cost

A desk makes its index again, once.

## Test

`TestFold`.
