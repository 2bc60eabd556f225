# `vote` promised a week to votes that another motion can end

## How it showed

A tester of the operator's tools found it, with real programs. Four operators voted to suspend a newsroom. A vote on its quota then carried, and the fifth vote to suspend counted as the first.

## Cause

A motion names a newsroom's whole state, so the ledger drops its rivals when it carries. Otherwise the older motion would bring the old quota back. The command and the guide did not say so.

## Fix

Both say so now. The ledger is unchanged. Once somebody votes again, `status` asks the others to.

## Cost

None.

## Test

`cmd/lanternwall/testdata/operators.txtar` checks the sentence.
