# In a browser, damage to the changes cost every saved post

**Found by** a model that wrote none of the code, with the real programs and Chromium. It flipped one bit of `changes`. The page called the waiting posts damaged, and its only button erased the sound outbox.

**Cause.** Both files had one sentence, and the button deleted both, for fear of sending a cancelled post. But an outbox without its changes already keeps its posts.

**Fix.** The button deletes only what is damaged, and the changes have a sentence of their own. That costs nothing.

**Test.** "damaged changes" in `TestInBrowsers`.
