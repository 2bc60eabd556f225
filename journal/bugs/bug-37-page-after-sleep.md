# After sleep, the page said that Lanternwall had stopped

## How it showed

The review of b1f8cdc found it.

A laptop slept with the program's page open in Chromium. The page then said "Lanternwall has stopped", and hid the Cancel button. The client ran on, and published the post.

## Cause

Chromium ends every request when the machine sleeps. The page took one failed request for the program's end. It never asked again, because another user of the machine might have taken the port.

## Fix

The page now says that it has lost touch, and that posts can still leave. Every two seconds it asks the listener to prove that it knows the page's secret, as `lanternwall post` does. That request holds no secret.
Once the proof is right, the page goes on.

## Cost

Whoever takes the port can see that the tab is still open. Only Chromium was tried.

## Test

`TestThePageOutlastsSleep` sends Chromium the system's signal for sleep. It failed before the fix.
`TestInABrowser` takes the port of a stopped client, and requires that the tab sends it no secret.
