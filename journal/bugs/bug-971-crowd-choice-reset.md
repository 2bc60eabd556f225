# Going back to mend a typo reset the chosen crowd

Found by a model that wrote none of the code.

## How it showed

A post that was to wait for a crowd of 1,000 came out among 5.

## Cause

Each "Check it first" set both guards to the client's defaults. Choosing a language also dropped the rest of the address, such as `?light`.

## Fix

The page sets the guards only at its first state, and after a post is taken. It then offers the stricter of the default and the last choice, since the next post may be the same one, cancelled and written anew. Keeping every choice would have carried "Any size" on to a post that needs a crowd.

## Cost

Someone who chose a large crowd must lower it by hand for the next post. A reload still forgets the choice: storing it would show that someone meant to post.

## Test

`TestNoStepDropsAChoice`.
