# A second copy of a folder published a post twice

## How it showed

A model that wrote none of the code found it. A client found a copy, its owner wrote a post, and it was paused before its next header. A new copy published the post. The first client woke, and sent it again unasked.

## Cause

One flag said that a copy had been found. Until the next header it silenced every report, and allowed any round. That header named zeros, so it could follow any other.

## Fix

A finding accounts for one admission, and those before it. A later one is found afresh. Three servers must clear the next round as at any other time, and the next header names the one that was found.

## Cost

Two liars can name a false header, which costs a copied folder one round.

## Test

`TestASecondCopyIsFoundBeforeTheNextHeader`. In `TestACopyThatHasMadeASecondHeaderLeavesAndIsInTheNextRound`, false names stopped leading to a second header, so it has another way to bring one about as well.
