# A browser test failed when its page left before replying

## How it showed

`TestInBrowsers` failed once in CI, in "two tabs". Chromium said "Inspected target navigated or closed".

## Cause

The test ran `history.back()`, and demanded that script's reply. On a busy machine the page can be gone before the reply comes. The client was not at fault.

## Fix

The three scripts that leave a page may end with that one error. Each test still checks the page at which it arrives.

## Cost

None.

## Test

The same cases. The race was not made to happen again.
