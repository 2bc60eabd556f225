# An open front page called old rounds the newest while its server was silent

## How it showed

A tester of the clients found it, in Chromium. The line to the server went silent. After 165 s and 41 rounds the heading was still "Newest rounds".

## Cause

The page [changed its heading](bug-86-live-page.md) only when a request failed, and no request had a time limit.

## Fix

The heading changes after 40 s without a whole answer. The long poll is then tried again.

## Cost

A line that needs over 40 s for the poll and the page gets that heading too, until the page has come.

## Test

`TestAnOpenPageCallsNothingNewestWhileItsServerIsSilent`.
