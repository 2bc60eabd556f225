# Closing the tab lost a post without a word

## How it showed

A tester closed the tab while the page said "Saving…". The post was gone 7 times in 7, and a Cancel was undone in the same way.
The reopened page could say "Published" of the post before, and nothing told the two apart.

## Cause

The client saves on a fixed beat of three seconds, so that no write shows a post. In a browser it ends with its tab. And an entry loses its text when its post ends, on purpose.

## Options

| Option | Verdict |
| --- | --- |
| Save at once, or as the tab closes | No. A write must not depend on a post, and a closing tab need not let its worker finish |
| Ask before leaving | Chosen |
| Keep the text, or show the time, beside "Published" | No. Whoever takes the device would learn which post it was |
| Number the entries | No. "Post 5" shows four earlier ones |
| Name each entry by three random letters, and mark those found at a start | Chosen. Nothing is stored |

## Fix

The page asks from the press until the folder has the post or its cancellation. Between the reply and the next state it goes by the state's version. Its listener is always there, with a post or without.
The program's own page asks only while the request is on its way, since the program runs on.

"Published", for a post found at a start, adds that a newer post that was still saving, and is not listed, was lost.

## Cost

Phones often close a tab without asking. The post is then lost as before, and the page cannot know that there was one. A Cancel that is lost so has the client's two rounds of grace.

## Tests

`TestInBrowsers` has "closing too soon". `TestAfterAClosedTabThePageSaysToCancelAgain` has the lost Cancel. `TestEntriesThatHaveEndedCannotBeMistakenForEachOther` has the names.

These were also played once in Chromium, with rounds of 30 s. The sleep was a stopped process.

| Case | What the page did |
| --- | --- |
| Cancel, and the tab closed 0, 0.5 and 1 s later | All three posts were back, were held, and said to press Cancel again. That was done 35 s later, and none was published |
| Sleeps of 22 s and 50 s | It offered 60 s to cancel. After the longer sleep it first said "too late" for one second, until the client had noticed the sleep |
| A post written offline | It showed the problem after 0.7 s, or after 14 s if the network only swallowed everything. It never said that the post had left |
