# A desk that was behind did not say so

**Found by** a model that wrote none of the code. A tip came out while the desk was stopped, and the desk started with no server in reach.
Its page said "No post matches", with no notice. Feeds and exports gave 200 and no post, even with no round copied.

**Cause.** `page.Overdue` went by the clock alone. Feeds and exports checked nothing.

**Fix.** Every 10 s the desk asks the servers whether it lacks a round. No request makes it ask, or they would see when a newsroom searches. Without a "no" from the last 30 s, pages have a notice.
Feeds and exports of searches also need the index to have those rounds. They wait 3 s for that, and then answer 503, unless the address has `partial`. A page with the notice links to such exports.

**Cost.** One small question to three servers every 10 s. A feed gives nothing during an outage. A desk that loses its line says so up to 30 s later.

**Test.** `TestADeskThatReachesNoServerSaysSo` failed before the fix.
