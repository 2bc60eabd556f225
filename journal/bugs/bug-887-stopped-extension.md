# Lock left an extension's client stopped if its window closed

## How it showed

A model that wrote none of the code pressed Lock, and closed the extension's window before the key was derived. The client stayed stopped, the icon had no mark, and a waiting post could neither go nor be cancelled.

## Cause

"lock" and "forget" stop the client, and only the page that asked sent "restart".

## Fix

The background starts the client again by itself after both. If either fails, it says so and marks the icon.

A page that stays open still asks for its own restart, since a tab has no background. That costs a second start of the worker.

## Test

`TestAnExtensionLocksThoughItsWindowHasClosed`, which failed in both browsers without the fix. "forget" takes the same path, and has no test in an extension. Nor has a lock that fails.
