# 770: the test of an upgrade did not wait for a post that had to go again

Under load, `TestAFederationOfTheLastReleaseUpgrades` once found that a post with five receipts was not in the bulletin. Its round had aborted, and four rounds of the new era lacked it.

**Our first guess was wrong.** An aborted round is not enough: in 22 runs that forced one, the test passed, and the post came out by the third round.

A client gives its owner two periods to cancel old posts, after a start and after each sleep. A step that is 2 s late counts as a sleep. Newer posts pass meanwhile, and the test waited only for those.
With the client also stopped four times for 2.6 s, two runs of four failed in the same words. In all four, the post came out once, by itself. The first failure kept no log of its client, so this is the likely cause, and not a proven one.

The test now looks at the post's round. If that was published, the post must be in it. If not, the test waits for the post, which must come with no word from its owner.
