# A salt keeps a seized key from proving who sent a post

This mends [bug 226](bug-226-seized-key.md), which has how it showed and the options that failed.

## Fix

Each post has 128 random bits. They are hashed into its nonce, saved in its slot, and erased with the text. Copies of a folder have the same salt, so they still recognise each other's posts.
Two nonces have 112 bits, so any key has salts that explain both. The public `PostID` stays, and no longer helps.

A converted post has a salt of zeros. A random one would differ between two copies that were converted apart, and they could then publish the post twice.
It gets a random salt when its owner sends it again, which is the only way for a second nonce of it to be seen.

## Cost

A slot grows from 205 bytes to 225, with the count of [missed rounds](bug-338-missed-rounds.md). So `changes` holds 13 new posts in its 4 KiB, where it held 14.
For a converted post that goes by itself, the key and a `PostID` that some program has kept still show the author.
If a converted post is released in two copies that run at once, their nonces differ.

## Test

`TestASeizedKeyDoesNotProveWhoSentAVoidedPostAgain` and `TestEveryBitOfASaltIsRandomSavedAndInTheNonce`.
