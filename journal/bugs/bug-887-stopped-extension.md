# Lock leaves an extension's client stopped if its window closes

Not mended: `stopped-extension`.

## How it showed

A model that wrote none of the code pressed Lock, and closed the extension's window before the key was derived. The client stayed stopped, the icon had no mark, and a waiting post could neither go nor be cancelled.

## Cause

"lock" and "forget" stop the client, and only the page that asked sent "restart".

## The fix to try

None has been tried, for lack of time. Have the background start the client again after both.

## Test

`TestAnExtensionLocksThoughItsWindowHasClosed`, which is marked.
